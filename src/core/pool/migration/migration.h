// Converts a stopped pool of format 2 or 3 to the current format, in place.
#pragma once

#include <filesystem>

#include "rackpool/result.h"

namespace rackpool::migration {

class Storage;

// Does nothing unless `path` is a file or DAX device with a pool of a released format, or with an
// interrupted migration, which it completes. These failures leave the pool unchanged:
// - `conflict` while a program of the earlier release may use the pool;
// - `corrupt` if it is torn or stale, unless `is_restoring`. The result then needs `restore_pool`;
// - `full` if the file system or the device lacks the space.
[[nodiscard]] Status migrate_released_pool(const std::filesystem::path& path, bool is_restoring);

// Whether `path` is a pool of a released format.
[[nodiscard]] bool is_released_pool(const std::filesystem::path& path);

// Lets a released pool file whose processes were killed survive a restart of the machine. Its
// release can still open it. Like a migration, it waits for extended locks. Does nothing for any
// other path, and fails if the file is in use or refused.
[[nodiscard]] Status end_released_session(const std::filesystem::path& path);

// As `migrate_released_pool`, for `storage`, which is open for writing. If it has a fixed size that
// leaves no room for the journal, that is a file in `journal_directory`.
[[nodiscard]] Status migrate_storage(const Storage& storage, bool is_restoring,
                                     const std::filesystem::path& journal_directory);

}  // namespace rackpool::migration
