#pragma once

#include <algorithm>

#include "core/base/runtime.h"

namespace rackpool {

// Randomised exponential backoff.
class Backoff {
 public:
  Backoff(Runtime& runtime, Duration initial, Duration maximum)
      : runtime_(runtime), limit_(initial), maximum_(maximum) {}

  [[nodiscard]] Duration get_next_delay() {
    const Duration delay = limit_ / 2 + runtime_.get_random_duration(limit_ / 2);
    limit_ = std::min(limit_ * 2, maximum_);
    return delay;
  }

  void sleep() { runtime_.sleep_for(get_next_delay()); }

 private:
  Runtime& runtime_;
  Duration limit_;
  Duration maximum_;
};

}  // namespace rackpool
