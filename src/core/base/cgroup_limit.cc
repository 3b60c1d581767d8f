#include "core/base/cgroup_limit.h"

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>

#include "core/base/host_memory.h"

namespace rackpool {
namespace {

// `controller` names a cgroup v1 hierarchy, or is empty for cgroup v2.
std::uint64_t read_lowest_limit(const std::string& controller, const char* file_name) {
  const std::string separator = ":" + controller + ":";
  std::filesystem::path cgroup = "/";
  std::ifstream memberships("/proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    line.erase(0, line.find(':'));
    if (line.starts_with(separator)) cgroup = line.substr(separator.size());
  }
  std::uint64_t lowest_limit = UINT64_MAX;
  std::filesystem::path directory = "/sys/fs/cgroup/" + controller;
  for (const auto& component : cgroup) {
    directory /= component.relative_path();
    // Without a limit, the file holds "max".
    if (std::uint64_t limit = 0; std::ifstream(directory / file_name) >> limit) {
      lowest_limit = std::min(lowest_limit, limit);
    }
  }
  return lowest_limit;
}

}  // namespace

std::uint64_t read_cgroup_memory_limit() { return read_lowest_limit("", "memory.max"); }

std::uint64_t read_cgroup_thread_limit() {
  return std::min(read_lowest_limit("", "pids.max"), read_lowest_limit("pids", "pids.max"));
}

std::uint64_t read_available_memory_bytes() {
  return std::min(read_memory_bytes("MemAvailable"), read_cgroup_memory_limit());
}

}  // namespace rackpool
