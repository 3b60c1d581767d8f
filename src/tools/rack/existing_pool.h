// Compares the operator's settings with a pool that already exists.
#pragma once

#include "services/daemon/layout.h"
#include "services/daemon/settings.h"

namespace rackpool::rack {

// Fails with `invalid_argument` if a key in `settings.explicit_keys` has another value than in
// `existing`, and than at any earlier time in the life of that pool.
[[nodiscard]] Status check_pool_matches(const daemon::RackLayout& rack, daemon::Settings settings,
                                        const PoolOptions& existing);

}  // namespace rackpool::rack
