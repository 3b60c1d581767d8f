#pragma once

#include "simulator/rack/rack.h"

namespace rackpool::simulation {

// Ends a run whose faults are undone and whose clients have stopped. Every node must work again,
// the pool must be consistent and sealed, and after every key is erased and every page evicted,
// every byte must be allocatable. Finally checks the linearizability of the whole history.
void run_healthy_phase(World& world, Rack& rack);

}  // namespace rackpool::simulation
