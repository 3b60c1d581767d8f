#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <thread>

#include "services/daemon/layout.h"
#include "services/daemon/settings.h"
#include "services/image/store.h"
#include "services/mount/dax/dax_layers.h"
#include "services/mount/dax/pool_loss_monitor.h"
#include "services/mount/mount_server.h"

namespace rackpool::daemon {

// A node's registry client, image store and mount server.
struct ImageServices {
  explicit ImageServices(const registry::ClientOptions& options) : client(options) {}

  registry::Client client;
  // Null without Settings::fsdax_device.
  std::unique_ptr<mount::DaxLayers> dax_layers;
  std::unique_ptr<image::Store> store;
  // Whether mount::mark_lost_overlays may have marked an overlay, in an earlier process too.
  std::atomic<bool> has_lost_overlays = true;
  std::unique_ptr<mount::MountServer> mounts;
  // Removes the containers of `run` commands whose two processes have both been killed, and kills
  // containerd's containers that were starting when the mount was lost.
  std::jthread bundle_cleanup_thread;
};

// Fails if a prefix or a key of [images.signer_keys] is invalid.
[[nodiscard]] inline Result<image::SignerKeys> parse_signer_keys(const Settings& settings) {
  image::SignerKeys keys;
  for (const auto& [prefix, pem] : settings.signer_keys_by_prefix) {
    if (const Status status = keys.add_keys(prefix, pem); !status)
      return make_error(status.error().code,
                        "images.signer_keys.\"" + prefix + "\": " + status.error().message);
  }
  return keys;
}

// Returns null unless the rack's pool is in a DAX device.
[[nodiscard]] std::shared_ptr<mount::PoolLossMonitor> start_pool_loss_monitor(
    const RackLayout& rack, NodeId node_id, const Settings& settings);

// Opens the services on their first use, so that a node without images uses no memory or thread for
// them. Thread-safe.
class LazyImageServices {
 public:
  LazyImageServices(Node& node, PoolLocation location, ProcessLayout layout,
                    const Settings& settings)
      : node_(node),
        location_(std::move(location)),
        layout_(std::move(layout)),
        settings_(settings) {}

  // Never returns null.
  [[nodiscard]] Result<ImageServices*> open_services();
  // Returns null if the services are not open yet.
  [[nodiscard]] ImageServices* find_services() const { return open_services_.load(); }
  // Whether this node has ever pulled an image.
  [[nodiscard]] bool has_images() const;

 private:
  Node& node_;
  PoolLocation location_;
  ProcessLayout layout_;
  const Settings& settings_;
  std::mutex mutex_;
  std::unique_ptr<ImageServices> services_;
  std::atomic<ImageServices*> open_services_ = nullptr;
};

}  // namespace rackpool::daemon
