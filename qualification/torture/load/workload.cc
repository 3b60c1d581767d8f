#include "qualification/torture/load/workload.h"

#include <fstream>
#include <nlohmann/json.hpp>

#include "core/base/errors.h"
#include "qualification/torture/load/payload.h"

namespace rackpool {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PoolLocation, rack_directory, address, credentials_directory)

namespace torture {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LoadOptions, operations_per_s, threads_per_node, key_count,
                                   bulk_lookups_per_s, bulk_updates_per_s, bulk_key_count,
                                   cache_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Workload, location, load, node_count, max_value_bytes,
                                   source_count, lease_duration_ns)

// A cache of a real node's size keeps stale lines for longest, and a small one evicts dirty lines
// soonest. At most 8 are large, which bounds the memory of a run.
std::uint64_t LoadOptions::get_cache_bytes(NodeId node_id) const {
  if (cache_bytes != 0) return cache_bytes;
  const auto index = static_cast<std::uint32_t>(node_id);
  return std::uint64_t{index % 4 == 0 && index < 32 ? 256U : 1U} << 20;
}

Workload make_workload(const PoolLocation& location, const LoadOptions& load,
                       const PoolOptions& pool) {
  return {.location = location,
          .load = load,
          .node_count = pool.node_count,
          .max_value_bytes = std::min<std::uint64_t>(pool.segment_bytes / 4, 128 << 10),
          // Twice the pool, so that eviction never stops.
          .source_count = std::max<std::uint64_t>(2 * pool.pool_bytes / kMeanSourceBytes, 16),
          .lease_duration_ns = pool.lease_duration.count()};
}

Status save_workload(const std::filesystem::path& directory, const Workload& workload) {
  const std::filesystem::path path = directory / "workload.json";
  std::ofstream file(path);
  file << nlohmann::json(workload).dump(2) << std::flush;
  if (!file) return make_system_error("write " + path.string());
  return {};
}

Result<Workload> load_workload(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / "workload.json";
  std::ifstream file(path);
  if (!file) return make_system_error("open " + path.string());
  try {
    return nlohmann::json::parse(file).get<Workload>();
  } catch (const nlohmann::json::exception& error) {
    return make_error(ErrorCode::invalid_argument, concatenate(path, ": ", error.what()));
  }
}

}  // namespace torture
}  // namespace rackpool
