#include "tools/rack/rack_files.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <algorithm>
#include <charconv>
#include <fstream>

#include "core/base/errors.h"
#include "core/base/rack_directory.h"
#include "core/node/access.h"
#include "core/pool/attached_nodes.h"
#include "core/pool/stored_pool.h"
#include "services/mount/layers/process_mounts.h"
#include "services/snapshotter/state_files.h"
#include "services/support/file_replacement.h"
#include "services/support/files.h"
#include "services/support/process.h"
#include "services/support/record_directory_migration.h"
#include "tools/rack/device_identity.h"
#include "tools/rack/device_memory.h"
#include "tools/rack/memory_pool.h"
#include "tools/rack/node_id.h"

namespace rackpool::rack {
namespace {

namespace fs = std::filesystem;
using daemon::RackLayout;

// Each is a link in the rack directory to the entry of the same name in the nodes directory. That
// target distinguishes it from a user's file.
constexpr const char* kPoolName = "pool";
constexpr const char* kAddressName = "pool.address";
constexpr const char* kCredentialsName = "credentials";
// An empty file in the nodes directory, which says that the published pool file is not in memory.
constexpr const char* kDurabilityName = "pool.durable";
// A file in the nodes directory; see `record_pool_boot`.
constexpr const char* kBootName = "pool.boot";
// A file in the nodes directory; see `record_file_identity`.
constexpr const char* kIdentityName = "pool.identity";
// The marker file's contents if RackPool also created the rack directory.
constexpr std::string_view kOwnsRackDirectory = "RackPool created this directory and its parent.\n";
constexpr std::string_view kOwnsNodesDirectory = "RackPool created this directory.\n";

fs::path get_link_target(const RackLayout& rack, const char* name) {
  return rack.get_nodes_directory().filename() / name;
}

bool is_published(const RackLayout& rack, const char* name) {
  std::error_code error;
  return fs::read_symlink(rack.directory / name, error) == get_link_target(rack, name);
}

Status create_link(const fs::path& link, const fs::path& target) {
  if (::symlink(target.c_str(), link.c_str()) == 0) return {};
  return make_system_error(concatenate("cannot create ", link.native()));
}

Status publish_entry(const RackLayout& rack, const char* name) {
  if (is_published(rack, name)) return {};
  return create_link(rack.directory / name, get_link_target(rack, name));
}

void withdraw_entry(const RackLayout& rack, const char* name) {
  if (is_published(rack, name)) ::unlink((rack.directory / name).c_str());
  ::unlink((rack.get_nodes_directory() / name).c_str());
}

// Returns an empty string if /proc is not mounted.
std::string read_boot_id() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id;
}

// Returns the device and inode numbers of a regular file, or else an empty string. It does not wait
// for the server of a FUSE or network file system.
std::string identify_file(const fs::path& path) {
  struct statx status = {};
  if (::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &status) != 0 ||
      !S_ISREG(status.stx_mode)) {
    return {};
  }
  return concatenate(status.stx_dev_major, ":", status.stx_dev_minor, ":", status.stx_ino);
}

// AttachedNodes waits only for the default lease if the file is missing. For a longer lease, this
// records what `find_moved_pool_file` needs. A full disk must not fail the restart of a node.
void record_file_identity(const RackLayout& rack, const fs::path& pool_file) {
  const std::string identity = identify_file(pool_file);
  if (identity.empty()) return;
  const Result<PoolOptions> options = load_pool_options(pool_file);
  if (!options || options->lease_duration <= std::chrono::seconds(2)) return;
  std::ignore = update_file(rack.get_nodes_directory() / kIdentityName,
                            concatenate(read_pool_id(pool_file).value_or(0), " ", identity));
}

// Returns a descriptor in /proc through which some process has the recorded file open, even if that
// was renamed or deleted, or else an empty path.
fs::path find_moved_pool_file(const RackLayout& rack) {
  std::uint64_t pool_id = 0;
  std::string identity;
  if (!(std::ifstream(rack.get_nodes_directory() / kIdentityName) >> pool_id >> identity))
    return {};
  std::error_code error;
  const fs::directory_iterator end;
  for (fs::directory_iterator process("/proc", error); process != end; process.increment(error)) {
    for (fs::directory_iterator entry(process->path() / "fd", error); entry != end;
         entry.increment(error)) {
      if (identify_file(entry->path()) == identity && read_pool_id(entry->path()) == pool_id)
        return entry->path();
    }
  }
  return {};
}

// Returns the mount points below `directory`, oldest first.
std::vector<std::string> list_mount_points(const fs::path& directory) {
  const std::string prefix = fs::weakly_canonical(directory) / "";
  std::vector<std::string> mount_points;
  for (mount::MountEntry& mount : mount::read_process_mounts("/proc/self")) {
    if (mount.mount_point.starts_with(prefix)) mount_points.push_back(std::move(mount.mount_point));
  }
  return mount_points;
}

// Only root may call umount2; other users unmount FUSE through its setuid helper.
void detach_mount(const std::string& mount_point) {
  if (::geteuid() == 0) {
    ::umount2(mount_point.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW);
  } else {
    std::ignore = run_process({"fusermount3", "-uz", mount_point});
  }
}

// Records that cannot be read may exist.
bool has_snapshots(const daemon::ProcessLayout& process) {
  const fs::path directory = process.get_snapshots_directory();
  const auto is_absent = [](const std::error_code& error) {
    return error == std::errc::no_such_file_or_directory || error == std::errc::not_a_directory;
  };
  std::error_code error;
  std::ignore = fs::status(directory / snapshotter::kRecordMarkerName, error);
  if (!is_absent(error)) return true;
  return std::ranges::any_of(
      std::array{kOldRecordDirectoryName, kUnmigratedDirectoryName}, [&](const char* name) {
        return fs::directory_iterator(directory / name, error) != fs::directory_iterator() ||
               (error && !is_absent(error));
      });
}

std::vector<NodeId> list_node_directories(const RackLayout& rack) {
  const auto automatic = rack.load_automatic_directory().value_or(daemon::AutomaticDirectory{});
  std::vector<NodeId> node_ids;
  std::error_code error;
  for (const fs::directory_entry& entry :
       fs::directory_iterator(rack.get_nodes_directory(), error)) {
    const std::string name = entry.path().filename();
    std::uint32_t id = 0;
    std::from_chars(name.data(), name.data() + name.size(), id);
    if (name == std::to_string(id)) node_ids.push_back(NodeId{automatic.swap_number(id)});
  }
  std::ranges::sort(node_ids);
  return node_ids;
}

// A crash during the replacement of a file or a link leaves one.
void remove_temporary_files(const fs::path& directory) {
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    if (FileReplacement::is_temporary_path(entry.path())) ::unlink(entry.path().c_str());
  }
}

// A directory in which a user has put a file stays.
void remove_empty_directories(const RackLayout& rack) {
  const fs::path marker = rack.get_stopped_marker_file();
  const bool owns_rack_directory = daemon::read_file(marker).value_or("") == kOwnsRackDirectory;
  ::unlink(marker.c_str());
  ::rmdir(rack.get_nodes_directory().c_str());
  if (owns_rack_directory) ::rmdir(fs::weakly_canonical(rack.directory).c_str());
}

}  // namespace

bool is_same_file(const fs::path& first_path, const fs::path& second_path) {
  struct stat first = {};
  struct stat second = {};
  return ::stat(first_path.c_str(), &first) == 0 && ::stat(second_path.c_str(), &second) == 0 &&
         first.st_dev == second.st_dev && first.st_ino == second.st_ino;
}

Result<FileDescriptor> lock_rack(const RackLayout& rack, int mode) {
  while (true) {
    FileDescriptor directory(::open(rack.directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (!directory || TEMP_FAILURE_RETRY(::flock(directory.get(), mode)) != 0)
      return make_system_error(concatenate("cannot lock ", rack.directory.native()));
    // The lock's previous holder may have removed the directory.
    struct stat locked = {};
    struct stat current = {};
    if (::fstat(directory.get(), &locked) == 0 && ::stat(rack.directory.c_str(), &current) == 0 &&
        locked.st_dev == current.st_dev && locked.st_ino == current.st_ino) {
      return directory;
    }
  }
}

bool has_rack_files(const RackLayout& rack) {
  return ::access(rack.get_marker_file().c_str(), F_OK) == 0;
}

bool has_pool_process(const RackLayout& rack) {
  return ::access(rack.get_pool_process().get_settings_file().c_str(), F_OK) == 0 ||
         !list_local_devices(rack).empty();
}

Status create_rack_files(const RackLayout& rack, bool is_new_directory) {
  if (has_rack_files(rack) ||
      ::rename(rack.get_stopped_marker_file().c_str(), rack.get_marker_file().c_str()) == 0) {
    return {};
  }
  if (errno != ENOENT && errno != ENOTDIR)
    return make_system_error(concatenate("cannot rename ", rack.get_stopped_marker_file()));
  // An empty directory is what a crash before the marker's creation leaves.
  ::rmdir(rack.get_nodes_directory().c_str());
  RACKPOOL_ASSIGN(is_new, daemon::create_private_directory(rack.get_nodes_directory()));
  if (!is_new) {
    return make_error(ErrorCode::conflict,
                      concatenate(rack.get_nodes_directory().native(),
                                  " holds files that RackPool did not create"));
  }
  return daemon::write_private_file(rack.get_marker_file(),
                                    is_new_directory ? kOwnsRackDirectory : kOwnsNodesDirectory);
}

Status create_process_files(const daemon::ProcessLayout& process,
                            const daemon::Settings& settings) {
  RACKPOOL_TRY(daemon::create_private_directory(process.directory));
  RACKPOOL_TRY(daemon::save_settings(process.get_settings_file(), settings));
  return daemon::write_private_file(process.get_lock_file(), "");
}

std::vector<fs::path> list_location_entries(const RackLayout& rack) {
  std::vector<fs::path> paths{
      rack.get_nodes_directory() / kDurabilityName, rack.get_nodes_directory() / kBootName,
      rack.get_nodes_directory() / kIdentityName,   rack.get_host_file(),
      rack.get_automatic_directory_link(),          get_stable_node_link(rack)};
  for (const char* name : {kPoolName, kCredentialsName, kAddressName})
    paths.insert(paths.end(), {rack.get_nodes_directory() / name, rack.directory / name});
  return paths;
}

Status update_link(const RackLayout& rack, const fs::path& link, const fs::path& target) {
  if (std::error_code error; fs::read_symlink(link, error) == target) return {};
  const fs::path temporary_link = rack.get_nodes_directory() / "link.partial-0";
  ::unlink(temporary_link.c_str());
  RACKPOOL_TRY(create_link(temporary_link, target));
  if (::rename(temporary_link.c_str(), link.c_str()) == 0) return {};
  return make_system_error(concatenate("cannot replace ", link.native()));
}

Status publish_pool_file(const RackLayout& rack, const fs::path& pool_file) {
  const fs::path link = rack.directory / kPoolName;
  const fs::path record = rack.get_nodes_directory() / kPoolName;
  const fs::path durability_file = rack.get_nodes_directory() / kDurabilityName;
  const bool is_linked = is_same_file(link, pool_file);
  if (is_linked && has_memory_pool_link(rack.directory)) return {};
  record_file_identity(rack, pool_file);
  // A device is on a tmpfs, but outlives it.
  const bool is_durable = !is_on_tmpfs(pool_file) || fs::is_character_file(pool_file);
  if (is_linked && is_same_file(record, pool_file) && is_durable == fs::exists(durability_file))
    return {};
  const AttachedNodes previous_nodes(link);
  if (is_durable) RACKPOOL_TRY(daemon::write_private_file(durability_file, ""));
  if (!is_same_file(record, pool_file)) RACKPOOL_TRY(update_link(rack, record, pool_file));
  if (!is_durable) ::unlink(durability_file.c_str());
  if (!is_linked) {
    // After a reboot, the link to a pool in memory remains without its target.
    if (!fs::exists(link)) RACKPOOL_TRY(remove_memory_pool(rack.directory));
    RACKPOOL_TRY(publish_entry(rack, kPoolName));
    RACKPOOL_TRY(previous_nodes.fence_remaining_applications());
  }
  RACKPOOL_TRY(sync_file(rack.get_nodes_directory()));
  return sync_file(rack.directory);
}

Status withdraw_pool_file(const RackLayout& rack) {
  const bool was_published = is_published(rack, kPoolName);
  const AttachedNodes nodes(get_published_pool_file(rack));
  withdraw_entry(rack, kPoolName);
  ::unlink((rack.get_nodes_directory() / kDurabilityName).c_str());
  ::unlink((rack.get_nodes_directory() / kBootName).c_str());
  const fs::path moved_file =
      was_published && nodes.is_file_missing() ? find_moved_pool_file(rack) : "";
  ::unlink((rack.get_nodes_directory() / kIdentityName).c_str());
  if (!was_published) return {};
  // A deleted file cannot be marked as stopped, and must not fail the command.
  if (!moved_file.empty()) std::ignore = AttachedNodes(moved_file).fence_remaining_applications();
  return nodes.is_file_missing() ? nodes.fence_all_nodes() : nodes.fence_remaining_applications();
}

bool is_pool_file_published(const RackLayout& rack) { return is_published(rack, kPoolName); }

// The directory of a durable file can be on a tmpfs while its file system is not mounted.
bool is_pool_file_volatile(const RackLayout& rack) {
  return !fs::exists(rack.get_nodes_directory() / kDurabilityName) &&
         is_on_tmpfs(get_published_pool_file(rack).parent_path());
}

Status record_pool_boot(const RackLayout& rack) {
  if (::geteuid() == 0 || !is_on_tmpfs(rack.directory / kPoolName)) return {};
  return update_file(rack.get_nodes_directory() / kBootName, read_boot_id());
}

bool is_pool_of_current_boot(const RackLayout& rack) {
  const Result<std::string> boot_id = daemon::read_file(rack.get_nodes_directory() / kBootName);
  return boot_id && *boot_id == read_boot_id();
}

fs::path get_published_pool_file(const RackLayout& rack) {
  std::error_code error;
  return fs::read_symlink(rack.get_nodes_directory() / kPoolName, error);
}

Status publish_pool_address(const RackLayout& rack, std::string_view address,
                            const fs::path& credentials_directory) {
  if (!credentials_directory.empty() &&
      !is_same_file(rack.directory / kCredentialsName, credentials_directory)) {
    RACKPOOL_TRY(
        update_link(rack, rack.get_nodes_directory() / kCredentialsName, credentials_directory));
    RACKPOOL_TRY(publish_entry(rack, kCredentialsName));
  }
  // A node that is rejoining may read the file at any time.
  RACKPOOL_TRY(update_file(rack.get_nodes_directory() / kAddressName, concatenate(address, "\n")));
  return publish_entry(rack, kAddressName);
}

Status reserve_pool_address(const RackLayout& rack) {
  if (read_pool_address(rack)) return {};
  RACKPOOL_TRY(daemon::write_private_file(rack.get_nodes_directory() / kAddressName, ""));
  return publish_entry(rack, kAddressName);
}

Status withdraw_pool_address(const RackLayout& rack) {
  withdraw_entry(rack, kAddressName);
  withdraw_entry(rack, kCredentialsName);
  if (!read_pool_address(rack)) return {};
  return make_error(ErrorCode::conflict,
                    concatenate((rack.directory / kAddressName).native(),
                                " names another pool, and RackPool did not create that file"));
}

std::optional<std::string> read_pool_address(const RackLayout& rack) {
  const Result<std::string> text = daemon::read_file(rack.directory / kAddressName);
  if (has_error(text, ErrorCode::not_found)) return std::nullopt;
  return text.value_or("");
}

std::vector<NodeId> list_local_nodes(const RackLayout& rack) {
  std::vector<NodeId> node_ids = list_node_directories(rack);
  std::erase_if(node_ids, [&](NodeId node_id) {
    return ::access(rack.get_node(node_id).get_lock_file().c_str(), F_OK) != 0;
  });
  return node_ids;
}

std::vector<std::uint32_t> list_local_devices(const RackLayout& rack) {
  std::vector<std::uint32_t> device_ids;
  for (std::uint32_t id = 0; id < daemon::kMaxDeviceCount; ++id) {
    if (::access(rack.get_device(id).directory.c_str(), F_OK) == 0) device_ids.push_back(id);
  }
  return device_ids;
}

bool has_kept_snapshots(const RackLayout& rack) {
  return std::ranges::any_of(list_node_directories(rack),
                             [&](NodeId node_id) { return has_snapshots(rack.get_node(node_id)); });
}

bool is_stopped_rack(const RackLayout& rack) {
  return ::access(rack.get_stopped_marker_file().c_str(), F_OK) == 0;
}

Status detach_rack_mounts(const RackLayout& rack) {
  const std::vector<std::string> mount_points = list_mount_points(rack.get_nodes_directory());
  if (mount_points.empty()) return {};
  std::for_each(mount_points.rbegin(), mount_points.rend(), detach_mount);
  const std::vector<std::string> remaining = list_mount_points(rack.get_nodes_directory());
  if (remaining.empty()) return {};
  return make_error(ErrorCode::io_error, concatenate("cannot unmount ", remaining.front()));
}

// Snapshots refer to the image tables, so those are kept with them.
Status remove_process_files(const daemon::ProcessLayout& process, SnapshotPolicy policy,
                            bool keeps_mounts) {
  const bool keeps_snapshots = policy == SnapshotPolicy::keep && has_snapshots(process);
  for (const fs::path& path : process.list_owned_paths()) {
    if ((keeps_snapshots && path == process.get_snapshots_directory()) ||
        (keeps_mounts && path == process.get_mount_directory()) ||
        ((keeps_snapshots || keeps_mounts) && path == process.get_images_directory())) {
      continue;
    }
    std::error_code error;
    if (path == process.get_snapshots_directory() && fs::exists(path, error)) {
      RACKPOOL_TRY(remove_container_files(path));
    }
    fs::remove_all(path, error);
    if (error && error != std::errc::not_a_directory) {
      return make_error(ErrorCode::io_error,
                        concatenate("cannot remove ", path.native(), ": ", error.message()));
    }
  }
  remove_temporary_files(process.directory);
  ::rmdir(process.directory.c_str());
  return {};
}

Status remove_rack_files(const RackLayout& rack, SnapshotPolicy policy, bool keeps_pool) {
  // The records of trees and images name snapshots as their owners.
  const bool keeps_mounts = keeps_pool && policy == SnapshotPolicy::keep;
  for (const NodeId node_id : list_node_directories(rack))
    RACKPOOL_TRY(remove_process_files(rack.get_node(node_id), policy, keeps_mounts));
  RACKPOOL_TRY(remove_process_files(rack.get_pool_process(), SnapshotPolicy::remove));
  for (const std::uint32_t device_id : list_local_devices(rack))
    RACKPOOL_TRY(remove_process_files(rack.get_device(device_id), SnapshotPolicy::remove));
  if (!keeps_pool) RACKPOOL_TRY(remove_device_memory(rack));
  if (!keeps_pool) RACKPOOL_TRY(withdraw_pool_file(rack));
  if (std::error_code error; keeps_pool && is_published(rack, kAddressName) &&
                             (has_device_memory(rack) ||
                              fs::exists(fs::symlink_status(rack.directory / kPoolName, error)))) {
    // Unlike a replacement, this needs no free space.
    RACKPOOL_TRY(daemon::write_private_file(rack.get_nodes_directory() / kAddressName, ""));
  } else {
    withdraw_entry(rack, kAddressName);
  }
  withdraw_entry(rack, kCredentialsName);
  ::unlink(rack.get_supervisor().get_lock_file().c_str());
  ::unlink(rack.get_supervisor().get_log_file().c_str());
  ::unlink(rack.get_reserve_file().c_str());
  if (!keeps_pool) ::unlink(rack.get_host_file().c_str());
  if (!keeps_pool) ::unlink((rack.directory / kDeviceListPath).c_str());
  if (!keeps_pool && !has_kept_snapshots(rack)) {
    ::unlink(rack.get_automatic_directory_link().c_str());
    ::unlink(get_stable_node_link(rack).c_str());
  }
  remove_temporary_files(rack.get_nodes_directory());
  ::rename(rack.get_marker_file().c_str(), rack.get_stopped_marker_file().c_str());
  if (!keeps_pool && !has_kept_snapshots(rack) && load_saved_device_maps(rack).empty())
    remove_empty_directories(rack);
  return {};
}

}  // namespace rackpool::rack
