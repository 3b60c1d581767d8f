// Mounting layers with EROFS and merging them with overlayfs.
//
// The kernel reads a layer's image while it mounts it, and waits for pending reads while it
// unmounts it. The process that serves the images must therefore call no function here that mounts
// or unmounts, unless the FUSE connection is aborted. Attaching a clone reads nothing.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "services/mount/layers/mount_layout.h"
#include "services/mount/layers/mount_namespaces.h"

namespace rackpool::mount {

// `xino` would put the layer into the high bits of st_ino. A program that keeps st_ino in a double
// would then take different files for hard links of one, and a 32-bit program's stat would fail
// (journal/decisions/inode-numbers.md).
inline constexpr const char* kInodeOption = "xino=off";

// Ends the name of a mount point during its removal.
inline constexpr const char* kOldMountSuffix = ".old";

// Returns a lock that keeps `tree` attached. Fails with `not_found` if it has been detached.
[[nodiscard]] Result<FileDescriptor> lock_tree(const TreeLayout& tree);

[[nodiscard]] bool is_mount_root(const std::filesystem::path& path);
// Creates the directory unless it exists, and returns whether something is mounted on it.
[[nodiscard]] Result<bool> prepare_mount_point(const std::filesystem::path& path);
// Returns the entries of the subdirectories kRootsName and kLayersName, relative to `directory`.
[[nodiscard]] std::vector<std::string> list_mount_points(const std::filesystem::path& directory);

// Mounts an overlay on `target`. `lower_names` are in kLayersName of the working directory, so that
// no character needs escaping. `options` are further mount options.
[[nodiscard]] Status mount_overlay(std::span<const std::string> lower_names,
                                   const std::filesystem::path& target, unsigned long flags,
                                   std::string_view options);

// Moves this process to `layer_namespace`, and mounts the layers and the root there, as far as they
// are not mounted.
[[nodiscard]] Status mount_tree(const FileDescriptor& layer_namespace, const TreeLayout& tree,
                                std::span<const std::string> lower_names);

// A late overlay would take an empty mount point for the layer, so a mount point has its name only
// while it is mounted. Renaming it needs `other_namespace`, which is either of MountNamespaces.

// Mounts each clone under its name in `directory`, and replaces any mount of that name.
[[nodiscard]] Status attach_named_mounts(MountClones clones_by_name,
                                         const std::filesystem::path& directory,
                                         const FileDescriptor& other_namespace);

// Unmounts and removes each of `relative_paths` that exists in `directory`. Open files stay usable.
[[nodiscard]] Status remove_mount_points(const std::filesystem::path& directory,
                                         std::span<const std::string> relative_paths);

// The same, but no container can make it wait indefinitely.
[[nodiscard]] Status detach_mount_points(const std::filesystem::path& directory,
                                         std::span<const std::string> paths);

// Renames the mounts among `relative_paths`, and calls `remove_paths`, which is one of the two
// functions above. If a mount point cannot be renamed, it stays mounted and the call fails.
[[nodiscard]] Status remove_host_mount_points(const std::filesystem::path& directory,
                                              std::vector<std::string> relative_paths,
                                              const FileDescriptor& other_namespace,
                                              decltype(remove_mount_points)& remove_paths);

// Removes the mount points of all layers and roots from `other_namespace`, which detaches their
// mounts. It needs no rename, and so no free space.
[[nodiscard]] Status unlink_host_mount_points(const std::filesystem::path& directory,
                                              const FileDescriptor& other_namespace);

// Detaches all layers and roots in `layer_namespace`, if that is open.
[[nodiscard]] Status empty_layer_namespace(const FileDescriptor& layer_namespace);

}  // namespace rackpool::mount
