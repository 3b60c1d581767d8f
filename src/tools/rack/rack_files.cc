#include "tools/rack/rack_files.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <algorithm>
#include <charconv>

#include "core/base/errors.h"
#include "services/mount/layers/process_mounts.h"
#include "services/support/files.h"
#include "services/support/process.h"

namespace rackpool::rack {
namespace {

namespace fs = std::filesystem;
using daemon::RackLayout;

// Each is a link in the rack directory to the entry of the same name in the nodes directory. That
// target distinguishes it from a user's file.
constexpr const char* kPoolName = "pool";
constexpr const char* kAddressName = "pool.address";
constexpr const char* kCredentialsName = "credentials";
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

Status publish_path(const RackLayout& rack, const char* name, const fs::path& path) {
  if (is_same_file(rack.directory / name, path)) return {};
  ::unlink((rack.get_nodes_directory() / name).c_str());
  RACKPOOL_TRY(create_link(rack.get_nodes_directory() / name, path));
  return publish_entry(rack, name);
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

bool has_snapshots(const daemon::ProcessLayout& process) {
  std::error_code error;
  return !fs::is_empty(process.get_snapshots_directory() / "records", error) && !error;
}

std::vector<NodeId> list_node_directories(const RackLayout& rack) {
  std::vector<NodeId> node_ids;
  std::error_code error;
  for (const fs::directory_entry& entry :
       fs::directory_iterator(rack.get_nodes_directory(), error)) {
    const std::string name = entry.path().filename();
    std::uint32_t id = 0;
    std::from_chars(name.data(), name.data() + name.size(), id);
    if (name == std::to_string(id)) node_ids.push_back(NodeId{id});
  }
  std::ranges::sort(node_ids);
  return node_ids;
}

// Snapshots refer to the image tables, so those are kept with them.
Status remove_process_files(const daemon::ProcessLayout& process, bool keeps_snapshots) {
  for (const fs::path& path : process.list_owned_paths()) {
    if (keeps_snapshots &&
        (path == process.get_snapshots_directory() || path == process.get_images_directory())) {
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
  ::rmdir(process.directory.c_str());
  return {};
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
  FileDescriptor directory(::open(rack.directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory && TEMP_FAILURE_RETRY(::flock(directory.get(), mode)) == 0) return directory;
  return make_system_error(concatenate("cannot lock ", rack.directory.native()));
}

bool has_rack_files(const RackLayout& rack) {
  return ::access(rack.get_marker_file().c_str(), F_OK) == 0;
}

Result<FileDescriptor> create_rack_files(const RackLayout& rack, bool may_exist) {
  RACKPOOL_ASSIGN(is_new_directory, daemon::create_private_directory(rack.directory));
  RACKPOOL_ASSIGN(lock, lock_rack(rack));
  if (has_rack_files(rack)) {
    if (may_exist) return std::move(lock);
    return make_error(ErrorCode::conflict,
                      concatenate("a rack already exists in ", rack.directory.native(),
                                  "; 'rackpool fault restart --all' restarts its nodes, and "
                                  "'rackpool down' removes it"));
  }
  if (::rename(rack.get_stopped_marker_file().c_str(), rack.get_marker_file().c_str()) == 0) {
    return std::move(lock);
  }
  // An empty directory is what a crash before the marker's creation leaves.
  ::rmdir(rack.get_nodes_directory().c_str());
  RACKPOOL_ASSIGN(is_new, daemon::create_private_directory(rack.get_nodes_directory()));
  if (!is_new) {
    return make_error(ErrorCode::conflict,
                      concatenate(rack.get_nodes_directory().native(),
                                  " holds files that RackPool did not create"));
  }
  RACKPOOL_TRY(daemon::write_private_file(
      rack.get_marker_file(), is_new_directory ? kOwnsRackDirectory : kOwnsNodesDirectory));
  return std::move(lock);
}

Status create_process_files(const daemon::ProcessLayout& process,
                            const daemon::Settings& settings) {
  RACKPOOL_TRY(daemon::create_private_directory(process.directory));
  RACKPOOL_TRY(daemon::save_settings(process.get_settings_file(), settings));
  return daemon::write_private_file(process.get_lock_file(), "");
}

Status publish_pool_file(const RackLayout& rack, const fs::path& pool_file) {
  const fs::path link = rack.directory / kPoolName;
  if (std::error_code error;
      !is_published(rack, kPoolName) && fs::exists(link, error) && !is_same_file(link, pool_file)) {
    return make_error(
        ErrorCode::conflict,
        concatenate(link.native(), " already exists, and is another pool than ", pool_file.native(),
                    "; 'rackpool down' deletes a pool in memory"));
  }
  return publish_path(rack, kPoolName, pool_file);
}

fs::path get_published_pool_file(const RackLayout& rack) {
  std::error_code error;
  return fs::read_symlink(rack.get_nodes_directory() / kPoolName, error);
}

Status publish_pool_address(const RackLayout& rack, std::string_view address,
                            const fs::path& credentials_directory) {
  if (!credentials_directory.empty()) {
    RACKPOOL_TRY(publish_path(rack, kCredentialsName, credentials_directory));
  }
  // A node that is rejoining may read the file at any time.
  const fs::path file = rack.get_nodes_directory() / kAddressName;
  const std::string line = concatenate(address, "\n");
  if (daemon::read_file(file).value_or("") != line) {
    RACKPOOL_TRY(daemon::write_private_file(file, line));
  }
  return publish_entry(rack, kAddressName);
}

std::vector<NodeId> list_local_nodes(const RackLayout& rack) {
  std::vector<NodeId> node_ids = list_node_directories(rack);
  std::erase_if(node_ids, [&](NodeId node_id) {
    return ::access(rack.get_node(node_id).get_lock_file().c_str(), F_OK) != 0;
  });
  return node_ids;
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

Status remove_rack_files(const RackLayout& rack, SnapshotPolicy policy, bool keeps_pool) {
  const fs::path nodes_directory = rack.get_nodes_directory();
  bool keeps_any_snapshots = false;
  for (const NodeId node_id : list_node_directories(rack)) {
    const daemon::ProcessLayout node = rack.get_node(node_id);
    const bool keeps_snapshots = policy == SnapshotPolicy::keep && has_snapshots(node);
    keeps_any_snapshots |= keeps_snapshots;
    RACKPOOL_TRY(remove_process_files(node, keeps_snapshots));
  }
  RACKPOOL_TRY(remove_process_files(rack.get_pool_process(), /*keeps_snapshots=*/false));
  for (const char* name : {kPoolName, kAddressName, kCredentialsName}) {
    if (keeps_pool && name == std::string_view(kPoolName)) continue;
    if (is_published(rack, name)) ::unlink((rack.directory / name).c_str());
    ::unlink((nodes_directory / name).c_str());
  }
  ::rename(rack.get_marker_file().c_str(), rack.get_stopped_marker_file().c_str());
  if (!keeps_any_snapshots && !keeps_pool) remove_empty_directories(rack);
  return {};
}

}  // namespace rackpool::rack
