#include "services/daemon/image_handlers.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <future>

#include "core/base/errors.h"

namespace rackpool::daemon {
namespace {

// The time that `rackpool run` has to lock its tree.
constexpr auto kTreeLockTimeout = std::chrono::minutes(1);

Message summarise_progress(std::span<const image::LayerProgress> layers) {
  std::uint64_t total_bytes = 0;
  std::uint64_t done_bytes = 0;
  std::uint64_t fetched_bytes = 0;
  std::size_t done_count = 0;
  for (const image::LayerProgress& layer : layers) {
    const bool is_done =
        layer.state == image::LayerState::loaded || layer.state == image::LayerState::cached;
    total_bytes += layer.total_bytes;
    done_bytes += is_done ? layer.total_bytes : std::min(layer.fetched_bytes, layer.total_bytes);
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

Result<image::PullRequest> parse_pull_request(const Message& request, Connection& connection) {
  RACKPOOL_ASSIGN(reference, parse_reference(request));
  RACKPOOL_ASSIGN(keychain, registry::Keychain::parse(request.at("keychain").get<std::string>()));
  return image::PullRequest{
      .tenant = get_tenant(request),
      .reference = reference,
      .keychain = keychain,
      .on_progress = [&](auto layers) { connection.send_progress(summarise_progress(layers)); },
      .stop_token = connection.get_stop_token(),
      .auth_file = request.value("auth_file", "")};
}

Message describe_image(const image::Image& image) {
  const registry::RuntimeConfig& config = image.runtime_config;
  return {{"image", image.reference.format_for_commands()},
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
  RACKPOOL_ASSIGN(pull_request, parse_pull_request(request, connection));
  RACKPOOL_ASSIGN(image, services.store->pull(pull_request));
  if (services.dax_layers) {
    RACKPOOL_ASSIGN(chain, services.store->open_chain(get_tenant(request), image.chain_id));
    services.dax_layers->verify_layers(chain);
  }
  return describe_image(image);
}

Result<Message> handle_prefetch(ImageServices& services, const Message& request,
                                Connection& connection) {
  RACKPOOL_ASSIGN(pull_request, parse_pull_request(request, connection));
  RACKPOOL_ASSIGN(image, services.store->pull(pull_request));
  RACKPOOL_ASSIGN(chain, services.store->open_chain(get_tenant(request), image.chain_id));
  RACKPOOL_TRY(chain.prefetch(connection.get_stop_token()));
  if (request.value("pins_image", false))
    RACKPOOL_TRY(services.store->pin_image(get_tenant(request), image));
  image.uncached_page_count = 0;
  if (services.dax_layers) {
    services.dax_layers->verify_layers(chain);
  } else if (const Status status = services.mounts->warm_cache(
                 {get_tenant(request), image.chain_id}, connection.get_stop_token());
             !status) {
    // A node that may not mount can still load images into the pool.
    spdlog::warn("cannot cache the files of {}: {}", image.reference.to_string(),
                 status.error().describe());
  }
  return describe_image(image);
}

Result<Message> handle_mount(ImageServices& services, const Message& request,
                             Connection& connection) {
  RACKPOOL_ASSIGN(pull_request, parse_pull_request(request, connection));
  const bool is_for_container = request.at("is_for_container");
  pull_request.owner = is_for_container ? image::Owner::tag : image::Owner::mount_command;
  pull_request.is_for_start = true;
  // Without a free thread, the future is deferred and never runs.
  std::future<void> preparation;
  if (services.mounts->get_counters().tree_count == 0) {
    preparation = std::async([&] { services.mounts->prepare_mount(); });
  }
  RACKPOOL_ASSIGN(image, services.store->pull(pull_request));
  const mount::TreeKey key{get_tenant(request), image.tree_chain_id};
  RACKPOOL_ASSIGN(mounts, services.mounts->attach(key, pull_request.owner));
  if (is_for_container) {
    services.mounts->begin_start(key);
    services.store->record_start(key.tenant, image.chain_id);
  }
  // No further container starts from an earlier version of the tag, so it need not stay cached.
  for (const image::ImageVersion& version :
       services.store->find_images(key.tenant, image.reference)) {
    if (version.owner != image::Owner::tag || version.chain_id == image.chain_id) continue;
    services.mounts->cancel_idle_timeout({key.tenant, version.chain_id});
  }
  Message result = describe_image(image);
  result["root"] = mounts.layout.get_root().native();
  result["lower_names"] = mounts.lower_names;
  if (!is_for_container) return result;
  // `mounts` keeps the tree until the client, which disconnects then, has its own lock.
  RACKPOOL_TRY(connection.send_reply(std::move(result)));
  std::ignore = connection.wait_for_request(kTreeLockTimeout);
  return Message::object();
}

// Sends `list` in parts, because a message has a size limit. The last reply is an empty array.
// `omitted_node_ids` follow the list's objects, as numbers.
Result<Message> send_list(Message list, std::span<const NodeId> omitted_node_ids,
                          Connection& connection) {
  constexpr std::ptrdiff_t kPartSize = 256;
  std::copy(omitted_node_ids.begin(), omitted_node_ids.end(), std::back_inserter(list));
  for (auto part = list.begin(); part != list.end();) {
    const auto end = part + std::min(kPartSize, list.end() - part);
    RACKPOOL_TRY(connection.send_reply(Message(std::exchange(part, end), end)));
  }
  return Message::array();
}

Result<Message> list_images(ImageServices& services, const Message& request,
                            Connection& connection) {
  std::optional<std::string_view> tenant;
  if (request.contains("tenant")) tenant = get_tenant(request);
  const auto scope = request.at("is_for_rack") ? image::ListScope::rack : image::ListScope::node;
  std::vector<NodeId> omitted_node_ids;
  RACKPOOL_ASSIGN(images, services.store->list_images(tenant, scope, &omitted_node_ids));
  Message list = Message::array();
  for (const image::ImageUsage& image : images) {
    list.push_back({{"tenant", image.tenant},
                    {"image", image.reference.format_for_commands()},
                    {"digest", image.manifest_digest.to_string()},
                    {"compressed_bytes", image.compressed_bytes},
                    {"size_bytes", image.size_bytes},
                    {"resident_bytes", image.resident_bytes},
                    {"shared_bytes", image.shared_bytes},
                    {"copy_bytes", image.copy_bytes},
                    {"unverified_bytes", image.unverified_bytes},
                    {"is_mounted", image.is_mounted},
                    {"last_use_time", image.last_use_time.time_since_epoch().count()},
                    {"nodes", image.node_ids}});
  }
  return send_list(std::move(list), omitted_node_ids, connection);
}

Result<Message> list_image_tenants(ImageServices& services, const Message&,
                                   Connection& connection) {
  std::vector<NodeId> omitted_node_ids;
  RACKPOOL_ASSIGN(tenants, services.store->list_tenants(&omitted_node_ids));
  Message list = Message::array();
  for (const auto& [tenant, usage] : tenants) {
    list.push_back({{"tenant", tenant},
                    {"image_count", usage.image_count},
                    {"size_bytes", usage.size_bytes},
                    {"resident_bytes", usage.resident_bytes}});
  }
  return send_list(std::move(list), omitted_node_ids, connection);
}

Result<Message> publish_images(ImageServices& services, const Message&, Connection&) {
  RACKPOOL_TRY(services.store->publish_images());
  return Message::object();
}

// Removes every version that was pulled by the reference.
Result<Message> remove_image(LazyImageServices& lazy_services, const Message& request,
                             Connection&) {
  if (!lazy_services.has_images()) return make_error(ErrorCode::not_found);
  RACKPOOL_ASSIGN(services, lazy_services.open_services());
  const std::string& tenant = get_tenant(request);
  RACKPOOL_ASSIGN(reference, parse_reference(request));
  const std::vector<image::ImageVersion> versions = services->store->find_images(tenant, reference);
  if (versions.empty()) return make_error(ErrorCode::not_found);
  for (const image::ImageVersion& version : versions) {
    if (version.owner == image::Owner::pin)
      return make_error(ErrorCode::conflict, concatenate(reference.to_string(),
                                                         " is pinned; run 'rackpool unpin' first"));
    if (version.owner == image::Owner::snapshotter) {
      return make_error(ErrorCode::conflict, concatenate("containerd uses ", reference.to_string(),
                                                         "; remove the image there first"));
    }
  }
  RACKPOOL_TRY(services->store->remove_image(tenant, reference));
  for (const image::ImageVersion& version : versions) {
    // Running containers and the owners of other references keep a tree attached.
    RACKPOOL_TRY(services->mounts->release({tenant, version.chain_id}, version.owner));
  }
  RACKPOOL_TRY(services->store->sync_removals());
  return Message::object();
}

Result<Message> unpin_image(LazyImageServices& lazy_services, const Message& request, Connection&) {
  if (!lazy_services.has_images()) return make_error(ErrorCode::not_found);
  RACKPOOL_ASSIGN(services, lazy_services.open_services());
  RACKPOOL_ASSIGN(reference, parse_reference(request));
  RACKPOOL_TRY(services->store->unpin_image(get_tenant(request), reference));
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
  handlers["list_images"] = bind_services(list_images);
  handlers["list_image_tenants"] = bind_services(list_image_tenants);
  handlers["publish_images"] = bind_services(publish_images);
  handlers["unpin_image"] = std::bind_front(unpin_image, std::ref(lazy_services));
  handlers["remove_image"] = std::bind_front(remove_image, std::ref(lazy_services));
}

}  // namespace rackpool::daemon
