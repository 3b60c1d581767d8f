// One run of the simulator. It depends on its arguments and the enabled mutants only.
#pragma once

#include "simulator/rack/world.h"

namespace rackpool::simulation {

struct RunResult {
  std::optional<Violation> violation;
  std::uint64_t step_count = 0;
  // Equal for two runs if they changed the pool in the same way at the same times.
  std::uint64_t history_hash = 0;
};

// Calls `script` on a task outside any node. The run ends when it returns or a checker fails, and
// leaks the memory of its nodes. `trace_stream` may be null.
RunResult run_script(const Configuration& configuration, std::ostream* trace_stream,
                     const std::function<void(World&)>& script);

// Runs the configuration's random workload and faults, and then the healthy phase.
RunResult run_random_rack(const Configuration& configuration, std::ostream* trace_stream);

}  // namespace rackpool::simulation
