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
// After a failure, `synchronise_unused_pool` fails.
void write_back_pool(const std::filesystem::path& path);

// Lets a pool file whose last writer was killed survive a restart of the machine. Does nothing if
// the file is missing, refused or in use. Fails if its disk has lost writes.
[[nodiscard]] Status synchronise_unused_pool(const std::filesystem::path& path);

// Calls `remove_file`, which deletes the regular pool file `path`, while no node can join. Fails
// with `conflict` instead if the pool holds a value, or a node or a pool process writes to it.
[[nodiscard]] Status remove_unused_pool(const std::filesystem::path& path,
                                        const std::function<Status()>& remove_file);

// Copies the regular pool file `path` durably to the new file `destination`, and then calls
// `publish_copy`, which makes `path` lead there. No node can join meanwhile. Unless that call
// succeeds, the original stays valid, and the caller deletes the copy. Fails with `conflict` if a
// node or a pool process uses the pool.
[[nodiscard]] Status move_unused_pool(const std::filesystem::path& path,
                                      const std::filesystem::path& destination,
                                      const std::function<Status()>& publish_copy);

}  // namespace rackpool
