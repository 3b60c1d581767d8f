#include "daemon/image_handlers.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/errors.h"

namespace rackpool::daemon {
namespace {

Message summarize_progress(std::span<const image::LayerProgress> layers) {
  std::uint64_t total_bytes = 0;
  std::uint64_t done_bytes = 0;
  std::uint64_t fetched_bytes = 0;
  std::size_t done_count = 0;
  for (const image::LayerProgress& layer : layers) {
    const bool is_done =
        layer.state == image::LayerState::loaded || layer.state == image::LayerState::cached;
    total_bytes += layer.total_bytes;
    done_bytes += is_done ? layer.total_bytes : layer.fetched_bytes;
    fetched_bytes += layer.fetched_bytes;
    done_count += is_done ? 1 : 0;
  }
  return {{"layer_count", layers.size()},
          {"done_layer_count", done_count},
          {"total_bytes", total_bytes},
          {"done_bytes", done_bytes},
          {"fetched_bytes", fetched_bytes}};
}

const std::string& get_tenant(const Message& request) {
  return request.at("tenant").get_ref<const std::string&>();
}

Result<registry::Reference> parse_reference(const Message& request) {
  return registry::Reference::parse(request.at("image").get_ref<const std::string&>());
}

Result<image::Image> pull_image(ImageServices& services, const Message& request,
                                Connection& connection) {
  RACKPOOL_ASSIGN(reference, parse_reference(request));
  RACKPOOL_ASSIGN(keychain, registry::Keychain::parse(request.at("keychain").get<std::string>()));
  Result<image::Image> image = services.store->pull(
      {.tenant = get_tenant(request),
       .reference = reference,
       .keychain = keychain,
       .on_progress = [&](auto layers) { connection.send_progress(summarize_progress(layers)); },
       .stop_token = connection.get_stop_token()});
  spdlog::log(image ? spdlog::level::debug : spdlog::level::warn,
              "pull of {} for tenant {:?}: {:?}", reference.to_string(), get_tenant(request),
              image ? "ok" : image.error().describe());
  return image;
}

Message describe_image(const image::Image& image) {
  const registry::RuntimeConfig& config = image.runtime_config;
  return {{"image", image.reference.to_string()},
          {"digest", image.manifest_digest.to_string()},
          {"entrypoint", config.entrypoint},
          {"command", config.command},
          {"environment", config.environment},
          {"working_directory", config.working_directory},
          {"user", config.user}};
}

Result<Message> handle_pull(ImageServices& services, const Message& request,
                            Connection& connection) {
  return pull_image(services, request, connection).map(describe_image);
}

Result<Message> handle_prefetch(ImageServices& services, const Message& request,
                                Connection& connection) {
  RACKPOOL_ASSIGN(image, pull_image(services, request, connection));
  RACKPOOL_ASSIGN(chain, services.store->open_chain(get_tenant(request), image.chain_id));
  RACKPOOL_TRY(chain.prefetch(connection.get_stop_token()));
  return describe_image(image);
}

Result<Message> handle_mount(ImageServices& services, const Message& request,
                             Connection& connection) {
  RACKPOOL_ASSIGN(image, pull_image(services, request, connection));
  const auto holder =
      request.at("is_for_container") ? mount::Holder::container : mount::Holder::command;
  RACKPOOL_ASSIGN(root, services.mounts->attach(get_tenant(request), image.chain_id, holder));
  Message result = describe_image(image);
  result["root"] = root.native();
  return result;
}

Result<Message> list_images(LazyImageServices& lazy_services, const Message& request, Connection&) {
  Message list = Message::array();
  if (!lazy_services.has_images()) return list;
  RACKPOOL_ASSIGN(services, lazy_services.open_services());
  std::optional<std::string_view> tenant;
  if (request.contains("tenant")) tenant = get_tenant(request);
  RACKPOOL_ASSIGN(images, services->store->list_images(tenant));
  for (const image::ImageUsage& image : images) {
    list.push_back({{"tenant", image.tenant},
                    {"image", image.reference.to_string()},
                    {"digest", image.manifest_digest.to_string()},
                    {"compressed_bytes", image.compressed_bytes},
                    {"size_bytes", image.size_bytes},
                    {"resident_bytes", image.resident_bytes},
                    {"shared_bytes", image.shared_bytes},
                    {"is_mounted", image.is_mounted}});
  }
  return list;
}

// Running containers and containerd's snapshots keep the image's tree attached.
Result<Message> remove_image(LazyImageServices& lazy_services, const Message& request,
                             Connection&) {
  if (!lazy_services.has_images()) return make_error(ErrorCode::not_found);
  RACKPOOL_ASSIGN(services, lazy_services.open_services());
  const std::string& tenant = get_tenant(request);
  RACKPOOL_ASSIGN(reference, parse_reference(request));
  RACKPOOL_ASSIGN(images, services->store->list_images(tenant));
  const auto image = std::ranges::find(images, reference, &image::ImageUsage::reference);
  if (image == images.end()) return make_error(ErrorCode::not_found);
  if (std::ranges::count(images, image->chain_id, &image::ImageUsage::chain_id) == 1) {
    for (const mount::Holder holder : {mount::Holder::command, mount::Holder::container}) {
      RACKPOOL_TRY(services->mounts->detach(tenant, image->chain_id, holder));
    }
  }
  RACKPOOL_TRY(services->store->remove_image(tenant, reference));
  return Message::object();
}

}  // namespace

void add_image_handlers(HandlerTable& handlers, LazyImageServices& lazy_services) {
  const auto bind_services = [&](auto* handler) -> Handler {
    return [&lazy_services, handler](const Message& request, Connection& connection) {
      return lazy_services.open_services().and_then(
          [&](ImageServices* services) { return handler(*services, request, connection); });
    };
  };
  handlers["pull"] = bind_services(handle_pull);
  handlers["prefetch"] = bind_services(handle_prefetch);
  handlers["mount"] = bind_services(handle_mount);
  handlers["list_images"] = std::bind_front(list_images, std::ref(lazy_services));
  handlers["remove_image"] = std::bind_front(remove_image, std::ref(lazy_services));
}

}  // namespace rackpool::daemon
