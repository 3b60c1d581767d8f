// Layers whose files are the pool's own memory. Each is a block device that joins pinned pages of
// the pool into the layer's EROFS image, and is mounted with DAX.
//
// Invariants:
// 1. A device is created only after its pages were pinned, and then invalidated and verified.
// 2. A pin is released only if no device of this node uses its segment. The kernel's tables are the
//    only record of that, so it is right after any crash or restart.
#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "services/image/store.h"
#include "services/mount/dax/device_mapper.h"

namespace rackpool::mount {

// Thread-safe. `node` must outlive it. Ending the process without destroying it is safe.
class DaxLayers {
 public:
  // `alias_device` is an fsdax block device with the same memory as `pool_device`.
  DaxLayers(Node& node, std::filesystem::path pool_device, std::filesystem::path alias_device);

  // Returns a device, by layer index, for each of `layer_indexes` that can be pinned, and logs why
  // the others cannot. A device that is neither open nor mounted is removed within a second.
  [[nodiscard]] std::map<std::uint32_t, OpenDevice> provide_devices(
      const image::Chain& chain, std::span<const std::uint32_t> layer_indexes);
  // Returns false if `target` is a mount already, or if the kernel refuses.
  [[nodiscard]] bool mount_device(const OpenDevice& device, const std::filesystem::path& target);

  // How many layers were left to the FUSE mount.
  [[nodiscard]] std::uint64_t get_fallback_count() const { return fallback_count_; }

 private:
  struct Context;

  [[nodiscard]] Result<Context> open_context() const;
  [[nodiscard]] Result<OpenDevice> provide_device(const Context& context, const image::Chain& chain,
                                                  std::uint32_t layer_index);
  void report_fallback(const Error& error);
  [[nodiscard]] Status release_unused_pins();
  void run_maintenance(const std::stop_token& stop_token);

  Node& node_;
  const std::filesystem::path pool_device_;
  const std::filesystem::path alias_device_;
  std::atomic<std::uint64_t> fallback_count_ = 0;
  // Held from a pin until its device exists, and from listing the devices until the release.
  std::mutex mutex_;
  // The devices whose segments are exactly the pinned ones, if that is known.
  std::optional<std::vector<std::string>> pinned_device_names_;
  std::jthread maintenance_thread_;
};

}  // namespace rackpool::mount
