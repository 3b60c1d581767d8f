// Runs a command so that none of its processes outlives its lock, even if this process, the
// supervisor or the node is stopped or killed. See journal/decisions/lock-command.md.
#pragma once

#include <string>
#include <vector>

#include "tools/cli/lock_lease.h"

namespace rackpool::cli {

// Forks a supervisor, which runs `arguments` under `lease`, releases it and returns the command's
// exit code. It first kills all descendants if the lock is lost, a signal ends the command, or the
// caller's process (the client) dies or stays paused. The client passes signals on and exits with
// the supervisor's code. The call fails with `fenced` if the lock was lost. The caller must have
// only one thread.
[[nodiscard]] Result<int> supervise_command(const std::vector<std::string>& arguments,
                                            LockLease& lease);

}  // namespace rackpool::cli
