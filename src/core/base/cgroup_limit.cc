#include "core/base/cgroup_limit.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <optional>
#include <string>
#include <vector>

#include "core/base/host_memory.h"

namespace rackpool {
namespace {

namespace fs = std::filesystem;

struct MemoryHierarchy {
  // It names a cgroup v1 hierarchy, or is empty for cgroup v2.
  const char* controller;
  const char* limit_file_name;
  const char* usage_file_name;
  // The fields of memory.stat that the kernel reclaims under pressure. They exclude tmpfs.
  std::array<std::string_view, 3> reclaimable_field_names;
};

constexpr std::array kMemoryHierarchies{
    MemoryHierarchy{
        "", "memory.max", "memory.current", {"active_file", "inactive_file", "slab_reclaimable"}},
    MemoryHierarchy{"memory",
                    "memory.limit_in_bytes",
                    "memory.usage_in_bytes",
                    {"total_active_file", "total_inactive_file"}}};

// Returns the directories of this process's cgroup and its ancestors. In a container, only some of
// them may exist.
std::vector<fs::path> list_cgroup_directories(const std::string& controller,
                                              const fs::path& root_directory = "/") {
  const std::string separator = ":" + controller + ":";
  fs::path cgroup = "/";
  std::ifstream memberships(root_directory / "proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    line.erase(0, line.find(':'));
    if (line.starts_with(separator)) cgroup = line.substr(separator.size());
  }
  std::vector<fs::path> directories;
  fs::path directory = root_directory / "sys/fs/cgroup" / controller;
  for (const auto& component : cgroup)
    directories.push_back(directory /= component.relative_path());
  return directories;
}

// Without a limit, the file is missing, or holds "max", or in cgroup v1 almost INT64_MAX.
std::optional<std::uint64_t> read_count(const fs::path& path) {
  std::uint64_t count = 0;
  if (std::ifstream(path) >> count && count < std::uint64_t{1} << 62) return count;
  return std::nullopt;
}

std::uint64_t read_lowest_limit(const std::string& controller, const char* file_name) {
  std::uint64_t lowest_limit = UINT64_MAX;
  for (const fs::path& directory : list_cgroup_directories(controller))
    lowest_limit = std::min(lowest_limit, read_count(directory / file_name).value_or(UINT64_MAX));
  return lowest_limit;
}

std::uint64_t subtract_saturating(std::uint64_t minuend, std::uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

std::uint64_t read_unreclaimable_bytes(const MemoryHierarchy& hierarchy,
                                       const fs::path& directory) {
  std::uint64_t usage_bytes = read_count(directory / hierarchy.usage_file_name).value_or(0);
  std::ifstream statistics(directory / "memory.stat");
  std::string field_name;
  for (std::uint64_t bytes = 0; statistics >> field_name >> bytes;) {
    if (std::ranges::count(hierarchy.reclaimable_field_names, field_name) != 0)
      usage_bytes = subtract_saturating(usage_bytes, bytes);
  }
  return usage_bytes;
}

std::uint64_t get_headroom_bytes(MemoryHeadroom headroom, std::uint64_t limit_bytes) {
  if (headroom == MemoryHeadroom::none) return 0;
  const std::uint64_t full_bytes = (std::uint64_t{64} << 20) + limit_bytes / 128;
  return headroom == MemoryHeadroom::half ? full_bytes / 2 : full_bytes;
}

}  // namespace

std::uint64_t read_cgroup_memory_limit() {
  std::uint64_t lowest_limit = UINT64_MAX;
  for (const MemoryHierarchy& hierarchy : kMemoryHierarchies) {
    lowest_limit =
        std::min(lowest_limit, read_lowest_limit(hierarchy.controller, hierarchy.limit_file_name));
  }
  return lowest_limit;
}

std::uint64_t read_cgroup_thread_limit() {
  return std::min(read_lowest_limit("", "pids.max"), read_lowest_limit("pids", "pids.max"));
}

std::uint64_t read_available_memory_bytes(MemoryHeadroom headroom, const fs::path& root_directory) {
  const fs::path memory_info_path = root_directory / "proc/meminfo";
  std::uint64_t available_bytes = subtract_saturating(
      read_memory_bytes("MemAvailable", memory_info_path),
      get_headroom_bytes(headroom, read_memory_bytes("MemTotal", memory_info_path)));
  for (const MemoryHierarchy& hierarchy : kMemoryHierarchies) {
    for (const fs::path& directory :
         list_cgroup_directories(hierarchy.controller, root_directory)) {
      const std::optional<std::uint64_t> limit = read_count(directory / hierarchy.limit_file_name);
      if (!limit) continue;
      const std::uint64_t used_bytes =
          read_unreclaimable_bytes(hierarchy, directory) + get_headroom_bytes(headroom, *limit);
      available_bytes = std::min(available_bytes, subtract_saturating(*limit, used_bytes));
    }
  }
  return available_bytes;
}

}  // namespace rackpool
