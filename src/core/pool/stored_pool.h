// What the commands need from a pool file or device, without access to its memory.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>

#include "rackpool/result.h"

namespace rackpool {

// Whether `path` starts like a pool of any format version.
[[nodiscard]] bool has_pool_header(const std::filesystem::path& path);

// Fails unless `path` has the header of a pool in the current format.
[[nodiscard]] Result<std::uint64_t> read_pool_id(const std::filesystem::path& path);

// Writes the dirty pages of a pool file that may be in use, so that its last writer exits quickly.
// After a failure, `end_interrupted_session` fails.
void write_back_pool(const std::filesystem::path& path);

// Lets a pool file whose last writer was killed survive a restart of the machine. Does nothing if
// the file is missing, refused or in use. Fails if its disk has lost writes.
[[nodiscard]] Status end_interrupted_session(const std::filesystem::path& path);

// Fails with `io_error` if `path` is a pool file whose disk has failed a write-back, and with
// `corrupt` if it is a stopped one that is torn.
[[nodiscard]] Status check_pool_storage(const std::filesystem::path& path);

// Copies a pool in memory to its snapshot directory, unless it has none or is in use.
[[nodiscard]] Status save_pool_snapshot(const std::filesystem::path& path);
// Creates the pool file `path` as a copy of the pool file `snapshot_path`.
[[nodiscard]] Status load_pool_snapshot(const std::filesystem::path& snapshot_path,
                                        const std::filesystem::path& path);

// Calls `remove_file`, which deletes the regular pool file `path`, while no node can join. Fails
// with `conflict` instead if the pool holds a value, or a node or a pool process writes to it.
[[nodiscard]] Status remove_unused_pool(const std::filesystem::path& path,
                                        const std::function<Status()>& remove_file);

}  // namespace rackpool
