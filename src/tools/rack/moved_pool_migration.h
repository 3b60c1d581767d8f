// Migrates a rack directory of release 0.2.0, which moved a stopped pool to nodes/pool.kept and
// made the link `pool` name that file. Both functions need the rack's lock.
#pragma once

#include "rackpool/result.h"
#include "services/daemon/layout.h"

namespace rackpool::rack {

// Ends the session of an application that has joined the moved pool. Fails if it is still in use.
[[nodiscard]] Status close_moved_pool(const daemon::RackLayout& rack);
// Makes the moved pool the snapshot in `snapshot_directory`, and deletes the remains of a move.
[[nodiscard]] Status migrate_moved_pool(const daemon::RackLayout& rack,
                                        const std::filesystem::path& snapshot_directory);

}  // namespace rackpool::rack
