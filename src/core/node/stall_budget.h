// Limits how long a node's page allocations wait for a grace period that another node stalls. Their
// readers must not wait for that node, and are served uncached instead.
#pragma once

#include <algorithm>
#include <utility>

#include "core/base/runtime.h"

namespace rackpool {

// Permits a wait of `burst_duration`, and beyond it a fifth of the time, so that the brief stalls
// of a busy machine refuse no page. Not thread-safe.
class StallBudget {
 public:
  explicit StallBudget(Duration burst_duration) : burst_duration_(burst_duration) {}

  // Records that an allocation has waited for `wait_duration` until `now`, and returns whether it
  // may wait further. Simultaneous waits count once.
  [[nodiscard]] bool charge_wait(TimePoint now, Duration wait_duration, bool is_stalled) {
    const Duration elapsed = now - std::exchange(charge_time_, now);
    const Duration charge = is_stalled ? std::min(elapsed, wait_duration) : Duration{};
    const Duration earlier_duration = std::max(used_duration_ - (elapsed - charge) / 4, Duration{});
    // One long wait is more likely a thread without a processor than a series of stalls.
    used_duration_ = earlier_duration + std::min(charge, burst_duration_ / 2);
    return !is_stalled || used_duration_ <= burst_duration_;
  }

 private:
  const Duration burst_duration_;
  Duration used_duration_{};
  TimePoint charge_time_;
};

}  // namespace rackpool
