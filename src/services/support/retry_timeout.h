// The timeout of the reads that wait for one thing, such as a registry or a rejoin.
//
// When a read fails, the kernel repeats it once for each process that waits for the same page. A
// repeat must not wait for a second timeout, so a read that arrives within kRepeatInterval of an
// expired one has expired too.
#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <mutex>
#include <utility>

#include "core/base/runtime.h"

namespace rackpool::image {

// Thread-safe.
class RetryTimeout {
 public:
  explicit RetryTimeout(Duration timeout) : timeout_(timeout) {}

  [[nodiscard]] Duration get_duration() const { return timeout_; }

  // `extension` is added to the timeout. It does not apply to a repeat.
  [[nodiscard]] bool has_expired(TimePoint arrival_time, Duration extension, TimePoint now) const {
    const std::lock_guard lock(mutex_);
    return now - arrival_time - extension >= timeout_ ||
           std::ranges::any_of(repeat_intervals_, [&](const Interval& interval) {
             return arrival_time >= interval.start_time && arrival_time < interval.end_time;
           });
  }

  // Records that a read fails because it has expired.
  void record_expiry(TimePoint now) {
    const std::lock_guard lock(mutex_);
    if (repeat_intervals_.empty() || now >= repeat_intervals_.back().end_time) {
      repeat_intervals_.push_back({.start_time = now});
    }
    repeat_intervals_.back().end_time = now + kRepeatInterval;
    while (now - repeat_intervals_.front().end_time > timeout_) repeat_intervals_.pop_front();
  }

 private:
  static constexpr Duration kRepeatInterval = std::chrono::milliseconds(500);

  struct Interval {
    TimePoint start_time;
    TimePoint end_time;
  };

  const Duration timeout_;
  mutable std::mutex mutex_;
  // A repeat may still be waiting for its one attempt when a later interval begins.
  std::deque<Interval> repeat_intervals_;
};

// The periods in which reads waited but none polled, as when the process was paused. They say
// nothing about what the reads wait for, so they extend a RetryTimeout. Not thread-safe.
class PauseHistory {
 public:
  // Records that no read has waited since the latest poll.
  void skip_idle_period(TimePoint now) { poll_time_ = now; }

  void record_poll(TimePoint now) noexcept {
    const Duration excess = now - std::exchange(poll_time_, now) - kMaxPollInterval;
    if (excess <= Duration::zero()) return;
    std::shift_right(pauses_.begin(), pauses_.end(), 1);
    pauses_.front() = {.end_time = now, .duration = excess};
  }

  // Up to the latest poll.
  [[nodiscard]] Duration sum_pauses_since(TimePoint arrival_time) const {
    Duration sum{};
    for (const Pause& pause : pauses_) {
      if (pause.end_time <= arrival_time) break;
      sum += std::min<Duration>(pause.duration, pause.end_time - arrival_time);
    }
    return sum;
  }

 private:
  // This much of each interval is no pause, so that reads time out however slow their polls are.
  static constexpr Duration kMaxPollInterval = std::chrono::seconds(1);
  static constexpr std::size_t kMaxPauseCount = 256;

  struct Pause {
    TimePoint end_time;
    Duration duration;
  };

  TimePoint poll_time_;
  // The latest is first.
  std::array<Pause, kMaxPauseCount> pauses_{};
};

}  // namespace rackpool::image
