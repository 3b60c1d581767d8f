// The fabric of a pool of several devices over TCP.
#pragma once

#include "core/fabric/link.h"

namespace rackpool::tcp {

// `addresses` are those of all devices, by device id.
[[nodiscard]] Result<std::shared_ptr<Fabric>> open_device_fabric(
    const std::vector<std::string>& addresses, const std::filesystem::path& credentials_directory);

}  // namespace rackpool::tcp
