#include "services/mount/dax/pool_loss_monitor.h"

#include <fcntl.h>
#include <linux/kernel-page-flags.h>
#include <linux/magic.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <csignal>
#include <fstream>
#include <set>

#include "core/base/errors.h"
#include "core/base/waiting.h"
#include "core/fabric/transport/native/device_alias.h"
#include "services/mount/layers/device_mapper.h"
#include "services/mount/layers/mount_layout.h"

namespace rackpool::mount {
namespace {

namespace fs = std::filesystem;

constexpr auto kPollInterval = std::chrono::milliseconds(100);

// `directory` may vanish at any time.
bool has_entry(const fs::path& directory, const std::function<bool(const fs::path&)>& matches) {
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); entry != end(entry);
       entry.increment(error)) {
    if (matches(*entry)) return true;
  }
  return false;
}

bool is_revoked_file(const fs::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  char byte = 0;
  return file ? ::read(file.get(), &byte, 1) < 0 : errno == EIO;
}

// `mapping` is an entry of /proc/PID/map_files, and is named after its address range. Returns
// whether its first resident page of the file lies outside the machine's RAM.
bool maps_device_memory(const fs::path& mapping) {
  constexpr std::uint64_t kPageBytes = 4096;
  // An entry of `pagemap`: present and not anonymous, and its page frame number.
  constexpr std::uint64_t kFilePageBits = std::uint64_t{1} << 63 | std::uint64_t{1} << 61;
  constexpr std::uint64_t kFrameMask = (std::uint64_t{1} << 55) - 1;
  const auto read_words = [](const FileDescriptor& file, std::uint64_t index,
                             std::span<std::uint64_t> words) {
    return std::cmp_equal(::pread(file.get(), words.data(), words.size_bytes(),
                                  static_cast<off_t>(index * sizeof(std::uint64_t))),
                          words.size_bytes());
  };
  std::uint64_t start = 0;
  std::uint64_t end = 0;
  (std::istringstream(mapping.filename()) >> std::hex >> start).ignore() >> end;
  const fs::path process_directory = mapping.parent_path().parent_path();
  const FileDescriptor page_map(
      ::open((process_directory / "pagemap").c_str(), O_RDONLY | O_CLOEXEC));
  std::vector<std::uint64_t> entries;
  for (std::uint64_t page = start / kPageBytes; page < end / kPageBytes; page += entries.size()) {
    entries.resize(std::min<std::uint64_t>(end / kPageBytes - page, 8192));
    if (!read_words(page_map, page, entries)) return false;
    const auto entry = std::ranges::find_if(
        entries, [](std::uint64_t word) { return (word & kFilePageBits) == kFilePageBits; });
    if (entry == entries.end()) continue;
    const FileDescriptor page_flags(::open("/proc/kpageflags", O_RDONLY | O_CLOEXEC));
    std::uint64_t flags = 0;
    std::uint64_t current_entry = 0;
    // That file ends with the RAM. A page of RAM has flags while it is mapped, so the entry is read
    // again after them.
    std::ignore = read_words(page_flags, *entry & kFrameMask, {&flags, 1});
    return page_flags && (flags & ~(std::uint64_t{1} << KPF_NOPAGE)) == 0 &&
           read_words(page_map, page + (entry - entries.begin()), {&current_entry, 1}) &&
           current_entry == *entry;
  }
  return false;
}

// After a copy-up, overlayfs shows the upper file, while the process still maps the lower one.
// Nothing names that file's device, so every such mapping of device memory counts as revoked.
// Finding those takes a read of every mapping's pages, and so only happens if `includes_copies`.
bool is_revoked_mapping(const fs::path& mapping, bool includes_copies) {
  struct statx status{};
  if (::statx(AT_FDCWD, mapping.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE, &status) != 0 ||
      !S_ISREG(status.stx_mode)) {
    return false;
  }
  // overlayfs hides a file's device, but not its attributes.
  if ((status.stx_attributes & STATX_ATTR_DAX) != 0) return is_revoked_file(mapping);
  // The pages come first, because statfs can block on a network or FUSE file system.
  struct statfs file_system{};
  return includes_copies && maps_device_memory(mapping) &&
         ::statfs(mapping.c_str(), &file_system) == 0 &&
         file_system.f_type == OVERLAYFS_SUPER_MAGIC;
}

// A main thread that has exited lists no mappings, so this uses the first thread that lists any.
bool maps_revoked_file(const fs::path& process_directory, bool includes_copies) {
  bool has_revoked_file = false;
  has_entry(process_directory / "task", [&](const fs::path& thread_directory) {
    const fs::path mappings = "/proc" / thread_directory.filename() / "map_files";
    has_revoked_file = has_entry(mappings, [&](const fs::path& mapping) {
      return is_revoked_mapping(mapping, includes_copies);
    });
    return has_revoked_file || has_entry(mappings, [](const fs::path&) { return true; });
  });
  return has_revoked_file;
}

// Only the end of a process removes its page table entries. One may fork during a pass, so the
// passes repeat until one finds no further process.
std::size_t kill_mapping_processes(bool includes_copies) {
  std::set<fs::path> killed_processes;
  const auto kill_if_mapping = [&](const fs::path& directory) {
    const FileDescriptor process(::open(directory.c_str(), O_DIRECTORY | O_CLOEXEC));
    if (maps_revoked_file(directory, includes_copies)) {
      ::syscall(SYS_pidfd_send_signal, process.get(), SIGKILL, nullptr, 0);
      killed_processes.insert(directory);
    }
    return false;
  };
  std::size_t previous_count = 0;
  do {
    previous_count = killed_processes.size();
    has_entry("/proc", kill_if_mapping);
  } while (killed_processes.size() != previous_count);
  return previous_count;
}

}  // namespace

PoolLossMonitor::PoolLossMonitor(Options options)
    : options_(std::move(options)), thread_([this](const std::stop_token& stop_token) {
        while (!stop_token.stop_requested()) {
          check_device();
          sleep_unless_stopped(kPollInterval, stop_token);
        }
      }) {
  check_device();
}

void PoolLossMonitor::check_device() {
  const std::scoped_lock lock(mutex_);
  std::error_code error;
  const fs::path target = fs::canonical(options_.pool_device, error);
  if (!error) checked_pool_ids_.try_emplace(target);
  Status status;
  for (const auto& [pool_device, pool_id] : checked_pool_ids_) {
    if (Status result = revoke_lost_devices(pool_device); !result) status = std::move(result);
  }
  // A node without DAX mounts need not have access to the device mapper.
  if (!std::exchange(has_failed_, !status) && !status && !options_.alias_device.empty())
    options_.log_error("cannot check for mounts of a lost pool yet: " + status.error().describe());
}

// The host may have other pools on other devices. The node's own device is preferred to its alias,
// because the kernel reads that without an invalidation.
Result<bool> PoolLossMonitor::is_pool_lost(const fs::path& pool_device, std::uint64_t pool_id,
                                           dev_t underlying_device) const {
  RACKPOOL_ASSIGN(own_pool_id, native::read_pool_id(pool_device));
  if (pool_id == own_pool_id) return false;
  // The keeper knows no alias, but it has seen the pool in its own device.
  if (pool_id == checked_pool_ids_.at(pool_device)) return true;
  struct stat alias = {};
  ::stat(options_.alias_device.c_str(), &alias);
  if (underlying_device == 0 || underlying_device == alias.st_rdev) return true;
  std::error_code error;
  const fs::path link =
      concatenate("/sys/dev/block/", major(underlying_device), ':', minor(underlying_device));
  RACKPOOL_ASSIGN(other_pool_id,
                  native::read_pool_id("/dev" / read_symlink(link, error).filename()));
  return pool_id != other_pool_id;
}

Status PoolLossMonitor::revoke_lost_devices(const fs::path& pool_device) {
  RACKPOOL_ASSIGN(pool_id, native::read_pool_id(pool_device));
  if (pool_id == checked_pool_ids_.at(pool_device)) return {};
  // Nothing here can revoke the pages of a pipe or of a frozen host.
  Status status;
  RACKPOOL_ASSIGN(mapper, DeviceMapper::open_all());
  RACKPOOL_ASSIGN(names, mapper.list_devices());
  std::size_t revoked_count = 0;
  // For each lost pool of this node: a file that exists once the node's mounts have been ended.
  std::set<fs::path> markers;
  const auto revoke_if_lost = [&](const std::string& name) -> Status {
    std::uint64_t device_pool_id = 0;
    std::uint32_t node_id = 0;
    (std::istringstream(name) >> device_pool_id).ignore() >> node_id;
    RACKPOOL_ASSIGN(table, mapper.read_table(name));
    // It has been removed, or its creator has yet to check its pool, which may be on another
    // device.
    if (!table.has_targets) return {};
    RACKPOOL_ASSIGN(is_lost, is_pool_lost(pool_device, device_pool_id, table.underlying_device));
    if (!is_lost) return {};
    ++revoked_count;
    if (NodeId{node_id} == options_.node_id)
      markers.insert(options_.mount_directory / concatenate("lost-pool-", device_pool_id));
    mapper.remove_when_unused(name);
    return mapper.revoke_device(name);
  };
  for (const std::string& name : names) {
    if (Status result = revoke_if_lost(name); !result) status = std::move(result);
  }
  if (revoked_count != 0) {
    const std::size_t killed_count = kill_mapping_processes(/*includes_copies=*/false);
    options_.log_error(concatenate("the device has lost its pool: revoked ", revoked_count,
                                   " DAX layers and killed ", killed_count, " processes"));
  }
  for (std::error_code error; const fs::path& marker : markers) {
    if (exists(marker, error)) continue;
    options_.kill_containers();
    // This aborts the FUSE connection, so that the mount server replaces all its mounts.
    ::umount2((options_.mount_directory / kImagesName).c_str(), MNT_FORCE | MNT_DETACH);
    // A revoked device can outlast `rackpool down`, which removes the directory.
    ::mkdir(options_.mount_directory.c_str(), 0700);
    const std::ofstream file(marker);
  }
  // Last, because new containers get the revoked layers until the mounts are replaced.
  if (revoked_count != 0) kill_mapping_processes(/*includes_copies=*/true);
  if (status) checked_pool_ids_.at(pool_device) = pool_id;
  return status;
}

}  // namespace rackpool::mount
