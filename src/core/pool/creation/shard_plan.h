// Which parts of a pool's address space its devices share.
#pragma once

#include "core/fabric/shard/shard_map.h"
#include "core/layout/layout.h"

namespace rackpool {

// Returns version 1 of the map of a pool of `device_count` devices, in which no shard has a head.
// Besides the root, it has one shard for each device, with an equal share of the index and of the
// segments. A segment's permission, segment and usage words belong to the segment's shard.
[[nodiscard]] ShardMap plan_shards(const Layout& layout, std::uint32_t device_count);

}  // namespace rackpool
