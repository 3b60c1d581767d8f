// The fabric of a pool of several devices over TCP.
#pragma once

#include "core/fabric/link.h"
#include "core/fabric/shard/shard_map.h"

namespace rackpool::tcp {

// `addresses` are those of all devices, by device id. The first `configured_count` take precedence
// over those of the map. See open_sharded_fabric for `check_map`.
[[nodiscard]] Result<std::shared_ptr<Fabric>> open_device_fabric(
    const std::vector<std::string>& addresses, const std::filesystem::path& credentials_directory,
    const std::function<Status(const ShardMap&)>& check_map = {},
    std::size_t configured_count = SIZE_MAX);

}  // namespace rackpool::tcp
