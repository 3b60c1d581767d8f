#pragma once

#include <filesystem>
#include <memory>

#include "rackpool/result.h"
#include "rackpool/types.h"

namespace rackpool {

class Fabric;

// As open_fabric, but it first converts the pool file of a rack directory if necessary.
[[nodiscard]] Result<std::shared_ptr<Fabric>> open_migrated_fabric(const PoolLocation& location);

}  // namespace rackpool
