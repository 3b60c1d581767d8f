// Threads outside the simulated layers. The standard library reports a thread limit and a failed
// allocation with exceptions. These functions return them as errors, so that none is lost in a
// future or ends the process.
#pragma once

#include <atomic>
#include <system_error>
#include <thread>
#include <vector>

#include "core/base/errors.h"

namespace rackpool {

// Returns the Result of `function`, or its exception as an `io_error`. A function without a return
// value gives a Status.
template <typename Function>
[[nodiscard]] auto catch_exceptions(Function&& function) {
  if constexpr (std::is_void_v<decltype(function())>) {
    return catch_exceptions([&] { return function(), Status{}; });
  } else {
    try {
      return function();
    } catch (const std::bad_alloc&) {
      return decltype(function())(make_error(ErrorCode::io_error, "cannot allocate memory"));
    } catch (const std::exception& error) {
      return decltype(function())(make_error(ErrorCode::io_error, error.what()));
    }
  }
}

// Sets `thread` to a new thread that runs `body`, or fails with `io_error`.
template <typename Body>
[[nodiscard]] Status start_thread(std::jthread& thread, Body&& body) try {
  thread = std::jthread(std::forward<Body>(body));
  return {};
} catch (const std::system_error& error) {
  return make_error(ErrorCode::io_error, concatenate("cannot create a thread: ", error.what()));
}

// Calls `run_step` with each index below `step_count`, on this thread and on up to
// `max_thread_count` - 1 others. Returns the error or the exception of the lowest index that
// failed.
template <typename RunStep>
[[nodiscard]] Status run_in_parallel(std::size_t step_count, std::size_t max_thread_count,
                                     const RunStep& run_step) {
  std::vector<Status> statuses(step_count);
  std::atomic<std::size_t> next_index = 0;
  const auto run_steps = [&] {
    for (std::size_t index = next_index++; index < step_count; index = next_index++) {
      statuses[index] = catch_exceptions([&] { return run_step(index); });
    }
  };
  {
    std::vector<std::jthread> threads;
    while (threads.size() + 1 < std::min(step_count, max_thread_count) && next_index < step_count) {
      // At the thread limit, the existing threads run every step.
      if (!start_thread(threads.emplace_back(), run_steps)) break;
    }
    run_steps();
  }
  for (Status& status : statuses) RACKPOOL_TRY(status);
  return {};
}

}  // namespace rackpool
