// Adds and drains the devices of a running pool. A function only requests one change of the shard
// map, and then watches the devices move the replicas. So its process may end at any time.
#pragma once

#include <functional>

#include "services/device/device_status.h"

namespace rackpool::device {

// Receives a line whenever the progress has changed.
using ProgressHandler = std::function<void(const std::string&)>;

// Returns a status that has a map, of an available pool.
[[nodiscard]] Result<DeviceSetStatus> load_changeable_pool(const PoolLocation& location);

// Puts the running device at `address` to use, or ends its drain. Returns its id once it holds its
// share of the pool.
[[nodiscard]] Result<DeviceId> add_device(const PoolLocation& location, const std::string& address,
                                          const ProgressHandler& report_progress);
// Returns once the pool needs nothing of `device`, which may have failed. Fails with `full`, and
// changes nothing, if the other devices are too few or too small.
[[nodiscard]] Status drain_device(const PoolLocation& location, DeviceId device,
                                  const ProgressHandler& report_progress);

}  // namespace rackpool::device
