#pragma once

#include <algorithm>
#include <utility>

#include "core/base/runtime.h"

namespace rackpool {

// The duration of a wait, without most of any pause of the process or its machine. The waiting
// thread sleeps for less than kMaxCountedStep at a time, so a longer step was such a pause.
class RunningTime {
 public:
  static constexpr Duration kMaxCountedStep = std::chrono::milliseconds(250);

  explicit RunningTime(Runtime& runtime) : runtime_(runtime) {}

  // Ends a step, and returns the current time.
  TimePoint advance() {
    const TimePoint now = runtime_.get_time();
    duration_ += std::min(now - std::exchange(step_start_, now), kMaxCountedStep);
    return now;
  }
  [[nodiscard]] Duration get_duration() const { return duration_; }

 private:
  Runtime& runtime_;
  TimePoint step_start_ = runtime_.get_time();
  Duration duration_{};
};

}  // namespace rackpool
