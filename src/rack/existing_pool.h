// Compares the operator's settings with a pool that already exists.
#pragma once

#include "daemon/settings.h"

namespace rackpool::rack {

// Needs no pool process.
[[nodiscard]] Result<PoolOptions> load_pool_options(const std::filesystem::path& pool_file);

// Fails with `invalid_argument` if a key in `settings.explicit_keys` has another value than in
// `existing`, the options that the pool was created with.
[[nodiscard]] Status check_pool_matches(daemon::Settings settings, const PoolOptions& existing);

}  // namespace rackpool::rack
