// Which parts of a pool's address space its devices share.
#pragma once

#include "core/fabric/shard/shard_map.h"
#include "core/layout/layout.h"

namespace rackpool {

// Returns version 1 of the map of a pool of `device_count` devices, in which no shard has a head.
// Besides the root, it has two shards for each device, with an equal share of the index and of the
// segments. A segment's permission, segment and usage words belong to the segment's shard.
[[nodiscard]] ShardMap plan_shards(const Layout& layout, std::uint32_t device_count);

// Returns that map for a new pool with a random id. Fails with `invalid_argument`.
[[nodiscard]] Result<ShardMap> create_shard_map(const PoolOptions& options,
                                                std::uint32_t device_count);

// Stores the words of a new pool that belong to `shard` in `memory`, a replica's zeroed image.
// For the root, it also waits for the extended locks of vanished pools.
[[nodiscard]] Status fill_initial_memory(const ShardMap& map, ShardId shard, std::byte* memory);

}  // namespace rackpool
