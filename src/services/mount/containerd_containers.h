// The running containers whose root file systems are snapshots of a node. They are found in /proc,
// which needs neither containerd nor a live node.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <vector>

namespace rackpool::mount {

struct ContainerSelection {
  // The snapshotters' directories.
  std::vector<std::filesystem::path> snapshots_directories;
  // Whether to omit the containers whose layers containerd has all unpacked on the node's disk,
  // unless their pod has an image volume from the pool.
  bool needs_pool_layer = false;
  // Whether only the overlays of `mark_lost_overlays` count as having a pool layer.
  bool needs_lost_mark = false;
};

[[nodiscard]] std::size_t count_containerd_containers(const ContainerSelection& selection);
// Sends SIGKILL to their processes, and returns the number of containers. Without this, a container
// that has lost its mount would be reported as running and never be restarted.
std::size_t kill_containerd_containers(const ContainerSelection& selection);

// Marks the snapshots' overlays that have a pool layer, since a container that is starting has no
// process yet. A mark outlasts this process, but not its overlay.
void mark_lost_overlays(const std::filesystem::path& snapshots_directory);
// Marks only the overlays of trees other than `tree_numbers`, and returns their number.
std::size_t mark_overlays_of_other_trees(const std::filesystem::path& snapshots_directory,
                                         const std::set<std::uint64_t>& tree_numbers);
// Marks only the overlays of that tree.
void mark_overlays_of_tree(const std::filesystem::path& snapshots_directory,
                           std::uint64_t tree_number);

// Kills the containers on marked overlays. Returns their number, or nullopt if no overlay is
// marked.
std::optional<std::size_t> kill_marked_containers(const std::filesystem::path& snapshots_directory);

}  // namespace rackpool::mount
