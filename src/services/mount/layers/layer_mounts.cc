#include "services/mount/layers/layer_mounts.h"

#include <fcntl.h>
#include <linux/loop.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <fstream>

#include "core/base/cgroup_limit.h"
#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "core/base/waiting.h"
#include "services/mount/layers/device_mapper.h"
#include "services/mount/layers/metadata_device.h"
#include "services/support/process.h"

namespace rackpool::mount {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMountThreadCount = 4;
// An unmount sleeps for an RCU grace period.
constexpr std::size_t kUnmountThreadCount = 32;
constexpr auto kHolderExitTimeout = std::chrono::seconds(2);
// overlayfs applies its own flags, so containers keep setuid programs and devices.
constexpr unsigned long kReadOnlyFlags = MS_RDONLY | MS_NOSUID | MS_NODEV;

// The device is released when it is unmounted.
Status mount_through_loop_device(const fs::path& image, const fs::path& target) {
  const FileDescriptor file(::open(image.c_str(), O_RDONLY | O_CLOEXEC));
  const FileDescriptor control(::open("/dev/loop-control", O_RDWR | O_CLOEXEC));
  const loop_config config{
      .fd = static_cast<std::uint32_t>(file.get()),
      .info = {.lo_flags = LO_FLAGS_READ_ONLY | LO_FLAGS_AUTOCLEAR | LO_FLAGS_DIRECT_IO}};
  while (file && control) {
    const std::string path = concatenate("/dev/loop", ::ioctl(control.get(), LOOP_CTL_GET_FREE));
    const FileDescriptor device(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!device) break;
    if (::ioctl(device.get(), LOOP_CONFIGURE, &config) == 0) {
      if (::mount(path.c_str(), target.c_str(), "erofs", kReadOnlyFlags, "") == 0) return {};
      break;
    }
    if (errno != EBUSY) break;  // EBUSY: another process has taken the device first.
  }
  return make_system_error(concatenate("mount ", image, " through a loop device"));
}

// Returns whether the layer has been mounted. The plain image is only slower.
bool mount_two_device_image(const std::string& name, const fs::path& target,
                            std::uint64_t cgroup_limit_bytes) {
  if (::access(kLoopMarkerName, F_OK) == 0) return false;
  const fs::path image = fs::path(kImagesName) / get_two_device_name(name);
  const Result<FileDescriptor> device = create_metadata_device(image, "/", cgroup_limit_bytes);
  if (!device) return false;
  const std::string option = concatenate(",device=/proc/self/fd/", device->get());
  return ::mount(image.c_str(), target.c_str(), "erofs", kReadOnlyFlags,
                 concatenate("directio", option, option).c_str()) == 0;
}

// The working directory is MountOptions::directory of the host, and the root is the layer
// namespace's.
Status mount_layer(const std::string& name, std::uint64_t cgroup_limit_bytes) {
  const fs::path image = fs::path(kImagesName) / get_relocated_name(name);
  const fs::path target = fs::path("/") / kLayersName / name;
  RACKPOOL_ASSIGN(is_mounted, prepare_mount_point(target));
  // Without `directio`, the kernel would cache each byte for the image as well as for its file.
  if (is_mounted || mount_two_device_image(name, target, cgroup_limit_bytes) ||
      ::mount(image.c_str(), target.c_str(), "erofs", kReadOnlyFlags, "directio") == 0) {
    return {};
  }
  // Before Linux 6.12, EROFS knows no such option and needs a block device.
  if (errno == EINVAL || errno == ENOTBLK) {
    const std::ofstream marker(kLoopMarkerName);
    return mount_through_loop_device(image, target);
  }
  return make_system_error(concatenate("mount ", image, " (the kernel needs EROFS)"));
}

Status remove_mount_point(const fs::path& path) {
  // MNT_FORCE aborts a FUSE connection.
  while (::umount2(path.c_str(), MNT_FORCE | MNT_DETACH | UMOUNT_NOFOLLOW) == 0) {
  }
  // Removing the mount point also detaches the copies in containers' mount namespaces.
  if (::rmdir(path.c_str()) == 0 || errno == ENOENT) return {};
  return make_system_error(concatenate("unmount ", path));
}

Status attach_and_rename_mounts(const MountClones& clones, const fs::path& directory,
                                const FileDescriptor& other_namespace) {
  RACKPOOL_TRY(attach_mounts(clones));
  // A late overlay would take an empty mount point for the layer, so each gets its name only now.
  // Only another namespace may rename a mount point, and the kernel searches all its mounts for
  // each.
  const FileDescriptor parent(::open(directory.c_str(), O_PATH | O_CLOEXEC));
  if (!parent) return make_system_error(concatenate("open ", directory));
  return run_in_namespace(other_namespace, [&]() -> Status {
    for (const auto& [path, clone] : clones) {
      const fs::path source = path.filename();
      const fs::path target = path.stem();
      // A plain rename would detach the target's mount while the target still has its name.
      if (::renameat2(parent.get(), source.c_str(), parent.get(), target.c_str(),
                      RENAME_EXCHANGE) == 0) {
        ::unlinkat(parent.get(), source.c_str(), AT_REMOVEDIR);
      } else if (::renameat(parent.get(), source.c_str(), parent.get(), target.c_str()) != 0) {
        return make_system_error(concatenate("rename ", path));
      }
    }
    return {};
  });
}

// Gives the mount point `path` in `directory` a name that no container uses, and updates `path`.
// On a full disk, only one of the subdirectories may have space for the new entry.
Status rename_mount_point(const FileDescriptor& directory, std::string& path) {
  const fs::path name = fs::path(path).filename().concat(kOldMountSuffix);
  for (const char* parent : {kLayersName, kRootsName}) {
    const fs::path target = parent / name;
    // ENOENT: another process has renamed it.
    if (::renameat(directory.get(), path.c_str(), directory.get(), target.c_str()) == 0 ||
        errno == ENOENT) {
      path = target;
      return {};
    }
  }
  return make_system_error(concatenate("rename the mount point ", path, " before its unmount"));
}

}  // namespace

Result<FileDescriptor> lock_tree(const TreeLayout& tree) {
  const fs::path path = tree.get_state_directory();
  FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (directory && ::flock(directory.get(), LOCK_SH) == 0 && ::access(path.c_str(), F_OK) == 0) {
    return directory;
  }
  return make_system_error(concatenate("lock ", path));
}

bool is_mount_root(const fs::path& path) {
  struct statx status{};
  return ::statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, 0, &status) == 0 &&
         (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

Result<bool> prepare_mount_point(const fs::path& path) {
  if (::mkdir(path.c_str(), 0755) == 0) return false;
  if (errno == EEXIST) return is_mount_root(path);
  return make_system_error(concatenate("create ", path));
}

std::vector<std::string> list_mount_points(const fs::path& directory) {
  std::vector<std::string> paths;
  for (const char* parent : {kRootsName, kLayersName}) {
    std::error_code error;
    for (const fs::path& path : fs::directory_iterator(directory / parent, error)) {
      paths.push_back(parent / path.filename());
    }
  }
  return paths;
}

Status mount_overlay(std::span<const std::string> lower_names, const fs::path& target,
                     unsigned long flags, std::string_view options) {
  std::string text = concatenate(options, ',', kInodeOption, ",lowerdir=");
  for (const std::string& name : lower_names) text += concatenate(kLayersName, '/', name, ':');
  text.pop_back();
  if (::mount("overlay", target.c_str(), "overlay", flags, text.c_str()) == 0) return {};
  return make_system_error(concatenate("mount overlayfs on ", target));
}

Status mount_tree(const FileDescriptor& layer_namespace, const TreeLayout& tree,
                  std::span<const std::string> lower_names) {
  // The layer namespace has no cgroup mount.
  const std::uint64_t cgroup_limit_bytes = read_cgroup_memory_limit();
  // The lock excludes a mounting process that an earlier server has left behind.
  const FileDescriptor directory(::open(tree.directory.c_str(), O_RDONLY | O_CLOEXEC));
  RACKPOOL_TRY(enter_namespace(layer_namespace));
  if (::flock(directory.get(), LOCK_EX) != 0 || ::fchdir(directory.get()) != 0) {
    return make_system_error(concatenate("enter ", tree.directory));
  }
  RACKPOOL_TRY(run_in_parallel(lower_names.size() - 1, kMountThreadCount, [&](std::size_t index) {
    return mount_layer(lower_names[index], cgroup_limit_bytes);
  }));
  if (::chdir("/") != 0) return make_system_error("enter the root of the layer namespace");
  const fs::path marker = fs::path(kLayersName) / lower_names.back();
  const fs::path root = fs::path(kRootsName) / tree.name;
  RACKPOOL_TRY(prepare_mount_point(marker));
  RACKPOOL_ASSIGN(is_mounted, prepare_mount_point(root));
  if (is_mounted) return {};
  if (lower_names.size() > 1) return mount_overlay(lower_names, root, kReadOnlyFlags, "index=off");
  // A read-only overlay needs two layers.
  RACKPOOL_ASSIGN(clone, clone_mount(marker));
  return attach_mount(clone, root);
}

Status attach_named_mounts(MountClones clones_by_name, const fs::path& directory,
                           const FileDescriptor& other_namespace) {
  if (clones_by_name.empty()) return {};
  MountClones clones;
  for (auto& [name, clone] : clones_by_name)
    clones[(directory / name).concat(".new")] = std::move(clone);
  Status status = attach_and_rename_mounts(clones, directory, other_namespace);
  if (status) return {};
  for (const auto& [path, clone] : clones) {
    ::umount2(path.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW);
    ::rmdir(path.c_str());
  }
  return status;
}

Status remove_host_mount_points(const fs::path& directory, std::vector<std::string> relative_paths,
                                const FileDescriptor& other_namespace,
                                decltype(remove_mount_points)& remove_paths) {
  const FileDescriptor parent(::open(directory.c_str(), O_PATH | O_CLOEXEC));
  // Each pass frees directory entries for the renames of the next.
  while (!relative_paths.empty()) {
    std::vector<std::string> named_paths;
    std::vector<std::string> removable_paths;
    for (std::string& path : std::exchange(relative_paths, {})) {
      const bool needs_rename = !fs::path(path).has_extension() && is_mount_root(directory / path);
      (needs_rename ? named_paths : removable_paths).push_back(std::move(path));
    }
    Status rename_status;
    const auto rename_paths = [&] {
      for (std::string& path : named_paths) {
        rename_status = rename_mount_point(parent, path);
        (rename_status ? removable_paths : relative_paths).push_back(std::move(path));
      }
      return Status{};
    };
    if (!named_paths.empty()) RACKPOOL_TRY(run_in_namespace(other_namespace, rename_paths));
    if (removable_paths.empty()) return rename_status;
    RACKPOOL_TRY(remove_paths(directory, removable_paths));
  }
  return {};
}

Status remove_mount_points(const fs::path& directory, std::span<const std::string> relative_paths) {
  return run_in_parallel(relative_paths.size(), kUnmountThreadCount, [&](std::size_t index) {
    return remove_mount_point(directory / relative_paths[index]);
  });
}

// Dropping the last reference to a DAX mount waits uninterruptibly for any page that a container's
// pipe references. So a child holds those references, and this process only detaches the mounts.
static Status run_with_mount_holder(const fs::path& directory, std::span<const std::string> paths,
                                    const std::function<Status()>& remove_paths) {
  const auto dax_devices = DeviceMapper::open_all().and_then(&DeviceMapper::list_devices);
  if (!dax_devices || dax_devices->empty()) return remove_paths();
  std::array<int, 2> pipe_ends{};
  if (::pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return make_system_error("create a pipe");
  raise_descriptor_limit();
  std::vector<int> descriptors{pipe_ends[0]};
  for (const std::string& path : paths)
    descriptors.push_back(::open((directory / path).c_str(), O_PATH | O_CLOEXEC));
  const pid_t holder_pid = ::fork();
  if (char byte = 0; holder_pid == 0) {
    close_descriptors_except(std::move(descriptors));
    ::_exit(TEMP_FAILURE_RETRY(::read(pipe_ends[0], &byte, 1)));
  }
  Status status = holder_pid < 0 ? make_system_error("start a process to unmount") : Status{};
  std::ranges::for_each(descriptors, ::close);
  if (status) status = remove_paths();
  ::close(pipe_ends[1]);
  if (holder_pid > 0 && wait_until_readable(open_process(holder_pid), kHolderExitTimeout))
    ::waitpid(holder_pid, nullptr, 0);
  return status;
}

Status detach_mount_points(const fs::path& directory, std::span<const std::string> paths) {
  return run_with_mount_holder(directory, paths,
                               [&] { return remove_mount_points(directory, paths); });
}

Status unlink_host_mount_points(const fs::path& directory, const FileDescriptor& other_namespace) {
  const std::vector<std::string> paths = list_mount_points(directory);
  const FileDescriptor parent(::open(directory.c_str(), O_PATH | O_CLOEXEC));
  const auto unlink_paths = [&]() -> Status {
    for (const std::string& path : paths) {
      if (::unlinkat(parent.get(), path.c_str(), AT_REMOVEDIR) != 0 && errno != ENOENT)
        return make_system_error(concatenate("remove the mount point ", directory / path));
    }
    return {};
  };
  return run_with_mount_holder(directory, paths,
                               [&] { return run_in_namespace(other_namespace, unlink_paths); });
}

Status empty_layer_namespace(const FileDescriptor& layer_namespace) {
  if (!layer_namespace) return {};
  return run_in_namespace(layer_namespace,
                          [] { return detach_mount_points("/", list_mount_points("/")); });
}

}  // namespace rackpool::mount
