// Decides when a thread polls for its next message instead of sleeping.
//
// Waking a thread on an idle core costs several times a loopback round trip, above all in a virtual
// machine. Polling avoids that, but wastes a core on a quiet connection. So a thread polls only
// while nearly all of its recent waits were short and in quick succession. See
// journal/decisions/tcp-round-trips.md.
#pragma once

#include <sched.h>

#include <algorithm>
#include <chrono>

namespace rackpool {

// One thread uses it at a time.
class SpinPolicy {
 public:
  // A wait of less than `max_spin` is short, and polling ends after that time.
  // On a busy core, each yield costs a time slice, which is too much for a wait of a microsecond.
  explicit SpinPolicy(std::chrono::microseconds max_spin, bool should_yield = true)
      : max_spin_(max_spin), should_yield_(should_yield) {}

  // Returns once `poll` has returned true or `block` has returned.
  template <typename Poll, typename Block>
  void wait(Poll poll, Block block) {
    const Clock::time_point start = Clock::now();
    const Clock::time_point deadline = start + max_spin_;
    if (start - last_wait_end_ > kMaxGap) score_ = 0;
    if (score_ < kMinPollingScore || !poll_until(deadline, poll)) block();
    last_wait_end_ = Clock::now();
    score_ = std::clamp(score_ + (last_wait_end_ < deadline ? 1 : -kLongWaitPenalty), 0, kMaxScore);
  }

 private:
  using Clock = std::chrono::steady_clock;

  static constexpr std::chrono::microseconds kMaxGap{1000};
  // More than the round trips of one lease renewal, so that an idle rack never polls.
  static constexpr int kMinPollingScore = 12;
  static constexpr int kMaxScore = 64;
  static constexpr int kLongWaitPenalty = 8;

  template <typename Poll>
  bool poll_until(Clock::time_point deadline, Poll& poll) const {
    while (!poll()) {
      if (Clock::now() >= deadline) return false;
      if (should_yield_) {
        sched_yield();
      } else {
        __builtin_ia32_pause();
      }
    }
    return true;
  }

  std::chrono::microseconds max_spin_;
  bool should_yield_;
  Clock::time_point last_wait_end_;
  int score_ = 0;
};

}  // namespace rackpool
