// Running independent steps on temporary threads, outside the simulated layers.
#pragma once

#include <atomic>
#include <system_error>
#include <thread>
#include <vector>

#include "core/base/errors.h"

namespace rackpool {

// Calls `run_step` with each index below `step_count`, on this thread and on up to
// `max_thread_count` - 1 others. Returns the error of the lowest index that failed.
template <typename RunStep>
[[nodiscard]] Status run_in_parallel(std::size_t step_count, std::size_t max_thread_count,
                                     const RunStep& run_step) {
  std::vector<Status> statuses(step_count);
  std::atomic<std::size_t> next_index = 0;
  const auto run_steps = [&] {
    for (std::size_t index = next_index++; index < step_count; index = next_index++) {
      statuses[index] = run_step(index);
    }
  };
  {
    std::vector<std::jthread> threads;
    try {
      while (threads.size() + 1 < std::min(step_count, max_thread_count) &&
             next_index < step_count) {
        threads.emplace_back(run_steps);
      }
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
      // At the thread limit, the existing threads run every step.
    }
    run_steps();
  }
  for (Status& status : statuses) RACKPOOL_TRY(status);
  return {};
}

}  // namespace rackpool
