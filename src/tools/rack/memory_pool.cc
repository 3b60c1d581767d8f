#include "tools/rack/memory_pool.h"

#include <fcntl.h>
#include <grp.h>
#include <linux/magic.h>
#include <pwd.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <thread>

#include "core/base/cores.h"
#include "core/base/errors.h"
#include "core/base/file_descriptor.h"
#include "core/base/page_population.h"
#include "core/base/parallel.h"
#include "core/base/runtime.h"
#include "core/base/units.h"
#include "core/pool/attached_nodes.h"
#include "core/pool/stored_pool.h"
#include "services/support/cgroup_limit.h"
#include "services/support/file_replacement.h"

namespace rackpool::rack {
namespace {

namespace fs = std::filesystem;

// The link `pool` is made first and removed last, so its target records what to clean up.
constexpr const char* kMountPointName = "pool-memory";
constexpr std::string_view kSharedMemoryPrefix = "/dev/shm/rackpool-";
constexpr const char* kDiskFileName = "nodes/pool.kept";
// During a move, a link to the file in /dev/shm, so that a crash cannot leak that file.
constexpr const char* kMoveRecordName = "nodes/pool.moving";

fs::path read_pool_link(const fs::path& rack_directory) {
  std::error_code error;
  return fs::read_symlink(rack_directory / "pool", error);
}

bool is_shared_memory_path(const fs::path& path) {
  return path.native().starts_with(kSharedMemoryPrefix) && path.parent_path() == "/dev/shm";
}

fs::path make_shared_memory_path() {
  return concatenate(kSharedMemoryPrefix, std::hex, get_system_runtime().get_random());
}

std::uint64_t get_available_memory_bytes() {
  std::ifstream memory_info("/proc/meminfo");
  std::string field;
  while (memory_info >> field && field != "MemAvailable:") {
  }
  std::uint64_t kibibyte_count = 0;
  memory_info >> kibibyte_count;
  return std::min(kibibyte_count << 10, read_cgroup_memory_limit());
}

Status check_capacity(std::uint64_t required_bytes, std::uint64_t available_bytes,
                      std::string_view resource) {
  if (required_bytes <= available_bytes) return {};
  return make_error(ErrorCode::full,
                    concatenate("the pool needs ", format_size(required_bytes), ", but ", resource,
                                " has only ", format_size(available_bytes), " available"));
}

Status create_pool_link(const fs::path& link, const fs::path& target) {
  if (::symlink(target.c_str(), link.c_str()) == 0) return {};
  if (errno == EEXIST) {
    return make_error(ErrorCode::conflict, concatenate(link.native(), " already exists"));
  }
  return make_system_error(concatenate("cannot create ", link.native()));
}

// Returns false if this process is not permitted to mount file systems.
Result<bool> mount_huge_page_tmpfs(const fs::path& mount_point) {
  if (::mkdir(mount_point.c_str(), 0700) != 0) {
    return make_system_error(concatenate("cannot create ", mount_point.native()));
  }
  if (::mount("rackpool", mount_point.c_str(), "tmpfs", MS_NOSUID | MS_NODEV | MS_NOEXEC,
              "huge=always,size=100%,mode=0700") == 0) {
    return true;
  }
  ::rmdir(mount_point.c_str());
  return false;
}

// The first touch of a huge page can take milliseconds, under a kernel lock that other nodes' read
// sections wait for, or in an event loop of the pool process. See
// journal/decisions/slow-networks.md.
Status populate_pool(const fs::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!file) return make_system_error(concatenate("cannot open ", path.native()));
  constexpr std::size_t kPartBytes = std::size_t{64} << 20;
  const std::size_t size = ::lseek(file.get(), 0, SEEK_END);
  void* const mapping = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (mapping == MAP_FAILED) return make_system_error("cannot map the pool");
  std::atomic<std::size_t> next_offset{0};
  std::atomic<int> error_number{0};
  std::vector<std::jthread> threads(get_core_count());
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (std::size_t offset = 0;
           error_number == 0 && (offset = next_offset.fetch_add(kPartBytes)) < size;) {
        const MutableBytes part(static_cast<std::byte*>(mapping) + offset,
                                std::min(kPartBytes, size - offset));
        if (!populate_pages(part, MADV_POPULATE_WRITE)) error_number = errno;
      }
    });
  }
  threads.clear();
  ::munmap(mapping, size);
  if (error_number == 0) return {};
  errno = error_number == EFAULT ? ENOSPC : error_number.load();
  return make_system_error(concatenate("cannot allocate the pool's ", format_size(size)));
}

Status check_free_memory(const fs::path& path, std::uint64_t size) {
  RACKPOOL_TRY(check_capacity(size, get_available_memory_bytes(), "this machine's memory"));
  return check_capacity(size, fs::space(path.parent_path()).available, path.parent_path().native());
}

Status create_checked_pool(const fs::path& path, const PoolOptions& options) {
  RACKPOOL_TRY(check_free_memory(path, options.pool_bytes));
  // The file also holds the control region.
  RACKPOOL_ASSIGN(file_bytes, compute_pool_file_bytes(options));
  RACKPOOL_TRY(check_free_memory(path, file_bytes));
  RACKPOOL_TRY(create_pool(path, options));
  Status status = populate_pool(path);
  if (!status) ::unlink(path.c_str());
  return status;
}

Status create_pool_behind_link(const fs::path& rack_directory, const PoolOptions& options) {
  RACKPOOL_ASSIGN(is_mounted, mount_huge_page_tmpfs(rack_directory / kMountPointName));
  if (is_mounted) return create_checked_pool(rack_directory / kMountPointName / "pool", options);
  const fs::path path = make_shared_memory_path();
  ::unlink((rack_directory / "pool").c_str());
  RACKPOOL_TRY(create_pool_link(rack_directory / "pool", path));
  return create_checked_pool(path, options);
}

Status remove_disk_file(const fs::path& rack_directory) {
  const fs::path path = rack_directory / kDiskFileName;
  // An application that joins the stopped rack leaves a durable witness.
  ::unlink((path.native() + ".progress").c_str());
  if (::unlink(path.c_str()) == 0 || errno == ENOENT) return {};
  return make_system_error(concatenate("cannot remove ", path.native()));
}

// Deletes the files of a move, apart from the one that the link `pool` names.
void remove_unpublished_copies(const fs::path& rack_directory) {
  const fs::path target = read_pool_link(rack_directory);
  std::error_code error;
  const fs::path recorded_path = fs::read_symlink(rack_directory / kMoveRecordName, error);
  if (is_shared_memory_path(recorded_path) && !target.empty() && recorded_path != target)
    ::unlink(recorded_path.c_str());
  ::unlink((rack_directory / kMoveRecordName).c_str());
  if (is_shared_memory_path(target)) std::ignore = remove_disk_file(rack_directory);
}

// Only root can act as another user. Root's own pool is exempt from RemoveIPC.
bool can_move_pool(const fs::path& rack_directory) {
  struct stat status = {};
  return ::stat((rack_directory / "pool").c_str(), &status) == 0 && status.st_uid != 0 &&
         (status.st_uid == ::geteuid() || ::geteuid() == 0);
}

// Returns false and changes nothing if `user_id` has no account or setgroups is not permitted.
bool set_supplementary_groups(uid_t user_id) {
  std::vector<char> buffer(16384);
  passwd account = {};
  passwd* result = nullptr;
  return ::getpwuid_r(user_id, &account, buffer.data(), buffer.size(), &result) == 0 &&
         result != nullptr && ::initgroups(account.pw_name, account.pw_gid) == 0;
}

// `target` is the next target of the link `pool`. Either that or the current one is `memory_path`.
Status move_pool(const fs::path& rack_directory, const fs::path& target,
                 const fs::path& memory_path) {
  const fs::path link = rack_directory / "pool";
  RACKPOOL_TRY(create_pool_link(rack_directory / kMoveRecordName, memory_path));
  Status status = move_unused_pool(link, rack_directory / target, [&]() -> Status {
    const fs::path temporary_link = rack_directory / "nodes/link.partial-0";
    ::unlink(temporary_link.c_str());
    RACKPOOL_TRY(create_pool_link(temporary_link, target));
    RACKPOOL_TRY(sync_file(temporary_link.parent_path()));
    if (::rename(temporary_link.c_str(), link.c_str()) == 0) return {};
    return make_system_error(concatenate("cannot replace ", link.native()));
  });
  if (status) status = sync_file(rack_directory);
  remove_unpublished_copies(rack_directory);
  return status;
}

}  // namespace

Status create_memory_pool(const fs::path& rack_directory, const PoolOptions& options) {
  std::error_code error;
  if (fs::create_directories(rack_directory, error)) ::chmod(rack_directory.c_str(), 0700);
  RACKPOOL_TRY(create_pool_link(rack_directory / "pool", fs::path(kMountPointName) / "pool"));
  Status status = create_pool_behind_link(rack_directory, options);
  if (!status) std::ignore = remove_memory_pool(rack_directory);
  return status;
}

Status create_populated_pool(const fs::path& path, const PoolOptions& options) {
  struct statfs file_system = {};
  const bool is_in_memory = ::statfs((path.parent_path() / ".").c_str(), &file_system) == 0 &&
                            file_system.f_type == TMPFS_MAGIC;
  return is_in_memory ? create_checked_pool(path, options) : create_pool(path, options);
}

bool has_memory_pool_link(const fs::path& rack_directory) {
  const fs::path target = read_pool_link(rack_directory);
  return target == fs::path(kMountPointName) / "pool" || target == kDiskFileName ||
         is_shared_memory_path(target);
}

bool is_pool_moved_to_disk(const fs::path& rack_directory) {
  return read_pool_link(rack_directory) == kDiskFileName;
}

Status run_as_file_owner(const fs::path& path, const std::function<Status()>& function) {
  if (::geteuid() != 0) return function();
  struct stat file_status = {};
  if (::stat(path.c_str(), &file_status) != 0)
    return make_system_error(concatenate("cannot read the owner of ", path.native()));
  if (file_status.st_uid == 0) return function();
  const gid_t group_id = ::getegid();
  std::vector<gid_t> group_ids(std::max(::getgroups(0, nullptr), 0));
  const bool has_changed_groups =
      ::getgroups(static_cast<int>(group_ids.size()), group_ids.data()) >= 0 &&
      set_supplementary_groups(file_status.st_uid);
  const bool is_owner = ::setegid(file_status.st_gid) == 0 && ::seteuid(file_status.st_uid) == 0;
  Status status = is_owner ? catch_exceptions(function)
                           : make_system_error("cannot switch to the user id of the pool's owner");
  if (::seteuid(0) != 0 || ::setegid(group_id) != 0 ||
      (has_changed_groups && ::setgroups(group_ids.size(), group_ids.data()) != 0)) {
    return make_system_error("cannot restore the effective user and group ids");
  }
  return status;
}

Status move_pool_to_disk(const fs::path& rack_directory) {
  remove_unpublished_copies(rack_directory);
  const fs::path path = read_pool_link(rack_directory);
  if (!is_shared_memory_path(path) || !can_move_pool(rack_directory)) return {};
  return run_as_file_owner(rack_directory / "pool",
                           [&] { return move_pool(rack_directory, kDiskFileName, path); });
}

Status move_pool_to_memory(const fs::path& rack_directory) {
  remove_unpublished_copies(rack_directory);
  if (!is_pool_moved_to_disk(rack_directory) || !can_move_pool(rack_directory)) return {};
  const fs::path path = make_shared_memory_path();
  RACKPOOL_TRY(check_free_memory(path, fs::file_size(rack_directory / kDiskFileName)));
  RACKPOOL_TRY(run_as_file_owner(rack_directory / "pool",
                                 [&] { return move_pool(rack_directory, path, path); }));
  return populate_pool(path);
}

Status remove_memory_pool(const fs::path& rack_directory) {
  if (!has_memory_pool_link(rack_directory)) return {};
  const fs::path link = rack_directory / "pool";
  const AttachedNodes nodes(link);
  remove_unpublished_copies(rack_directory);
  if (const fs::path target = read_pool_link(rack_directory); target == kDiskFileName) {
    RACKPOOL_TRY(remove_disk_file(rack_directory));
  } else if (target.is_relative()) {
    const fs::path mount_point = rack_directory / kMountPointName;
    ::umount2(mount_point.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW);
    if (::rmdir(mount_point.c_str()) != 0 && errno != ENOENT && errno != ENOTEMPTY) {
      return make_system_error(concatenate("cannot remove ", mount_point.native()));
    }
  } else if (::unlink(target.c_str()) != 0 && errno != ENOENT) {
    return make_system_error(concatenate("cannot remove ", target.native()));
  }
  RACKPOOL_TRY(nodes.fence_all_nodes());
  if (::unlink(link.c_str()) == 0) return {};
  return make_system_error(concatenate("cannot remove ", link.native()));
}

}  // namespace rackpool::rack
