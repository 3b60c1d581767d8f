// The mount namespaces that keep a node's layers out of the host's mount table, which the kernel
// copies and runc parses for every container (journal/decisions/mount-namespaces.md).
#pragma once

#include <filesystem>
#include <functional>
#include <map>

#include "core/base/file_descriptor.h"
#include "rackpool/result.h"

namespace rackpool::mount {

// The root of both is one tmpfs, which has the directories kLayersName and
// kRootsName. Closing the last descriptor of `layers` unmounts the layers, which waits for their
// pending reads. A process must therefore not hold the FUSE device while it does that.
struct MountNamespaces {
  // Has /dev, /proc, /sys, the mount of every layer and the overlay of every tree. It is never
  // copied.
  FileDescriptor layers;
  // Has none of them. `rackpool run` builds its namespace from a copy of this one, whose mounts
  // stay under the container's root. Even a hidden /proc or /sys there would let the container
  // mount a writable one in a user namespace.
  FileDescriptor empty;
};

// `directory` is MountOptions::directory.
[[nodiscard]] Result<MountNamespaces> create_mount_namespaces(
    const std::filesystem::path& directory);

// Moves the calling thread to the root of `mount_namespace`.
[[nodiscard]] Status enter_namespace(const FileDescriptor& mount_namespace);
// Calls `function` on a temporary thread in `mount_namespace`.
[[nodiscard]] Status run_in_namespace(const FileDescriptor& mount_namespace,
                                      const std::function<Status()>& function);

// Returns a bind mount of `path` that is in no namespace yet.
[[nodiscard]] Result<FileDescriptor> clone_mount(const std::filesystem::path& path,
                                                 bool is_recursive = false);
// The same, but fails with `not_found` if nothing is mounted on `path`.
[[nodiscard]] Result<FileDescriptor> clone_mount_root(const std::filesystem::path& path);
// Mounts a result of `clone_mount` on `target`, in the calling thread's namespace.
[[nodiscard]] Status attach_mount(const FileDescriptor& clone, const std::filesystem::path& target);
// By mount point, so that a parent precedes the mounts under it.
using MountClones = std::map<std::filesystem::path, FileDescriptor>;
// Attaches each clone, and first creates its mount point unless that exists.
[[nodiscard]] Status attach_mounts(const MountClones& clones);
// Ends the propagation of mounts from and to `path` and the mounts under it.
[[nodiscard]] Status make_mounts_private(const std::filesystem::path& path);

}  // namespace rackpool::mount
