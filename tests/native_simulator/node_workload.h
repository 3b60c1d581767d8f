// What the threads of a node do with its native port, and what each result must be.
#pragma once

#include <set>

#include "core/fabric/port.h"
#include "native_simulator/device_checker.h"

namespace rackpool::simulation {

struct WorkloadContext {
  Recorder& recorder;
  Random& random;
  DeviceChecker& device;
  // The chance that an operation is a revocation. With none, and with no other fault of a node,
  // every operation must succeed.
  std::uint64_t revocation_percent = 0;
  bool expects_no_detachment = false;
  // The limit of the random pause after each operation.
  Duration max_pause{1};
  // What the increments of the shared counter have returned.
  std::set<std::uint64_t> shared_results;
};

// Performs `operation_count` random operations, or fewer if the port is detached.
void run_node_thread(WorkloadContext& context, Port& port, std::uint64_t operation_count);

}  // namespace rackpool::simulation
