// Renders a PoolStatus for `status` and `top`.
#pragma once

#include <string>

#include "rackpool/pool.h"
#include "services/daemon/layout.h"

namespace rackpool::cli {

// Lines about the whole pool.
[[nodiscard]] std::string format_pool_summary(const PoolStatus& status);
// One row for each of `nodes`, under a header.
[[nodiscard]] std::string format_node_table(const daemon::RackLayout& rack,
                                            std::span<const NodeStatus> nodes);
[[nodiscard]] std::string format_status_json(const daemon::RackLayout& rack,
                                             const PoolStatus& status);

}  // namespace rackpool::cli
