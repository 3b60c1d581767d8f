// Finds the running containers whose root file systems are snapshots of a rack. It reads /proc, so
// it needs neither containerd nor a live node.
#pragma once

#include <vector>

#include "daemon/layout.h"
#include "rack/process.h"

namespace rackpool::rack {

struct ContainerdContainers {
  std::size_t container_count = 0;
  std::vector<Process> processes;
};

[[nodiscard]] ContainerdContainers find_containerd_containers(const daemon::RackLayout& rack);

}  // namespace rackpool::rack
