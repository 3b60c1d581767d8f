#include "services/mount/idle_trees.h"

#include <algorithm>

#include "core/base/cgroup_limit.h"
#include "core/base/host_memory.h"

namespace rackpool::mount {
namespace {

// The kernel reclaims a tree's cached files by itself, but neither the copy of its metadata nor
// its tables, which are several times as large. Idle trees get an eighth of the copies' budget.
constexpr std::uint64_t kMemoryPerMetadataByte = 512;
constexpr std::uint64_t kFileSystemBytesPerMetadataByte = 64;
// Memory is short if less than this fraction of it is available.
constexpr std::uint64_t kShortMemoryDivisor = 10;

}  // namespace

NodeResources NodeResources::measure(const std::filesystem::path& directory) {
  std::error_code error;
  return {.memory_bytes = read_memory_bytes("MemTotal"),
          .available_memory_bytes = read_memory_bytes("MemAvailable"),
          .cgroup_limit_bytes = read_cgroup_memory_limit(),
          .file_system_bytes = std::filesystem::space(directory, error).capacity};
}

std::vector<TreeKey> select_trees_to_unmount(std::vector<IdleTree> trees,
                                             const NodeResources& resources) {
  std::ranges::sort(trees, {}, &IdleTree::idle_duration);
  const bool is_memory_short =
      resources.available_memory_bytes < resources.memory_bytes / kShortMemoryDivisor;
  const std::uint64_t budget_bytes = std::min(
      std::min(resources.memory_bytes, resources.cgroup_limit_bytes) / kMemoryPerMetadataByte,
      resources.file_system_bytes / kFileSystemBytesPerMetadataByte);
  std::vector<TreeKey> keys;
  std::uint64_t kept_bytes = 0;
  std::size_t kept_count = 0;
  for (const IdleTree& tree : trees) {
    if (is_memory_short || !tree.is_worth_keeping || kept_count == kMaxIdleTreeCount ||
        kept_bytes + tree.metadata_bytes > budget_bytes) {
      keys.push_back(tree.key);
    } else {
      kept_bytes += tree.metadata_bytes;
      ++kept_count;
    }
  }
  return keys;
}

}  // namespace rackpool::mount
