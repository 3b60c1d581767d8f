// Keeps the file kDeviceListPath of a node's rack directory.
#pragma once

#include <functional>
#include <thread>

#include "rackpool/node.h"

namespace rackpool::device {

// Returns a thread that records the addresses of all devices whenever the pool of `node` uses none
// of those that `location` lists. There is no thread unless it lists several. `node` must outlive
// it. `on_error` gets the first of a series of failures.
[[nodiscard]] std::jthread start_device_list_writer(Node& node, const PoolLocation& location,
                                                    std::function<void(const Error&)> on_error);

}  // namespace rackpool::device
