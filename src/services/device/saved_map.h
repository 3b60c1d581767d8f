// The shard map in a device's memory or snapshot. `map` omits the lineage, because release 0.3.0
// would delete the replicas beside a map that it cannot decode. `map-with-lineage` has both.
#pragma once

#include <filesystem>
#include <functional>

#include "core/fabric/shard/shard_map.h"

namespace rackpool::device {

// A directory without this file has no map, and counts as incomplete.
inline constexpr const char* kMapName = "map";

// Returns nullopt if `directory` has no map, or a damaged one.
[[nodiscard]] Result<std::optional<ShardMap>> read_map(const std::filesystem::path& directory);
// `write_file` replaces one file atomically.
[[nodiscard]] Status write_map(
    const std::filesystem::path& directory, const ShardMap& map,
    const std::function<Status(const std::filesystem::path&, Bytes)>& write_file);

}  // namespace rackpool::device
