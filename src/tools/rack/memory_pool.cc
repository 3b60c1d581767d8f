#include "tools/rack/memory_pool.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "core/base/cgroup_limit.h"
#include "core/base/cores.h"
#include "core/base/errors.h"
#include "core/base/file_descriptor.h"
#include "core/base/page_population.h"
#include "core/base/runtime.h"
#include "core/base/snapshot_names.h"
#include "core/base/units.h"
#include "core/pool/attached_nodes.h"
#include "core/pool/stored_pool.h"

namespace rackpool::rack {
namespace {

namespace fs = std::filesystem;

// The link `pool` is made first and removed last, so its target records what to clean up.
constexpr std::string_view kSharedMemoryPrefix = "/dev/shm/rackpool-";

fs::path read_pool_link(const fs::path& rack_directory) {
  std::error_code error;
  return fs::read_symlink(rack_directory / "pool", error);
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

using PoolCreator = std::function<Status(const fs::path&)>;

Status create_pool_behind_link(const fs::path& rack_directory, const PoolCreator& create_file) {
  RACKPOOL_ASSIGN(is_mounted, mount_huge_page_tmpfs(rack_directory / kPoolMountPointName));
  if (is_mounted) return create_file(rack_directory / kPoolMountPointName / "pool");
  const fs::path path = make_shared_memory_path();
  ::unlink((rack_directory / "pool").c_str());
  RACKPOOL_TRY(create_pool_link(rack_directory / "pool", path));
  return create_file(path);
}

Status create_linked_pool(const fs::path& rack_directory, const PoolCreator& create_file) {
  RACKPOOL_TRY(create_pool_link(rack_directory / "pool", fs::path(kPoolMountPointName) / "pool"));
  Status status = create_pool_behind_link(rack_directory, create_file);
  if (!status) std::ignore = remove_memory_pool(rack_directory);
  return status;
}

}  // namespace

fs::path make_shared_memory_path() {
  return concatenate(kSharedMemoryPrefix, std::hex, get_system_runtime().get_random());
}

Status check_free_memory(const fs::path& path, std::uint64_t size) {
  RACKPOOL_TRY(check_capacity(size, read_available_memory_bytes(), "this machine's memory"));
  return check_capacity(size, fs::space(path.parent_path()).available, path.parent_path().native());
}

Status create_memory_pool(const fs::path& rack_directory, const PoolOptions& options) {
  std::error_code error;
  if (fs::create_directories(rack_directory, error)) ::chmod(rack_directory.c_str(), 0700);
  return create_linked_pool(
      rack_directory, [&](const fs::path& path) { return create_checked_pool(path, options); });
}

Status load_memory_pool(const fs::path& rack_directory, const fs::path& snapshot_path) {
  RACKPOOL_TRY(migrate_pool(snapshot_path));
  RACKPOOL_TRY(remove_memory_pool(rack_directory));
  return create_linked_pool(rack_directory, [&](const fs::path& path) -> Status {
    RACKPOOL_TRY(check_free_memory(path, fs::file_size(snapshot_path)));
    RACKPOOL_TRY(load_pool_snapshot(snapshot_path, path));
    return populate_pool(path);
  });
}

Status create_populated_pool(const fs::path& path, const PoolOptions& options) {
  return is_on_tmpfs(path.parent_path() / ".") ? create_checked_pool(path, options)
                                               : create_pool(path, options);
}

bool is_on_tmpfs(const fs::path& path) {
  struct statfs file_system = {};
  return ::statfs(path.c_str(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
}

bool is_shared_memory_pool(const fs::path& path) {
  return path.native().starts_with(kSharedMemoryPrefix) && path.parent_path() == "/dev/shm";
}

bool has_memory_pool_link(const fs::path& rack_directory) {
  const fs::path target = read_pool_link(rack_directory);
  return target == fs::path(kPoolMountPointName) / "pool" || is_shared_memory_pool(target);
}

Status remove_memory_pool(const fs::path& rack_directory) {
  if (!has_memory_pool_link(rack_directory)) return {};
  const fs::path link = rack_directory / "pool";
  const AttachedNodes nodes(link);
  if (const fs::path target = read_pool_link(rack_directory); target.is_relative()) {
    const fs::path mount_point = rack_directory / kPoolMountPointName;
    ::umount2(mount_point.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW);
    if (::rmdir(mount_point.c_str()) != 0 && errno != ENOENT && errno != ENOTEMPTY) {
      return make_system_error(concatenate("cannot remove ", mount_point.native()));
    }
  } else {
    ::unlink((target.native() + kSnapshotLinkSuffix).c_str());
    if (::unlink(target.c_str()) != 0 && errno != ENOENT)
      return make_system_error(concatenate("cannot remove ", target.native()));
  }
  RACKPOOL_TRY(nodes.fence_all_nodes());
  if (::unlink(link.c_str()) == 0) return {};
  return make_system_error(concatenate("cannot remove ", link.native()));
}

}  // namespace rackpool::rack
