// The limits of this process's cgroup.
#pragma once

#include <cstdint>

namespace rackpool {

// Returns the lowest memory.max of this process's cgroup and its ancestors. Returns UINT64_MAX if
// none has a limit, or if /sys/fs/cgroup is not the cgroup v2 hierarchy.
[[nodiscard]] std::uint64_t read_cgroup_memory_limit();
// Returns the lowest pids.max likewise, also in the cgroup v1 hierarchy.
[[nodiscard]] std::uint64_t read_cgroup_thread_limit();
// Returns the memory that this machine can still allocate, and at most the limit of the cgroup.
[[nodiscard]] std::uint64_t read_available_memory_bytes();

}  // namespace rackpool
