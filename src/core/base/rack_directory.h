#pragma once

#include <filesystem>

namespace rackpool {

// Returns the absolute form of `directory`. If that is empty: $RACKPOOL_RACK, or else
// /run/rackpool for root and ~/.local/state/rackpool for other users.
[[nodiscard]] std::filesystem::path resolve_rack_directory(const std::filesystem::path& directory);

}  // namespace rackpool
