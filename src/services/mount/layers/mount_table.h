// Finding the overlays of trees in the kernel's mount tables, by their markers. No function here
// accesses a mount.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <mutex>
#include <set>
#include <unordered_map>

#include "core/base/runtime.h"
#include "services/mount/layers/mount_layout.h"

#include "services/mount/layers/process_mounts.h"

namespace rackpool::mount {

// The overlay that is a thread's root.
struct ContainerRoot {
  // 0 if the thread is in no container of a tree.
  std::uint64_t tree_number = 0;
  // Differs between the containers of a tree.
  std::size_t container_hash = 0;
};

// Thread-safe.
class ContainerRootCache {
 public:
  [[nodiscard]] ContainerRoot find_root(pid_t thread_id);

 private:
  std::mutex mutex_;
  std::unordered_map<pid_t, ContainerRoot> roots_;
  TimePoint expiry_time_;
};

// Returns the number of the tree whose marker is the bottom layer of `overlay`, or zero.
[[nodiscard]] std::uint64_t get_tree_number(const MountEntry& overlay);

// Returns the trees of MountOptions::directory that containerd has an overlay of, in this mount
// namespace.
[[nodiscard]] std::set<std::uint64_t> list_overlaid_trees(const std::filesystem::path& directory);

// Whether any process has a mount of the tree's root that may be a volume, and not just a copy of
// the host's. It reads the table of every mount namespace.
[[nodiscard]] bool has_bind_mount_of_root(const TreeLayout& tree);

}  // namespace rackpool::mount
