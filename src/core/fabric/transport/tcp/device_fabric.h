// The fabric of a pool of several devices over TCP.
#pragma once

#include "core/fabric/shard/sharded_fabric.h"

namespace rackpool::tcp {

// `addresses` are those of all devices, by device id.
[[nodiscard]] Result<std::shared_ptr<Fabric>> open_device_fabric(
    const std::vector<std::string>& addresses, const std::filesystem::path& credentials_directory,
    const shard::MapperFactory& create_mapper = {});

}  // namespace rackpool::tcp
