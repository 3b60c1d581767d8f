// The extended locks of a pool of several devices outlast its deletion, as those of a pool file do.
#pragma once

#include <filesystem>
#include <span>

#include "core/fabric/shard/shard_map.h"

namespace rackpool::device {

// For stopped devices of the pool of `map`. Returns once its locks' extensions have ended, or at
// once if `memory_directories` have the root shard, and no copy of it has an extended lock.
void wait_for_lock_extensions(const ShardMap& map,
                              std::span<const std::filesystem::path> memory_directories);

}  // namespace rackpool::device
