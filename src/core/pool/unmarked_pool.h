// Accepts a pool file that version 0.1.0 stopped cleanly, but neither synchronised nor marked.
#pragma once

#include "core/fabric/pool_file/pool_file.h"

namespace rackpool {

// Verifies every object, raises the fencing tokens and marks `file` as synchronised. Fails with
// `corrupt` and changes nothing if the file is torn.
[[nodiscard]] Status accept_unmarked_pool(const PoolFile& file);

}  // namespace rackpool
