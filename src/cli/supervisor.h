// Runs a command so that none of its processes outlives this one, even if this one gets SIGKILL.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/runtime.h"
#include "rackpool/result.h"

namespace rackpool::cli {

// A condition under which the command may keep running.
struct RunCondition {
  // `is_met` is called when `descriptor` is readable, or has not been for `poll_timeout`.
  int descriptor = -1;
  Duration poll_timeout{};
  std::function<bool(bool is_readable)> is_met;
};

// Forks a supervisor, which runs `arguments` and is the only process in which this call returns.
// The caller's process passes signals on to it and exits with its code. The result is the command's
// exit code. The supervisor kills all of its descendants before it returns if the caller's process
// dies, `condition` fails, or a signal ends the command. The caller must have only one thread.
[[nodiscard]] Result<int> supervise_command(const std::vector<std::string>& arguments,
                                            const RunCondition& condition);

}  // namespace rackpool::cli
