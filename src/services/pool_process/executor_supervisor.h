// The pool process of a native pool runs its executor as a child, and replaces that child at once
// if it is killed. The child's KillTimer turns a pause into a kill.
#pragma once

#include <csignal>
#include <filesystem>
#include <functional>

#include "rackpool/result.h"

namespace rackpool::native {

// The executor gets these signals, which are blocked, when it must stop cleanly and when the pool
// process has died. It ignores the pool process's own stop signals.
inline constexpr int kStopSignal = SIGUSR1;
inline constexpr int kOrphanSignal = SIGUSR2;

// Calls `run_executor` in a child process, and returns the exit code of the first child that exits.
// Its argument is true in each child but the first. `stop_signals` are blocked, and are forwarded
// as kStopSignal. The calling process must have one thread.
[[nodiscard]] Result<int> supervise_executor(const std::filesystem::path& pool_file,
                                             const sigset_t& stop_signals,
                                             const std::function<int(bool)>& run_executor);

}  // namespace rackpool::native
