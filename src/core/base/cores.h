#pragma once

#include <sched.h>

#include <cstdint>

namespace rackpool {

// The number of cores on which the calling thread may run.
[[nodiscard]] inline std::uint32_t get_core_count() {
  cpu_set_t cores;
  return ::sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
}

}  // namespace rackpool
