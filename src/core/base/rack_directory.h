#pragma once

#include <filesystem>

namespace rackpool {

// In a rack directory: the addresses of all devices, separated by commas. A node writes the file
// once the pool has left every device that its location lists, and `rackpool down` deletes it.
// While it extends a location's addresses, a join uses all of them, and ignores any smaller pool.
inline constexpr const char* kDeviceListPath = "nodes/rackpool.devices";

// Returns the absolute form of `directory`. If that is empty: $RACKPOOL_RACK, or else
// /run/rackpool for root and ~/.local/state/rackpool for other users.
[[nodiscard]] std::filesystem::path resolve_rack_directory(const std::filesystem::path& directory);

}  // namespace rackpool
