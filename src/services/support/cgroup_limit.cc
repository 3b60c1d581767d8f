#include "services/support/cgroup_limit.h"

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>

namespace rackpool {

std::uint64_t read_cgroup_memory_limit() {
  constexpr std::string_view kUnifiedPrefix = "0::";
  std::filesystem::path cgroup = "/";
  std::ifstream memberships("/proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    if (line.starts_with(kUnifiedPrefix)) cgroup = line.substr(kUnifiedPrefix.size());
  }
  std::uint64_t lowest_bytes = UINT64_MAX;
  for (std::filesystem::path directory = "/sys/fs/cgroup"; const auto& component : cgroup) {
    directory /= component.relative_path();
    // Without a limit, the file holds "max".
    if (std::uint64_t limit_bytes = 0; std::ifstream(directory / "memory.max") >> limit_bytes) {
      lowest_bytes = std::min(lowest_bytes, limit_bytes);
    }
  }
  return lowest_bytes;
}

}  // namespace rackpool
