// The fabric of a pool of several devices, over any transport.
#pragma once

#include "core/fabric/cache/emulated_port.h"
#include "core/fabric/shard/channel.h"
#include "core/fabric/shard/direct_reader.h"
#include "core/fabric/shard/map_cache.h"

namespace rackpool::shard {

using MapperFactory = std::function<Result<std::unique_ptr<MemberMapper>>(const ShardMap&)>;
using MapCheck = std::function<Status(const ShardMap&)>;

// Asks the devices from 0 to `device_count` - 1 for the map, and uses the first response. Fails
// with `unavailable` if every call fails, or after `timeout`, which also limits attaches and
// inspection links. The links poll the devices for a newer map while a call waits, so nothing
// pushes maps to nodes. `runtime` must outlive the fabric and its links. With `create_mapper`, they
// load directly from the devices. A response that fails `check_map` is ignored, and that error is
// returned if no other response arrives.
[[nodiscard]] Result<std::shared_ptr<Fabric>> open_sharded_fabric(
    Runtime& runtime, ChannelFactory create_channel, std::uint32_t device_count,
    Duration timeout = std::chrono::seconds(5), const MapperFactory& create_mapper = {},
    MapObserver observe_map = {}, const MapCheck& check_map = {});

}  // namespace rackpool::shard
