#include "services/mount/layers/mount_namespaces.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <future>

#include "core/base/errors.h"
#include "services/mount/layers/mount_layout.h"

namespace rackpool::mount {
namespace {

namespace fs = std::filesystem;

Status run_on_new_thread(const std::function<Status()>& function) try {
  return std::async(std::launch::async, std::cref(function)).get();
} catch (const std::system_error& error) {
  return make_error(ErrorCode::io_error,
                    concatenate("run a thread in a mount namespace: ", error.what()));
}

// Moves the calling thread to a copy of its mount namespace, and returns that.
// `thread_directory` is its directory in /proc.
Result<FileDescriptor> enter_namespace_copy(const FileDescriptor& thread_directory) {
  if (::unshare(CLONE_NEWNS) == 0) {
    FileDescriptor copy(::openat(thread_directory.get(), "ns/mnt", O_RDONLY | O_CLOEXEC));
    if (copy) return copy;
  }
  return make_system_error("create a mount namespace (that needs root)");
}

// Replaces the calling thread's mounts with a new tmpfs, which it first mounts on `directory`.
Status replace_root(const fs::path& directory) {
  if (::mount("rackpool", directory.c_str(), "tmpfs", 0, "mode=700") != 0 ||
      ::chdir(directory.c_str()) != 0 || ::mkdir(kLayersName, 0700) != 0 ||
      ::mkdir(kRootsName, 0700) != 0) {
    return make_system_error(concatenate("mount a tmpfs on ", directory));
  }
  if (::syscall(SYS_pivot_root, ".", ".") == 0 && ::umount2(".", MNT_DETACH) == 0) return {};
  return make_system_error("replace the root of a mount namespace");
}

}  // namespace

Result<MountNamespaces> create_mount_namespaces(const fs::path& directory) {
  MountNamespaces namespaces;
  RACKPOOL_TRY(run_on_new_thread([&]() -> Status {
    const FileDescriptor thread_directory(::open("/proc/thread-self", O_PATH | O_CLOEXEC));
    if (!thread_directory) return make_system_error("open /proc/thread-self");
    RACKPOOL_ASSIGN(empty, enter_namespace_copy(thread_directory));
    RACKPOOL_TRY(make_mounts_private("/"));
    MountClones clones;
    for (const char* path : {"/dev", "/proc", "/sys"}) {
      RACKPOOL_ASSIGN(clone, clone_mount(path));
      clones.emplace(path, std::move(clone));
    }
    RACKPOOL_TRY(replace_root(directory));
    RACKPOOL_ASSIGN(layers, enter_namespace_copy(thread_directory));
    RACKPOOL_TRY(attach_mounts(clones));
    namespaces = {std::move(layers), std::move(empty)};
    return {};
  }));
  return namespaces;
}

Status enter_namespace(const FileDescriptor& mount_namespace) {
  if (::unshare(CLONE_FS) == 0 && ::setns(mount_namespace.get(), CLONE_NEWNS) == 0) return {};
  return make_system_error("enter a mount namespace of the node");
}

Status run_in_namespace(const FileDescriptor& mount_namespace,
                        const std::function<Status()>& function) {
  return run_on_new_thread([&] { return enter_namespace(mount_namespace).and_then(function); });
}

Result<FileDescriptor> clone_mount(const fs::path& path, bool is_recursive) {
  FileDescriptor clone(
      ::open_tree(AT_FDCWD, path.c_str(),
                  OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | (is_recursive ? AT_RECURSIVE : 0)));
  if (clone) return clone;
  return make_system_error(concatenate("clone the mount of ", path));
}

Result<FileDescriptor> clone_mount_root(const fs::path& path) {
  const FileDescriptor root(::open(path.c_str(), O_PATH | O_CLOEXEC));
  struct statx status{};
  if (root && ::statx(root.get(), "", AT_EMPTY_PATH, 0, &status) == 0) {
    if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0)
      return make_error(ErrorCode::not_found, concatenate("nothing is mounted on ", path));
    FileDescriptor clone(
        ::open_tree(root.get(), "", OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_EMPTY_PATH));
    if (clone) return clone;
  }
  return make_system_error(concatenate("clone the mount of ", path));
}

Status attach_mount(const FileDescriptor& clone, const fs::path& target) {
  if (::move_mount(clone.get(), "", AT_FDCWD, target.c_str(), MOVE_MOUNT_F_EMPTY_PATH) == 0) {
    return {};
  }
  return make_system_error(concatenate("attach a mount to ", target));
}

Status attach_mounts(const MountClones& clones) {
  for (const auto& [path, clone] : clones) {
    if (::mkdir(path.c_str(), 0755) != 0 && errno != EEXIST) {
      return make_system_error(concatenate("create ", path));
    }
    RACKPOOL_TRY(attach_mount(clone, path));
  }
  return {};
}

Status make_mounts_private(const fs::path& path) {
  if (::mount(nullptr, path.c_str(), nullptr, MS_REC | MS_PRIVATE, nullptr) == 0) return {};
  return make_system_error(concatenate("make the mounts under ", path, " private"));
}

}  // namespace rackpool::mount
