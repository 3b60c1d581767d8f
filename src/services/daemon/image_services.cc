#include "services/daemon/image_services.h"

#include <spdlog/spdlog.h>

#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "core/base/rack_directory.h"
#include "core/base/units.h"
#include "core/base/waiting.h"
#include "services/container/container.h"
#include "services/daemon/record_migration.h"
#include "services/mount/containerd_containers.h"

namespace rackpool::daemon {
namespace {

constexpr Duration kBundleCleanupInterval = std::chrono::seconds(1);

void log_killed_containers(std::size_t container_count) {
  if (container_count != 0)
    spdlog::error("killed {} containers whose mount was lost", container_count);
}

void run_bundle_cleanup(const ProcessLayout& layout, std::atomic<bool>& has_lost_overlays,
                        const std::stop_token& stop_token) {
  while (true) {
    sleep_unless_stopped(kBundleCleanupInterval, stop_token);
    if (stop_token.stop_requested()) return;
    std::ignore = catch_exceptions(
        [&] { mount::remove_abandoned_bundles(layout.get_containers_directory()); });
    if (!has_lost_overlays.exchange(false)) continue;
    const auto has_marks = catch_exceptions([&]() -> Result<bool> {
      const auto container_count = mount::kill_marked_containers(layout.get_snapshots_directory());
      log_killed_containers(container_count.value_or(0));
      return container_count.has_value();
    });
    if (has_marks.value_or(true)) has_lost_overlays = true;
  }
}

// Only the nodes of `up` get the pool's `transport`. The pool need not be running.
bool is_tcp_pool(const PoolLocation& location, const Settings& settings) {
  if (!location.address.empty()) return true;
  // The devices of --transport file have addresses too.
  if (settings.transport == Transport::file && settings.device_count > 1) return false;
  std::error_code ignored;
  return exists(location.rack_directory / "pool.address", ignored);
}

}  // namespace

std::shared_ptr<mount::PoolLossMonitor> start_pool_loss_monitor(const RackLayout& rack,
                                                                NodeId node_id,
                                                                const Settings& settings) {
  std::error_code error;
  // A later command can redirect the link to a device of which `fsdax_device` is no alias.
  const std::filesystem::path pool_device = canonical(rack.directory / "pool", error);
  if (!is_character_file(pool_device, error)) return nullptr;
  const ProcessLayout layout = rack.get_node(node_id);
  return std::make_shared<mount::PoolLossMonitor>(mount::PoolLossMonitor::Options{
      pool_device, [](const std::string& message) { spdlog::error(message); }, node_id,
      settings.fsdax_device, layout.get_mount_directory(),
      [layout] {
        mount::kill_containers(layout.get_containers_directory());
        mount::kill_containerd_containers(
            {.snapshots_directories = {layout.get_snapshots_directory()},
             .needs_pool_layer = true});
      }});
}

Result<ImageServices*> LazyImageServices::open_services() {
  const std::lock_guard lock(mutex_);
  if (services_) return services_.get();
  auto services = std::make_unique<ImageServices>(settings_.registry);
  RACKPOOL_TRY(start_thread(
      services->bundle_cleanup_thread,
      std::bind_front(run_bundle_cleanup, layout_, std::ref(services->has_lost_overlays))));
  image::StoreOptions store_options{.directory = layout_.get_images_directory(),
                                    .retry_timeout = settings_.image_retry_timeout,
                                    .page_copy_count = settings_.page_copy_count};
  RACKPOOL_ASSIGN(signer_keys, parse_signer_keys(settings_));
  store_options.signer_keys = std::move(signer_keys);
  const std::filesystem::path pool_path = resolve_rack_directory(location_.rack_directory) / "pool";
  if (!settings_.fsdax_device.empty()) {
    services->dax_layers =
        std::make_unique<mount::DaxLayers>(node_, pool_path, settings_.fsdax_device);
    store_options.is_layer_mapped =
        std::bind_front(&mount::DaxLayers::is_layer_mapped, services->dax_layers.get());
  }
  RACKPOOL_TRY(migrate_records(layout_, services->client));
  RACKPOOL_ASSIGN(store, image::Store::open(node_, services->client, store_options));
  services->store = std::move(store);
  const auto kill_containers = [directory = layout_.get_snapshots_directory()] {
    log_killed_containers(mount::kill_containerd_containers(
        {.snapshots_directories = {directory}, .needs_pool_layer = true}));
  };
  const auto mark_overlays = [directory = layout_.get_snapshots_directory(),
                              &has_lost_overlays = services->has_lost_overlays] {
    mount::mark_lost_overlays(directory);
    has_lost_overlays = true;
  };
  const auto kill_unrecorded_containers = [layout = layout_,
                                           &has_lost_overlays = services->has_lost_overlays](
                                              const std::set<std::uint64_t>& tree_numbers) {
    mount::kill_containers(layout.get_containers_directory(), [&](const std::string& name) {
      return !tree_numbers.contains(parse_integer<std::uint64_t>(name).value_or(0));
    });
    const std::size_t overlay_count =
        mount::mark_overlays_of_other_trees(layout.get_snapshots_directory(), tree_numbers);
    if (overlay_count == 0) return;
    spdlog::error("the mounts of {} containers or image volumes have no record", overlay_count);
    has_lost_overlays = true;
  };
  const auto kill_tree_containers = [layout = layout_,
                                     &has_lost_overlays =
                                         services->has_lost_overlays](std::uint64_t tree_number) {
    std::ignore = catch_exceptions([&] {
      mount::mark_overlays_of_tree(layout.get_snapshots_directory(), tree_number);
      has_lost_overlays = true;
      mount::kill_containers(layout.get_containers_directory(), [&](const std::string& name) {
        return name == std::to_string(tree_number);
      });
    });
  };
  const mount::MountOptions mount_options{.directory = layout_.get_mount_directory(),
                                          .idle_timeout = settings_.mount_idle_timeout,
                                          .on_lost_mount = kill_containers,
                                          .on_removed_mount = mark_overlays,
                                          .on_loaded_trees = kill_unrecorded_containers,
                                          .on_rejected_tree = kill_tree_containers,
                                          .dax_layers = services->dax_layers.get(),
                                          .pool_path = pool_path,
                                          .has_network_latency = is_tcp_pool(location_, settings_)};
  RACKPOOL_ASSIGN(mounts, mount::MountServer::open(*services->store, mount_options));
  services->mounts = std::move(mounts);
  services_ = std::move(services);
  open_services_.store(services_.get());
  return services_.get();
}

bool LazyImageServices::has_images() const {
  return ::access(layout_.get_images_directory().c_str(), F_OK) == 0;
}

}  // namespace rackpool::daemon
