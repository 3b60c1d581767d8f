// The snapshot that keeps a rack's pool in memory across a reboot or a logout. The pool's executor
// saves it when it stops; see core/fabric/pool_file/pool_snapshot.h. A function needs the rack's
// lock unless it takes that lock.
#pragma once

#include <functional>

#include "rackpool/result.h"
#include "services/daemon/layout.h"

namespace rackpool::rack {

// Gives the rack's pool a snapshot directory, if that pool is in memory and the rack directory is
// not.
[[nodiscard]] Status enable_pool_snapshots(const daemon::RackLayout& rack);
// Saves the snapshot of such a pool, unless it exists or the pool is in use.
[[nodiscard]] Status save_kept_pool(const daemon::RackLayout& rack);
// Lets a pool process whose file a logout has deleted save the snapshot and exit.
[[nodiscard]] Status stop_process_of_deleted_pool(const daemon::RackLayout& rack);
// As `end_interrupted_session`, once the holder of a killed pool process has recorded any write
// error. It needs no lock.
[[nodiscard]] Status end_abandoned_session(const daemon::RackLayout& rack);
// Takes the rack's lock. Waits until the executor of an unused pool has written it to a disk, and
// fails if that write fails again when repeated. Does nothing to a pool that is in use.
[[nodiscard]] Status persist_unused_pool(const daemon::RackLayout& rack);
// Takes the rack's lock. Saves the pool or the devices of a rack whose pool processes have ended,
// as their clean stop would have.
[[nodiscard]] Status save_pool_of_dead_process(const daemon::RackLayout& rack);
// Takes the rack's lock if a snapshot exists. A session that `join_pool` begins keeps that
// snapshot, also if the rack's nodes have left without `down --keep-pool`.
[[nodiscard]] Status join_with_retained_snapshot(const daemon::RackLayout& rack,
                                                 const std::function<Status()>& join_pool);
// A stopped rack's snapshot is retained, so an application's session does not delete it. If that
// session's own save fails, a start after a reboot refuses the older one until it is restored.
void end_snapshot_retention(const daemon::RackLayout& rack);
// Recreates the pool from its snapshot, if it has one and is gone.
[[nodiscard]] Status load_kept_pool(const daemon::RackLayout& rack);
// Deletes the snapshot directory, so that no executor saves another snapshot.
[[nodiscard]] Status remove_kept_pool(const daemon::RackLayout& rack);

}  // namespace rackpool::rack
