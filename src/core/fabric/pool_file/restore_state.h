// The changes of a pool file's superblock and records that enclose a restore.
#pragma once

#include "core/fabric/pool_file/pool_file.h"

namespace rackpool {

// Locks the regular file exclusively. `PoolFile::open` refuses it from now until `end_restore`.
[[nodiscard]] Status begin_restore(const PoolFile& file);
// Makes the file a clean one of a new instance, and every earlier file at its path stale.
[[nodiscard]] Status end_restore(const PoolFile& file);

// Returns a number above every fencing token that this machine or the file's superblock knows of.
[[nodiscard]] std::uint64_t read_token_floor(const PoolFile& file);

}  // namespace rackpool
