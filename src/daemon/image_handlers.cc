#include "daemon/image_handlers.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/errors.h"

namespace rackpool::daemon {
namespace {

Message summarise_progress(std::span<const image::LayerProgress> layers) {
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

// Keeps an image that `rackpool mount` has mounted in the list, even after its tag has moved.
std::string get_mount_pin(const registry::Reference& reference) {
  return "mount " + reference.to_string();
}

Result<image::Image> pull_image(ImageServices& services, const Message& request,
                                Connection& connection, bool is_pinned = false) {
  RACKPOOL_ASSIGN(reference, parse_reference(request));
  RACKPOOL_ASSIGN(keychain, registry::Keychain::parse(request.at("keychain").get<std::string>()));
  Result<image::Image> image = services.store->pull(
      {.tenant = get_tenant(request),
       .reference = reference,
       .keychain = keychain,
       .on_progress = [&](auto layers) { connection.send_progress(summarise_progress(layers)); },
       .stop_token = connection.get_stop_token(),
       .pin = is_pinned ? get_mount_pin(reference) : ""});
  spdlog::log(image ? spdlog::level::debug : spdlog::level::warn,
              "pull of {} for tenant {:?}: {:?}", reference.to_string(), get_tenant(request),
              image ? "ok" : image.error().describe());
  return image;
}

Message describe_image(const image::Image& image) {
  const registry::RuntimeConfig& config = image.runtime_config;
  return {{"image", image.reference.to_string()},
          {"digest", image.manifest_digest.to_string()},
          {"uncached_page_count", image.uncached_page_count},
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
  const auto holder =
      request.at("is_for_container") ? mount::Holder::container : mount::Holder::command;
  RACKPOOL_ASSIGN(image,
                  pull_image(services, request, connection, holder == mount::Holder::command));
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
  // The store lists an image once for each of its pins.
  std::set<std::tuple<std::string, std::string, image::Digest>> listed_images;
  for (const image::ImageUsage& image : images) {
    if (!listed_images.emplace(image.tenant, image.reference.to_string(), image.manifest_digest)
             .second) {
      continue;
    }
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

// Running containers and containerd's snapshots keep a tree attached all the same.
Status detach_removed_image(ImageServices& services, const image::ImageUsage& removed_image,
                            std::span<const image::ImageUsage> remaining_images) {
  const bool is_mounted_by_another_name = std::ranges::any_of(remaining_images, [&](auto& image) {
    return image.chain_id == removed_image.chain_id && image.pin == get_mount_pin(image.reference);
  });
  if (is_mounted_by_another_name) return {};
  for (const mount::Holder holder : {mount::Holder::command, mount::Holder::container}) {
    RACKPOOL_TRY(services.mounts->detach(removed_image.tenant, removed_image.chain_id, holder));
  }
  return {};
}

// Removes every version that was pulled by the reference.
Result<Message> remove_image(LazyImageServices& lazy_services, const Message& request,
                             Connection&) {
  if (!lazy_services.has_images()) return make_error(ErrorCode::not_found);
  RACKPOOL_ASSIGN(services, lazy_services.open_services());
  const std::string& tenant = get_tenant(request);
  RACKPOOL_ASSIGN(reference, parse_reference(request));
  RACKPOOL_ASSIGN(images, services->store->list_images(tenant));
  const auto matches = std::ranges::partition(
      images, [&](const image::ImageUsage& image) { return image.reference != reference; });
  if (matches.empty()) return make_error(ErrorCode::not_found);
  for (const image::ImageUsage& image : matches) {
    if (!image.pin.empty() && image.pin != get_mount_pin(reference)) {
      return make_error(ErrorCode::conflict, concatenate("containerd uses ", reference.to_string(),
                                                         "; remove the image there first"));
    }
  }
  for (const image::ImageUsage& image : matches) {
    RACKPOOL_TRY(detach_removed_image(*services, image, {images.begin(), matches.begin()}));
    RACKPOOL_TRY(image.pin.empty()
                     ? services->store->remove_image(tenant, reference)
                     : services->store->unpin_image(tenant, image.pin, image.manifest_digest));
  }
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
