// Decides when a thread polls for its next message instead of sleeping.
//
// Waking a thread on an idle core costs several times a loopback round trip, above all in a virtual
// machine. Polling avoids that, but wastes a core on a quiet connection. So a thread polls only
// after a series of short waits in quick succession, and each poll that fails lengthens the series
// that is required. See journal/tcp-round-trips.md.
#pragma once

#include <sched.h>

#include <algorithm>
#include <chrono>

namespace rackpool::tcp {

// One thread uses it at a time.
class SpinPolicy {
 public:
  // Returns once `poll` has returned true or `block` has returned.
  template <typename Poll, typename Block>
  void wait(Poll poll, Block block) {
    const Clock::time_point start = Clock::now();
    if (start - last_wait_end_ > kMaxGap) short_wait_count_ = 0;
    const bool should_poll = short_wait_count_ >= required_count_;
    if (!should_poll || !poll_until(start + kMaxSpin, poll)) block();
    last_wait_end_ = Clock::now();
    const bool was_short = last_wait_end_ - start < kMaxSpin;
    short_wait_count_ = was_short ? std::min(short_wait_count_ + 1, kMaxRequiredCount) : 0;
    if (should_poll) {
      required_count_ = std::clamp(was_short ? required_count_ - 1 : required_count_ * 2,
                                   kMinRequiredCount, kMaxRequiredCount);
    }
  }

 private:
  using Clock = std::chrono::steady_clock;

  static constexpr std::chrono::microseconds kMaxSpin{300};
  static constexpr std::chrono::microseconds kMaxGap{1000};
  // More than the round trips of one lease renewal, so that an idle rack never polls.
  static constexpr int kMinRequiredCount = 12;
  static constexpr int kMaxRequiredCount = 512;

  template <typename Poll>
  static bool poll_until(Clock::time_point deadline, Poll& poll) {
    while (!poll()) {
      if (Clock::now() >= deadline) return false;
      sched_yield();
    }
    return true;
  }

  Clock::time_point last_wait_end_;
  int short_wait_count_ = 0;
  int required_count_ = kMinRequiredCount;
};

}  // namespace rackpool::tcp
