// Mounting layers with EROFS and merging them with overlayfs.
//
// The kernel reads a layer's image while it mounts it, and waits for pending reads while it
// unmounts it. The process that serves the images must therefore call no function here that mounts
// or unmounts, unless the FUSE connection is aborted.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "rackpool/result.h"
#include "services/mount/layers/mount_layout.h"

namespace rackpool::mount {

// One layer in the record of a tree.
struct LayerEntry {
  std::uint64_t number = 0;
  // LayerTree::get_identity in hexadecimal.
  std::string identity;
  bool has_32_bit_program = false;
};

// The top layer is first.
[[nodiscard]] Result<std::vector<LayerEntry>> read_layer_list(const TreeLayout& tree);
[[nodiscard]] Status write_layer_list(const TreeLayout& tree, std::span<const LayerEntry> layers);

// What every overlay of one tree has in its mount options.
struct OverlayPlan {
  // Names in the layers directory, top layer first. The last is the tree's marker.
  std::vector<std::string> lower_names;
  std::string inode_option;
};

[[nodiscard]] Result<OverlayPlan> plan_overlay(const TreeLayout& tree);

// Creates the directory unless it exists, and returns whether something is mounted on it.
[[nodiscard]] Result<bool> prepare_mount_point(const std::filesystem::path& path);

// Mounts an overlay of `tree` on `target`. `layers_path` leads to the tree's layers directory, and
// has no character that a mount option would have to escape. `options` are further mount options.
[[nodiscard]] Status mount_overlay(const TreeLayout& tree, const std::filesystem::path& layers_path,
                                   const std::filesystem::path& target, unsigned long flags,
                                   std::string_view options);

// Mounts the layers and the root, as far as they are not mounted. It changes the working directory.
[[nodiscard]] Status mount_tree(const TreeLayout& tree);

// Unmounts and removes each of `mount_points` that exists. Open files stay usable.
[[nodiscard]] Status remove_mount_points(std::span<const std::filesystem::path> mount_points);

}  // namespace rackpool::mount
