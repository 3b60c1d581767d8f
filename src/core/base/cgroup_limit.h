// The limits of this process's cgroup, in the hierarchy of version 1 or 2.
#pragma once

#include <cstdint>
#include <filesystem>

namespace rackpool {

// The memory that an allocation leaves to the heaps, page tables and sockets of running processes.
enum class MemoryHeadroom : std::uint8_t {
  none,
  // For memory that was held before a restart, when those processes may have been smaller.
  half,
  // 64 MiB, and 1/128 of the limit.
  full,
};

// Returns the lowest memory limit of this process's cgroup and its ancestors, or UINT64_MAX.
[[nodiscard]] std::uint64_t read_cgroup_memory_limit();
// Returns the lowest pids.max likewise.
[[nodiscard]] std::uint64_t read_cgroup_thread_limit();
// Returns the memory that this process can allocate before its machine, its cgroup or an ancestor
// invokes the OOM killer, less `headroom`. /proc and /sys are below `root_directory`.
[[nodiscard]] std::uint64_t read_available_memory_bytes(
    MemoryHeadroom headroom = MemoryHeadroom::none,
    const std::filesystem::path& root_directory = "/");

}  // namespace rackpool
