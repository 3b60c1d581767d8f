// Renders a PoolStatus for `status` and `top`.
#pragma once

#include <string>

#include "rackpool/pool.h"
#include "services/daemon/layout.h"
#include "services/device/device_status.h"

namespace rackpool::cli {

// Lines about the whole pool.
[[nodiscard]] std::string format_pool_summary(const PoolStatus& status);
// A line for the pool and for its index, if that is as full as the alerts allow.
[[nodiscard]] std::string format_growth_advice(const PoolStatus& status, const IndexUsage& index);
// One row for each of `nodes`, under a header.
[[nodiscard]] std::string format_node_table(const daemon::RackLayout& rack,
                                            std::span<const NodeStatus> nodes);
// A line about the pool's copies, and one row for each device under a header.
[[nodiscard]] std::string format_device_table(const daemon::RackLayout& rack,
                                              const device::DeviceSetStatus& devices);
// `status` is null if a pool of several devices is unavailable.
[[nodiscard]] std::string format_status_json(const daemon::RackLayout& rack,
                                             const PoolStatus* status,
                                             const std::optional<device::DeviceSetStatus>& devices);

}  // namespace rackpool::cli
