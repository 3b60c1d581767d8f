// Replays a workload on a rack of its own.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>

#include "qualification/replay/workload.h"

namespace rackpool::replay {

inline constexpr std::uint32_t kMaxUpdateBatchSize = 64;

struct ReplayOptions {
  // The rack's directory is created inside this one.
  std::filesystem::path parent_directory;
  CacheMode cache_mode = CacheMode::fast;
  std::uint64_t cache_bytes = std::uint64_t{1} << 20;
  Duration renew_deadline = std::chrono::seconds(1);
  Duration round_trip_latency{};
  // Repeats each start by memcpy from coherent memory, for comparison. Off by default because it
  // doubles the load of the starts and holds a second copy of their bytes
  // (journal/decisions/replay.md).
  bool has_memcpy_peer = false;
  // The most updates of one `put_batch`. 1 calls `put`.
  std::uint32_t update_batch_size = kMaxUpdateBatchSize;
  bool is_native = false;
  // Several devices serve the pool over TCP, unless `maps_devices` is set.
  bool maps_devices = false;
  std::uint32_t device_count = 1;
};

// Returns the report that docs/replay.md describes. It forks, so the calling process must have one
// thread. SIGINT, SIGTERM and SIGHUP end it with an error. No process or file outlives the call.
[[nodiscard]] Result<nlohmann::ordered_json> replay_workload(const Workload& workload,
                                                             const ReplayOptions& options);

}  // namespace rackpool::replay
