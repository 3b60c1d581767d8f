#pragma once

#include "simulator/rack/world.h"

namespace rackpool::simulation {

// Issues, as the latest incarnation of `id`, stores that random bytes would never produce: a
// well-formed lease with a future epoch, extreme statistics, advisory control words, and
// forged headers in the node's writable segments.
void inject_plausible_damage(World& world, NodeId id, Random& random);
// Stores garbage to the line at `offset`, as `issuer`.
void overwrite_line(World& world, Incarnation issuer, PoolOffset offset);

}  // namespace rackpool::simulation
