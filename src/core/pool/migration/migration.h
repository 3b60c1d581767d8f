// Converts a stopped pool of format 2 or 3 to the current format, in place.
#pragma once

#include <filesystem>

#include "rackpool/result.h"

namespace rackpool::migration {

// Does nothing unless `path` is a file or DAX device with a pool of a released format, or with an
// interrupted migration, which it completes. These failures leave the pool unchanged:
// - `conflict` while a program of the earlier release may use the pool;
// - `corrupt` if it is torn or stale, unless `is_restoring`. The result then needs `restore_pool`;
// - `full` if the file system or the device lacks the space.
[[nodiscard]] Status migrate_released_pool(const std::filesystem::path& path, bool is_restoring);

}  // namespace rackpool::migration
