// When a `file` pool has an executor. File locks decide that, so that no process depends on another
// that may be paused.
//
// 1. An executor holds kServerLock for its whole life, and kServingLock between the start and the
//    end of its WriteSession. A paused one is killed by its KillTimer.
// 2. Any process that waits for an answer and finds kServerLock free starts an executor.
// 3. An executor ends once the pool is not in use.
#pragma once

#include "core/fabric/pool_file/pool_file.h"

namespace rackpool {

// Whether an attached incarnation holds its lock, or a process is sending a host request. Locks of
// `file` itself do not count.
[[nodiscard]] bool is_pool_in_use(const PoolFile& file);

// Whether `file` has an open session that no executor or node is going to end.
[[nodiscard]] Result<bool> is_session_abandoned(const PoolFile& file);

// Returns once no executor of a `file` pool exists, or the pool is in use. After the pool's last
// node has ended, the file is then marked as clean, unless its executor has failed.
void wait_for_unused_executor(const PoolFile& file);

}  // namespace rackpool
