#pragma once

#include "core/fabric/pool_file/pool_file.h"

namespace rackpool {

// The executor of a `file` pool outlasts its last node, and then marks the file as clean. Waits for
// that, unless the pool is still in use. It also calls `wait_for_next_executor`.
[[nodiscard]] Status wait_for_exited_nodes(const PoolFile& file);

// If the file's executor was killed while nodes still use the pool, gives a standby or those nodes
// time to replace it. A command that became the writer first would cost them their leases.
void wait_for_next_executor(const PoolFile& file);

}  // namespace rackpool
