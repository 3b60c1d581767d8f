// Converts a rack's pool of one device to several. Each shard becomes the saved memory of a device,
// which then starts as after a restart of all devices. Each function needs the rack's lock.
//
// Invariants:
// 1. The original is unchanged until all copies and their snapshots are complete. One write then
//    retires it, so that only `rackpool restore` accepts it.
// 2. The conversion's record exists from before the first copy until the original is removed. No
//    device starts meanwhile, so the copies can be discarded until the original is retired.
#pragma once

#include "services/daemon/layout.h"
#include "services/daemon/settings.h"

namespace rackpool::rack {

// Whether the rack names a pool of one device. Its file may be missing.
[[nodiscard]] bool has_single_device_pool(const daemon::RackLayout& rack);

// Returns the options of the pool. All shards go to `only_device`, or else to their preferred ones.
[[nodiscard]] Result<PoolOptions> convert_pool(const daemon::RackLayout& rack,
                                               const daemon::Settings& settings,
                                               std::optional<std::uint32_t> only_device);

// Completes or undoes a conversion that was interrupted, if there is one.
[[nodiscard]] Status end_conversion(const daemon::RackLayout& rack);

}  // namespace rackpool::rack
