#include "tools/rack/device_memory.h"

#include <sys/mount.h>
#include <sys/stat.h>

#include <csignal>
#include <iostream>

#include "core/base/errors.h"
#include "core/base/units.h"
#include "services/daemon/settings.h"
#include "services/device/device_snapshot.h"
#include "services/device/lock_extensions.h"
#include "services/device/map_file.h"
#include "services/support/files.h"
#include "tools/rack/device_identity.h"
#include "tools/rack/memory_pool.h"
#include "tools/rack/process.h"
#include "tools/rack/rack_files.h"

namespace rackpool::rack {
namespace {

namespace fs = std::filesystem;
using daemon::RackLayout;

// The link `device-memory` is made first and removed last, so its target records what to clean up.
constexpr const char* kMountPointName = "device-memory.tmpfs";
// In a directory in /dev/shm: a link to the rack directory that uses it.
constexpr const char* kRackLinkName = "rack";

fs::path read_memory_link(const RackLayout& rack) {
  std::error_code error;
  return fs::read_symlink(rack.get_device_memory_link(), error);
}

bool has_memory_link(const RackLayout& rack) {
  const fs::path target = read_memory_link(rack);
  return target == kMountPointName || is_shared_memory_pool(target);
}

Status create_memory_link(const RackLayout& rack, const fs::path& target) {
  if (has_memory_link(rack)) return update_link(rack, rack.get_device_memory_link(), target);
  if (::symlink(target.c_str(), rack.get_device_memory_link().c_str()) == 0) return {};
  return make_system_error(concatenate("cannot create ", rack.get_device_memory_link()));
}

// A copy of a rack directory has the original's link. A rack directory that was moved keeps its
// memory, since none remains at the recorded path.
bool is_memory_of_another_rack(const RackLayout& rack) {
  const RackLayout owner{rack.get_device_memory_link() / kRackLinkName};
  std::error_code error;
  return fs::equivalent(owner.get_device_memory_link(), rack.get_device_memory_link(), error) &&
         !fs::equivalent(owner.directory, rack.directory, error);
}

Status record_memory_owner(const RackLayout& rack) {
  if (read_memory_link(rack).is_relative()) return {};
  const fs::path link = rack.get_device_memory_link() / kRackLinkName;
  ::unlink(link.c_str());
  if (::symlink(fs::absolute(rack.directory).c_str(), link.c_str()) == 0) return {};
  return make_system_error(concatenate("cannot create ", link));
}

// Any user can take a name in /dev/shm after a reboot has deleted it.
bool is_memory_present(const RackLayout& rack) {
  struct stat status = {};
  struct stat parent = {};
  const fs::path target = read_memory_link(rack);
  return has_memory_link(rack) && ::lstat((rack.directory / target).c_str(), &status) == 0 &&
         ::stat(rack.directory.c_str(), &parent) == 0 && S_ISDIR(status.st_mode) &&
         (target.is_relative()
              ? status.st_dev != parent.st_dev
              : status.st_uid == parent.st_uid && !is_memory_of_another_rack(rack));
}

// A replica uses only some stripes of its file, so huge pages would waste memory.
Status create_memory_directory(const RackLayout& rack) {
  RACKPOOL_TRY(create_memory_link(rack, kMountPointName));
  const fs::path mount_point = rack.directory / kMountPointName;
  RACKPOOL_TRY(daemon::create_private_directory(mount_point));
  if (::mount("rackpool", mount_point.c_str(), "tmpfs", MS_NOSUID | MS_NODEV | MS_NOEXEC,
              "size=100%,mode=0700") == 0) {
    return {};
  }
  ::rmdir(mount_point.c_str());
  const fs::path directory = make_shared_memory_path();
  RACKPOOL_TRY(create_memory_link(rack, directory));
  if (::mkdir(directory.c_str(), 0700) == 0) return {};
  return make_system_error(concatenate("cannot create ", directory));
}

}  // namespace

// A start of 0.3.0 could delete the link, and then create a pool of one device beside the
// snapshots.
bool has_device_memory(const RackLayout& rack) {
  if (has_memory_link(rack)) return true;
  if (::access((rack.directory / "pool").c_str(), F_OK) == 0) return false;
  for (std::uint32_t id = 0; id < daemon::kMaxDeviceCount; ++id) {
    if (::access(rack.get_device_snapshot(id).c_str(), F_OK) == 0) return true;
  }
  return false;
}

std::optional<device::SavedPool> find_device_pool(const RackLayout& rack) {
  std::optional<device::SavedPool> largest_pool;
  if (!has_device_memory(rack)) return largest_pool;
  for (std::uint32_t id = 0; id < daemon::kMaxDeviceCount; ++id) {
    for (const fs::path& directory : {rack.get_device_memory(id), rack.get_device_snapshot(id)}) {
      const std::optional<device::SavedPool> pool = device::load_saved_pool(directory);
      if (pool && (!largest_pool || pool->device_count > largest_pool->device_count))
        largest_pool = pool;
    }
  }
  return largest_pool;
}

Status provide_device_memory(const RackLayout& rack, std::uint64_t required_bytes) {
  if (is_memory_present(rack)) return record_memory_owner(rack);
  RACKPOOL_TRY(create_memory_directory(rack));
  RACKPOOL_TRY(record_memory_owner(rack));
  return check_free_memory(rack.get_device_memory(0), required_bytes);
}

std::uint64_t count_device_memory_bytes(const RackLayout& rack) {
  std::uint64_t total_bytes = 0;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(rack.get_device_memory_link(), error), end;
       entry != end; entry.increment(error)) {
    if (struct stat status = {}; ::lstat(entry->path().c_str(), &status) == 0)
      total_bytes += status.st_blocks * S_BLKSIZE;
  }
  return total_bytes;
}

Status save_device_snapshots(const RackLayout& rack) {
  if (!is_memory_present(rack) || is_on_tmpfs(rack.get_nodes_directory())) return {};
  for (std::uint32_t id = 0; id < daemon::kMaxDeviceCount; ++id) {
    const Status status =
        device::save_snapshot(rack.get_device_memory(id), rack.get_device_snapshot(id));
    if (!status) {
      return make_error(status.error().code,
                        concatenate("the pool stays only in memory, where a reboot or a logout ",
                                    "deletes it: ", status.error().message));
    }
  }
  return {};
}

Status stop_devices_with_deleted_memory(const RackLayout& rack,
                                        std::span<const std::uint32_t> device_ids) {
  std::vector<std::pair<std::uint32_t, Process>> devices;
  std::uint64_t required_bytes = 0;
  for (const std::uint32_t id : device_ids) {
    if (device::ReplicaFiles(rack.get_device_memory(id)).load_map()) continue;
    const std::optional<pid_t> pid = find_process_id(rack.get_device(id));
    RACKPOOL_ASSIGN(process, Process::find_lock_holder(rack.get_device(id)));
    if (!pid || !process) continue;
    RACKPOOL_ASSIGN(replicas, device::open_process_replicas(concatenate("/proc/", *pid)));
    for (const device::OpenReplica& replica : replicas) {
      if (struct stat status = {}; ::fstat(replica.file.get(), &status) == 0)
        required_bytes += status.st_blocks * S_BLKSIZE;
    }
    if (!replicas.empty()) devices.emplace_back(id, std::move(*process));
  }
  if (devices.empty()) return {};
  if (const std::uint64_t available_bytes = fs::space(rack.get_nodes_directory()).available;
      available_bytes < required_bytes) {
    return make_error(
        ErrorCode::io_error,
        concatenate("the pool stays only in its running devices, whose files were deleted: its ",
                    "snapshot needs ", format_size(required_bytes), ", but ", rack.directory,
                    " has only ", format_size(available_bytes), " available"));
  }
  for (const auto& [id, process] : devices) {
    record_stop_request(rack.get_device(id));
    RACKPOOL_TRY(process.send_signal(SIGTERM));
    // It may be paused, or may have exited already.
    std::ignore = process.send_signal(SIGCONT);
  }
  Status status;
  for (const auto& [id, process] : devices) {
    // A kill would lose the pool, so the copy has no timeout.
    while (!process.wait_for_exit(std::chrono::steady_clock::now() + std::chrono::seconds(1))) {
    }
    if (device::has_unused_snapshot(rack.get_device_snapshot(id)).value_or(false)) continue;
    status =
        make_error(ErrorCode::io_error,
                   concatenate("device ", id, ", whose files were deleted, could not save its ",
                               "memory; see ", rack.get_device(id).get_log_file()));
  }
  return status;
}

Status erase_device_memory(const RackLayout& rack, std::uint32_t device_id) {
  RACKPOOL_TRY(device::remove_replica_directory(rack.get_device_snapshot(device_id)));
  if (!is_memory_present(rack)) return {};
  device::ReplicaFiles(rack.get_device_memory(device_id)).remove_replicas_except({});
  return device::remove_replica_directory(rack.get_device_memory(device_id));
}

namespace {

// Returns the maps that must outlive the devices' memory, after it has written them to disk.
Result<SavedDeviceMaps> persist_retired_maps(const RackLayout& rack) {
  SavedDeviceMaps maps = load_saved_device_maps(rack);
  if (!are_original_devices_retired(maps)) return SavedDeviceMaps{};
  for (const auto& [id, map] : maps) {
    RACKPOOL_TRY(device::MapFile(rack.get_device_map_file(id)).save_map(map));
    std::cerr << "rackpool: kept the shard map of drained device " << id
              << ", so that it cannot create a second pool; 'rackpool down' again deletes it\n";
  }
  return maps;
}

Status remove_memory_directory(const RackLayout& rack) {
  RACKPOOL_ASSIGN(retired_maps, persist_retired_maps(rack));
  for (std::uint32_t id = 0; id < daemon::kMaxDeviceCount; ++id) {
    RACKPOOL_TRY(erase_device_memory(rack, id));
    if (!retired_maps.contains(id)) ::unlink(rack.get_device_map_file(id).c_str());
  }
  if (!has_memory_link(rack)) return {};
  if (is_memory_present(rack)) {
    device::remove_local_access_files(rack.directory);
    ::unlink((rack.get_device_memory_link() / kRackLinkName).c_str());
  }
  const fs::path directory = rack.directory / read_memory_link(rack);
  ::umount2(directory.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW);
  ::rmdir(directory.c_str());
  if (::unlink(rack.get_device_memory_link().c_str()) == 0) return {};
  return make_system_error(concatenate("cannot remove ", rack.get_device_memory_link()));
}

}  // namespace

void wait_for_device_locks(const RackLayout& rack) {
  std::optional<ShardMap> map;
  std::vector<fs::path> directories;
  for (std::uint32_t id = 0; id < daemon::kMaxDeviceCount; ++id) {
    directories.push_back(rack.get_device_memory(id));
    if (!map) map = device::MapFile(rack.get_device_map_file(id)).get_map();
  }
  if (map) device::wait_for_lock_extensions(*map, directories);
}

Status remove_device_memory(const RackLayout& rack) {
  if (has_device_memory(rack)) {
    RACKPOOL_TRY(remove_memory_directory(rack));
  } else {
    for (std::uint32_t id = 0; id < daemon::kMaxDeviceCount; ++id)
      ::unlink(rack.get_device_map_file(id).c_str());
  }
  for (std::uint32_t id = 0; id < daemon::kMaxDeviceCount; ++id)
    ::unlink(rack.get_device_conflict_file(id).c_str());
  ::unlink(rack.get_conversion_file().c_str());
  return {};
}

}  // namespace rackpool::rack
