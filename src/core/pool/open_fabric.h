#pragma once

#include "core/fabric/link.h"

namespace rackpool {

// In a rack directory: the addresses of all devices, separated by commas. A node writes the file
// once the pool has left every device that its location lists, and `rackpool down` deletes it.
// While it extends a location's addresses, `open_fabric` uses all of them, and ignores any smaller
// pool.
inline constexpr const char* kDeviceListPath = "nodes/rackpool.devices";

// Opens a pool file or device directly, through the back end that it was created for.
[[nodiscard]] Result<std::shared_ptr<Fabric>> open_local_fabric(const std::filesystem::path& path);

// Returns the address and the credentials of a pool over TCP, which a rack directory may name. For
// any other pool, it returns only the absolute rack directory.
[[nodiscard]] Result<PoolLocation> resolve_pool_location(const PoolLocation& location);

}  // namespace rackpool
