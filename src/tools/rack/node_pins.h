// Releases the segments that a stopped node has pinned in a native pool for its zero-copy mounts.
#pragma once

#include <vector>

#include "rackpool/result.h"
#include "services/daemon/layout.h"

namespace rackpool::rack {

// Returns the local nodes that have pins of this host. There are none unless the pool is native.
[[nodiscard]] std::vector<NodeId> list_pinning_nodes(const daemon::RackLayout& rack);

// Starts a process that ends the users of the node's layers if the device loses its pool, as the
// keeper does. It exits once no layer is in use.
[[nodiscard]] Status start_layer_monitor(const daemon::RackLayout& rack, NodeId node_id);

// Fails with `conflict` while a layer of the node is in use on this host, or if the pins belong to
// another host that is running. It needs a pool process.
[[nodiscard]] Status release_node_pins(const daemon::RackLayout& rack, NodeId node_id);

}  // namespace rackpool::rack
