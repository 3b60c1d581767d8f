#include "tools/rack/kept_pool.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "core/base/errors.h"
#include "core/base/file_descriptor.h"
#include "core/base/snapshot_names.h"
#include "core/pool/attached_nodes.h"
#include "core/pool/pool_holder.h"
#include "core/pool/stored_pool.h"
#include "rackpool/pool.h"
#include "services/support/file_replacement.h"
#include "services/support/files.h"
#include "tools/rack/device_memory.h"
#include "tools/rack/memory_pool.h"
#include "tools/rack/moved_pool_migration.h"
#include "tools/rack/process.h"
#include "tools/rack/rack_files.h"

namespace rackpool::rack {
namespace {

namespace fs = std::filesystem;
using daemon::RackLayout;

fs::path get_snapshot_directory(const RackLayout& rack) {
  return rack.directory / kSnapshotDirectoryPath;
}

// Waits for an executor that is saving a snapshot. The result is empty if there is no directory.
FileDescriptor lock_snapshot_directory(const RackLayout& rack) {
  FileDescriptor directory(
      ::open(get_snapshot_directory(rack).c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory) TEMP_FAILURE_RETRY(::flock(directory.get(), LOCK_EX));
  return directory;
}

// Sets errno on failure, to EEXIST if the snapshot is already retained.
bool create_retention_marker(const RackLayout& rack) {
  return ::mknod((get_snapshot_directory(rack) / kRetentionMarkerName).c_str(), S_IFREG | 0600,
                 0) == 0;
}

}  // namespace

Status enable_pool_snapshots(const RackLayout& rack) {
  std::error_code error;
  const fs::path pool_file = fs::canonical(rack.directory / "pool", error);
  struct stat status = {};
  if (!has_memory_pool_link(rack.directory) || ::stat(pool_file.c_str(), &status) != 0 ||
      is_on_tmpfs(rack.get_nodes_directory())) {
    return {};
  }
  const fs::path directory = get_snapshot_directory(rack);
  RACKPOOL_TRY(daemon::create_private_directory(directory));
  const fs::path link = pool_file.native() + kSnapshotLinkSuffix;
  if (fs::read_symlink(link, error) != directory) {
    ::unlink(link.c_str());
    if (::symlink(directory.c_str(), link.c_str()) != 0)
      return make_system_error(concatenate("cannot create ", link));
  }
  // Root may stop another user's rack.
  if (status.st_uid != ::geteuid() && (::lchown(directory.c_str(), status.st_uid, -1) != 0 ||
                                       ::lchown(link.c_str(), status.st_uid, -1) != 0)) {
    return make_system_error(concatenate("cannot change the owner of ", directory));
  }
  return sync_file(rack.get_nodes_directory());
}

Status save_kept_pool(const RackLayout& rack) {
  const fs::path link = rack.directory / "pool";
  if (!has_memory_pool_link(rack.directory)) return {};
  // After a logout, only an executor or its holder still has the file open, and can save it.
  if (!fs::exists(link)) {
    RACKPOOL_TRY(save_held_pool(get_snapshot_directory(rack)));
    lock_snapshot_directory(rack);
    return {};
  }
  const Status status =
      migrate_pool(link).and_then([&] { return enable_pool_snapshots(rack); }).and_then([&] {
        return save_pool_snapshot(link);
      });
  if (status && is_stopped_rack(rack)) create_retention_marker(rack);
  if (status) return {};
  return make_error(
      status.error().code,
      concatenate("the pool stays only in memory, where a reboot or a logout deletes ",
                  "it: ", status.error().message));
}

Status stop_process_of_deleted_pool(const RackLayout& rack) {
  if (!has_memory_pool_link(rack.directory) || fs::exists(rack.directory / "pool") ||
      !fs::exists(get_snapshot_directory(rack))) {
    return {};
  }
  RACKPOOL_ASSIGN(process, Process::find_lock_holder(rack.get_pool_process()));
  if (!process) return {};
  record_stop_request(rack.get_pool_process());
  RACKPOOL_TRY(process->send_signal(SIGTERM));
  // A kill would lose the pool, so the copy has no timeout.
  while (!process->wait_for_exit(std::chrono::steady_clock::now() + std::chrono::seconds(1))) {
  }
  RACKPOOL_TRY(save_held_pool(get_snapshot_directory(rack)));
  if (fs::exists(get_snapshot_directory(rack) / kSnapshotName)) return {};
  return make_error(ErrorCode::io_error,
                    concatenate("the pool process could not save the pool, whose file was ",
                                "deleted; see ", rack.get_pool_process().get_log_file()));
}

Status end_abandoned_session(const RackLayout& rack) {
  while (has_disk_holder(rack.directory) && !find_process_id(rack.get_pool_process()))
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  return end_interrupted_session(rack.directory / "pool");
}

Status persist_unused_pool(const RackLayout& rack) {
  RACKPOOL_TRY(end_abandoned_session(rack));
  return lock_rack(rack).and_then([&](const FileDescriptor&) { return save_kept_pool(rack); });
}

Status save_pool_of_dead_process(const RackLayout& rack) {
  if (!has_pool_process(rack) || find_process_id(rack.get_pool_process())) return {};
  RACKPOOL_TRY(persist_unused_pool(rack));
  const Result<FileDescriptor> lock = lock_rack(rack);
  RACKPOOL_TRY(lock);
  for (const std::uint32_t id : list_local_devices(rack)) {
    if (find_process_id(rack.get_device(id))) return {};
  }
  return save_device_snapshots(rack);
}

Status join_with_retained_snapshot(const RackLayout& rack,
                                   const std::function<Status()>& join_pool) {
  const fs::path snapshot_path = get_snapshot_directory(rack) / kSnapshotName;
  if (::access(snapshot_path.c_str(), F_OK) != 0) return join_pool();
  const Result<FileDescriptor> lock = lock_rack(rack);
  RACKPOOL_TRY(lock);
  const bool is_new_marker = create_retention_marker(rack);
  // The other errors mean that the marker exists, or that the session cannot delete the snapshot.
  if (!is_new_marker && (errno == ENOSPC || errno == EDQUOT))
    return make_system_error(concatenate("cannot retain ", snapshot_path));
  Status status = join_pool();
  // A session reads the marker only at its start, and a restarted node must delete the snapshot.
  if (is_new_marker) end_snapshot_retention(rack);
  return status;
}

void end_snapshot_retention(const RackLayout& rack) {
  ::unlink((get_snapshot_directory(rack) / kRetentionMarkerName).c_str());
}

Status load_kept_pool(const RackLayout& rack) {
  const fs::path link = rack.directory / "pool";
  std::error_code error;
  RACKPOOL_TRY(close_moved_pool(rack));
  RACKPOOL_TRY(migrate_moved_pool(rack, get_snapshot_directory(rack)));
  if (fs::status(link, error).type() != fs::file_type::not_found) return {};
  RACKPOOL_TRY(save_held_pool(get_snapshot_directory(rack)));
  const FileDescriptor lock = lock_snapshot_directory(rack);
  const fs::path snapshot_path = get_snapshot_directory(rack) / kSnapshotName;
  if (!fs::exists(snapshot_path)) return {};
  return load_memory_pool(rack.directory, snapshot_path);
}

Status remove_kept_pool(const RackLayout& rack) {
  RACKPOOL_TRY(migrate_moved_pool(rack, get_snapshot_directory(rack)));
  const fs::path directory = get_snapshot_directory(rack);
  ::unlink((directory / kPartialSnapshotName).c_str());
  const FileDescriptor lock = lock_snapshot_directory(rack);
  if (!lock) return {};
  for (const char* name : {kPartialSnapshotName, kSnapshotName, kRetentionMarkerName})
    ::unlink((directory / name).c_str());
  // A process that finds this link without the directory refuses the pool.
  ::unlink(((rack.directory / kPoolMountPointName / "pool") += kSnapshotLinkSuffix).c_str());
  // A power failure must not bring the deleted values back.
  if (::rmdir(directory.c_str()) == 0) return sync_file(rack.get_nodes_directory());
  return make_system_error(concatenate("cannot remove ", directory));
}

}  // namespace rackpool::rack
