// The time source of the services. A class with a timeout or an expiry takes a `Clock&`, so that
// its tests can pass the ManualClock of tests/support/manual_clock.h.
#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <stop_token>

#include "core/base/runtime.h"

namespace rackpool {

using WallTime = std::chrono::system_clock::time_point;

// Thread-safe.
class Clock {
 public:
  virtual ~Clock() = default;

  // Monotonic time, for timeouts within one process.
  [[nodiscard]] virtual TimePoint get_time() = 0;
  // Calendar time, for values that are stored or sent. It can step backwards.
  [[nodiscard]] virtual WallTime get_wall_time() = 0;

  // Like std::condition_variable_any::wait_until, with `deadline` on this clock. Blocks until
  // `is_ready` returns true, `deadline` passes or a stop is requested, and returns `is_ready()`.
  virtual bool wait_until(std::condition_variable_any& condition,
                          std::unique_lock<std::mutex>& lock, const std::stop_token& stop_token,
                          TimePoint deadline, const std::function<bool()>& is_ready) = 0;

  // Both return false if a stop was requested.
  bool sleep_until(TimePoint deadline, const std::stop_token& stop_token = {});
  bool sleep_for(Duration duration, const std::stop_token& stop_token = {}) {
    return sleep_until(add_saturating(get_time(), duration), stop_token);
  }
};

// The operating system's clocks.
[[nodiscard]] Clock& get_system_clock();

}  // namespace rackpool
