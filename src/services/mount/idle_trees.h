// Which trees without containers stay mounted, with the kernel's cache of their files, before
// MountOptions::idle_timeout has passed. See journal/decisions/warm-nodes.md.
#pragma once

#include <filesystem>
#include <vector>

#include "core/base/runtime.h"
#include "services/mount/tree_record.h"

namespace rackpool::mount {

// A tree that has been idle for less than this stays mounted even if memory is short.
inline constexpr Duration kMinIdleDuration = std::chrono::minutes(5);
inline constexpr std::size_t kMaxIdleTreeCount = 64;

struct IdleTree {
  TreeKey key;
  Duration idle_duration{};
  std::uint64_t metadata_bytes = 0;
  // False if its image is gone from the node, or if it pins pages of the pool.
  bool is_worth_keeping = true;
};

struct NodeResources {
  // `directory` has the node's tables.
  [[nodiscard]] static NodeResources measure(const std::filesystem::path& directory);

  std::uint64_t memory_bytes = 0;
  std::uint64_t available_memory_bytes = 0;
  std::uint64_t cgroup_limit_bytes = UINT64_MAX;
  std::uint64_t file_system_bytes = 0;
};

// Returns the trees to unmount now. All `trees` have been idle for kMinIdleDuration. It keeps the
// most recently used ones.
[[nodiscard]] std::vector<TreeKey> select_trees_to_unmount(std::vector<IdleTree> trees,
                                                           const NodeResources& resources);

}  // namespace rackpool::mount
