// Keeps the file kDeviceListPath of a node's rack directory.
#pragma once

#include <thread>

#include "rackpool/node.h"

namespace rackpool::daemon {

// Returns a thread that records the addresses of all devices whenever the pool of `node` uses none
// of those that `location` lists. There is no thread unless it lists several. `node` must outlive
// it.
[[nodiscard]] std::jthread start_device_list_writer(Node& node, const PoolLocation& location);

}  // namespace rackpool::daemon
