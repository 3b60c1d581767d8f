// Recovers the values of the index levels that the directory of a pool file has lost.
#pragma once

#include <optional>

#include "core/fabric/pool_file/pool_file.h"

namespace rackpool {

// Links each value again that only a segment with the label of a level references, but no level of
// the directory. It adds a level of free segments for them, and leaves a valid directory without a
// pending level. It overwrites neither a value nor such a segment, so it can be repeated after an
// interruption. Returns nullopt if it has recovered all, or else a lower bound of the lost values.
[[nodiscard]] Result<std::optional<std::uint64_t>> recover_lost_levels(const PoolFile& file);

}  // namespace rackpool
