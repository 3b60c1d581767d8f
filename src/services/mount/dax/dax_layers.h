// Layers whose files are the pool's own memory. Each is a block device that joins pinned pages of
// the pool into the layer's EROFS image, and is mounted with DAX.
//
// Invariants:
// 1. A device is created only after its pages were verified by any node, and then pinned and
//    flushed by this one.
// 2. A pin is released only if no device of this node uses its segment. The kernel's tables are the
//    only record of that, so it is right after any crash or restart.
#pragma once

#include <map>
#include <shared_mutex>
#include <thread>

#include "core/page_cache/alias_flusher.h"
#include "services/image/store.h"
#include "services/mount/layers/device_mapper.h"

namespace rackpool::mount {

struct DaxDevices;
struct PinnedLayer;

// Totals since the start of the process.
struct DaxCounters {
  // Layers that were left to the FUSE mount.
  std::atomic<std::uint64_t> fallback_count = 0;
  std::atomic<std::uint64_t> verified_bytes = 0;
  // Bytes whose flush a mount waited for.
  std::atomic<std::uint64_t> foreground_flushed_bytes = 0;
  std::atomic<std::uint64_t> background_flushed_bytes = 0;
  // Device-mapper targets of layers.
  std::atomic<std::uint64_t> target_count = 0;
  // To the pool process, for verifying and pinning.
  std::atomic<std::uint64_t> round_trip_count = 0;
};

// Thread-safe. `node` must outlive it. Ending the process without destroying it is safe.
class DaxLayers {
 public:
  // `alias_device` is an fsdax block device with the same memory as `pool_device`.
  DaxLayers(Node& node, std::filesystem::path pool_device, std::filesystem::path alias_device);

  // Verifies the layers that no node has verified yet, so that no start has to. A failure is left
  // to `provide_devices`.
  void verify_layers(const image::Chain& chain);
  // Returns a device, by layer index, for each of `layer_indexes` that can be pinned, and logs why
  // the others cannot. A device that is neither open nor mounted is removed.
  [[nodiscard]] std::map<std::uint32_t, OpenDevice> provide_devices(
      const image::Chain& chain, std::span<const std::uint32_t> layer_indexes);
  // Returns false if `target` is a mount already, or if the kernel refuses.
  [[nodiscard]] bool mount_device(const OpenDevice& device, const std::filesystem::path& target);

  // Whether the layer has a device, or is getting one. It may stay true for a second longer.
  [[nodiscard]] bool is_layer_mapped(const image::Digest& identity);
  // Loads the chain's tables, which the FUSE mount needs, unless all its layers are mapped.
  [[nodiscard]] Status load_tables_unless_mapped(const image::Chain& chain);
  [[nodiscard]] const DaxCounters& get_counters() const { return counters_; }

 private:
  [[nodiscard]] Result<DaxDevices> open_devices() const;
  // Does not wait for a rejoin.
  [[nodiscard]] Result<Session> open_session(std::uint64_t pool_id) const;
  [[nodiscard]] Result<PinnedLayer> pin_layer_ranges(Session& session, const DaxDevices& devices,
                                                     const image::Chain& chain,
                                                     std::uint32_t layer_index);
  [[nodiscard]] Result<OpenDevice> provide_device(const DaxDevices& devices,
                                                  const image::Chain& chain,
                                                  std::uint32_t layer_index);
  [[nodiscard]] page_cache::AliasFlusher::Flush make_flush(const DaxDevices& devices,
                                                           bool is_background);
  void report_fallback(const Error& error);
  // Each returns the delay before its next call.
  [[nodiscard]] Result<Duration> flush_sealed_pages();
  [[nodiscard]] Result<Duration> release_unused_pins();

  Node& node_;
  const std::filesystem::path pool_device_;
  const std::filesystem::path alias_device_;
  DaxCounters counters_;
  page_cache::AliasFlusher flusher_;
  // Shared from a pin until its device is open. Exclusive from listing the devices until the
  // release. Nobody waits for the exclusive lock, so no layer waits for another's verification.
  std::shared_mutex mutex_;
  // Whether any segment but those of `offsets_by_device_` may be pinned.
  std::atomic<bool> needs_release_ = true;
  // A pool offset in each segment of the devices at the latest release.
  std::map<std::string, std::vector<std::uint64_t>> offsets_by_device_;
  std::mutex identities_mutex_;
  // In hexadecimal, as at the start of a device's name.
  std::set<std::string> mapped_identities_;
  std::jthread release_thread_;
  std::jthread flush_thread_;
};

}  // namespace rackpool::mount
