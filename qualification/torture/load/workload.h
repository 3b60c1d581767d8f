// What the node processes of a run do. The controller stores it in the history directory.
#pragma once

#include <filesystem>

#include "rackpool/pool.h"

namespace rackpool::torture {

// After the `key_count` ordinary keys come groups, whose keys are either only ever published
// together, or pass one token among them.
inline constexpr std::uint32_t kGroupCount = 8;
inline constexpr std::uint32_t kGroupSize = 4;

// Rates are totals over the rack.
struct LoadOptions {
  // Calls of every kind, all of them recorded.
  double operations_per_s = 20'000;
  std::uint32_t threads_per_node = 2;
  std::uint32_t key_count = 4096;
  // A further thread per node issues batched lookups and updates of small values on keys of its
  // own. It verifies every value, and records the calls on a sample of the keys.
  double bulk_lookups_per_s = 0;
  double bulk_updates_per_s = 0;
  std::uint32_t bulk_key_count = 4'000'000;
  // Each node's private cache. Zero mixes two sizes.
  std::uint64_t cache_bytes = 0;

  [[nodiscard]] std::uint64_t get_cache_bytes(NodeId node_id) const;
  [[nodiscard]] bool has_bulk_load() const {
    return bulk_lookups_per_s > 0 || bulk_updates_per_s > 0;
  }
  [[nodiscard]] std::uint32_t get_client_count() const {
    return threads_per_node + (has_bulk_load() ? 1 : 0);
  }
};

struct Workload {
  PoolLocation location;
  LoadOptions load;
  std::uint32_t node_count = 0;
  std::uint64_t max_value_bytes = 0;
  std::uint64_t source_count = 0;
  std::int64_t lease_duration_ns = 0;
};

// Sizes the workload for a pool, so that every machine of a run derives the same one.
[[nodiscard]] Workload make_workload(const PoolLocation& location, const LoadOptions& load,
                                     const PoolOptions& pool);

[[nodiscard]] Status save_workload(const std::filesystem::path& directory,
                                   const Workload& workload);
[[nodiscard]] Result<Workload> load_workload(const std::filesystem::path& directory);

}  // namespace rackpool::torture
