// Grows the pool and the node count to those of the configuration, while the rack works and fails.
#pragma once

#include "simulator/rack/rack.h"

namespace rackpool::simulation {

// Stands for the FileGrower of the executor's process.
void start_storage_growth(World& world);
// Makes `process`, which has just joined, request the next steps, as `rackpool resize` does.
void start_resize_command(World& world, Rack& rack, NodeProcess& process);
[[nodiscard]] bool has_final_size(const World& world);

}  // namespace rackpool::simulation
