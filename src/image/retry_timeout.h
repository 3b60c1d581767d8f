// The timeout of the reads that wait for one thing, such as a registry or a rejoin.
//
// When a read fails, the kernel repeats it once for each process that waits for the same page. A
// repeat must not wait for a second timeout, so a read that arrives within kRepeatInterval of an
// expired one has expired too.
#pragma once

#include <mutex>

#include "base/runtime.h"

namespace rackpool::image {

// Thread-safe.
class RetryTimeout {
 public:
  explicit RetryTimeout(Duration timeout) : timeout_(timeout) {}

  [[nodiscard]] Duration get_duration() const { return timeout_; }

  [[nodiscard]] bool has_expired(TimePoint arrival_time) const {
    const std::lock_guard lock(mutex_);
    return std::chrono::steady_clock::now() - arrival_time >= timeout_ ||
           (arrival_time >= repeat_start_time_ && arrival_time < repeat_end_time_);
  }

  // Records that a read fails because it has expired.
  void record_expiry() {
    const std::lock_guard lock(mutex_);
    const TimePoint now = std::chrono::steady_clock::now();
    if (now >= repeat_end_time_) repeat_start_time_ = now;
    repeat_end_time_ = now + kRepeatInterval;
  }

 private:
  static constexpr Duration kRepeatInterval = std::chrono::milliseconds(500);

  const Duration timeout_;
  mutable std::mutex mutex_;
  TimePoint repeat_start_time_;
  TimePoint repeat_end_time_;
};

}  // namespace rackpool::image
