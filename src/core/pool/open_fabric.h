#pragma once

#include "core/fabric/link.h"

namespace rackpool {

// Opens a pool file or device directly, through the back end that it was created for.
[[nodiscard]] Result<std::shared_ptr<Fabric>> open_local_fabric(const std::filesystem::path& path);

// Returns the address and the credentials of a pool over TCP, which a rack directory may name. For
// any other pool, it returns only the absolute rack directory.
[[nodiscard]] Result<PoolLocation> resolve_pool_location(const PoolLocation& location);

}  // namespace rackpool
