// Decides which pool a starting command uses, and whether it may create one.
//
// Invariants:
// 1. A rack directory names one pool, from the start that validated it until `down`.
// 2. No pool is created while it names another, unless that one was in memory and is gone.
//    For a user other than root, the machine must also have restarted.
// 3. Its location changes only while no other process of the rack depends on it.
#pragma once

#include "tools/rack/rack_change.h"

namespace rackpool::rack {

// For `up` and `pool`. Returns the options of the pool of `settings`, which it creates if that is
// missing. It does not publish a pool file.
[[nodiscard]] Result<PoolOptions> provide_pool(RackChange& change,
                                               const daemon::Settings& settings);
// For `format`, which alone creates a pool on the DAX device `settings.pool_file`. Fails with
// `conflict` if the device's first 2 MiB are not zero, or if `rack` still names it.
[[nodiscard]] Status format_device(const daemon::RackLayout& rack,
                                   const daemon::Settings& settings);
// Whether `settings` select the pool that `rack` names.
[[nodiscard]] bool is_current_pool(const daemon::RackLayout& rack,
                                   const daemon::Settings& settings);
// Makes `rack` name the pool that `provide_pool` returned. With the TCP transport, nobody can join
// it until the address of its pool process is published.
[[nodiscard]] Status publish_pool(const daemon::RackLayout& rack, const daemon::Settings& settings);

// For `node`. Returns the status of the pool at `settings.pool_address` or in `rack`, or nullopt if
// its pool process is unreachable or the node's previous start has checked the same settings.
[[nodiscard]] Result<std::optional<PoolStatus>> check_node_settings(
    const daemon::RackLayout& rack, const daemon::Settings& settings);
// For a node with a `pool_address`. `status` is the result of `check_node_settings`.
[[nodiscard]] Status select_remote_pool(const daemon::RackLayout& rack,
                                        const daemon::Settings& settings,
                                        const std::optional<PoolStatus>& status);
// For a node without one.
[[nodiscard]] Status select_local_pool(const daemon::RackLayout& rack,
                                       const daemon::Settings& settings);

}  // namespace rackpool::rack
