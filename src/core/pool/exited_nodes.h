#pragma once

#include "core/fabric/pool_file/pool_file.h"

namespace rackpool {

// The executor of a `file` pool outlasts its last node, and then marks the file as clean. Waits for
// that, unless the pool is still in use.
[[nodiscard]] Status wait_for_exited_nodes(const PoolFile& file);

}  // namespace rackpool
