#include "core/pool/pool_stop.h"

#include "core/base/backoff.h"
#include "core/base/errors.h"
#include "core/base/snapshot_names.h"
#include "core/fabric/pool_file/pool_snapshot.h"
#include "core/fabric/transport/file/executor_presence.h"
#include "core/fabric/transport/file/file_pool.h"
#include "core/pool/pool_holder.h"

namespace rackpool {
namespace {

// Returns false if the pool has another user, who then completes the stop.
bool wait_for_saver(const PoolFile& file) {
  wait_for_unused_executor(file);
  Backoff backoff(get_system_runtime(), std::chrono::microseconds(500),
                  std::chrono::milliseconds(10));
  for (; !is_pool_in_use(file); backoff.sleep()) {
    if (!file.has_saver()) return !file.has_writer();
  }
  return false;
}

// A session in this process would make the executor of a joining node fail.
Status run_next_executor(const std::filesystem::path& path) {
  RACKPOOL_ASSIGN(pool, PoolFile::open(path).and_then(FilePool::open));
  RACKPOOL_TRY(pool->begin_requests());
  pool->wait_for_executor_exit();
  return {};
}

Status stop_unused_pool(const PoolFile& file) {
  for (bool has_launched = false; wait_for_saver(file);) {
    RACKPOOL_ASSIGN(superblock, read_superblock(file));
    if (!superblock.is_in_use()) {
      // A stale file must not replace the snapshot.
      RACKPOOL_TRY(file.verify_state());
      return save_snapshot_of_file(file.get_path());
    }
    // Another node may have begun that session since the wait.
    RACKPOOL_ASSIGN(is_abandoned, is_session_abandoned(file));
    if (!is_abandoned) continue;
    RACKPOOL_TRY(file.check_write_errors());
    if (std::exchange(has_launched, true))
      return make_error(ErrorCode::io_error, "its executor could not stop it");
    RACKPOOL_TRY(run_next_executor(file.get_path()));
  }
  return {};
}

}  // namespace

Status complete_pool_stop(const std::filesystem::path& path) {
  const Result<PoolFile> file = PoolFile::open_unverified(path);
  if (file && file->get_geometry().is_native != 0) return {};
  Status status = file.and_then(stop_unused_pool);
  // A logout or `rackpool down` has removed the file.
  if (has_error(status, ErrorCode::not_found))
    status = save_held_pool(path.parent_path() / kSnapshotDirectoryPath);
  if (status) return {};
  return make_error(status.error().code,
                    concatenate("pool file ", path, " will not survive a reboot until 'rackpool ",
                                "down --keep-pool' succeeds: ", status.error().message));
}

}  // namespace rackpool
