// The random operations of one client.
#pragma once

#include "simulator/rack/client.h"

namespace rackpool::simulation {

// Adds the keys and page sources of the configuration to the checkers.
void create_keys(World& world);

// Issues operations until `should_stop` returns true.
void run_workload(World& world, Node& node, const std::function<bool()>& should_stop);

// Requests larger indexes at random times, until `should_stop` returns true.
void run_growth(World& world, Node& node, const std::function<bool()>& should_stop);

}  // namespace rackpool::simulation
