// The TCP back end: a pool process holds the memory, and nodes may be on other machines.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "core/fabric/link.h"

namespace rackpool {

// The fabric
// stays bound to the pool that it finds: once `address` serves another, calls fail with `corrupt`.
[[nodiscard]] Result<std::shared_ptr<Fabric>> open_tcp_fabric(
    const std::string& address, const std::filesystem::path& credentials_directory);

}  // namespace rackpool
