// A Clock whose time advances only when a test calls advance_time.
#pragma once

#include <algorithm>
#include <list>

#include "services/support/clock.h"

namespace rackpool {

// Thread-safe.
class ManualClock final : public Clock {
 public:
  TimePoint get_time() override { return kStartTime + elapsed_time_.load(); }
  WallTime get_wall_time() override { return kStartWallTime + elapsed_time_.load(); }

  bool wait_until(std::condition_variable_any& condition, std::unique_lock<std::mutex>& lock,
                  const std::stop_token& stop_token, TimePoint deadline,
                  const std::function<bool()>& is_ready) override {
    std::stop_source wake_source;
    const std::stop_callback forward_stop(stop_token, [&] { wake_source.request_stop(); });
    const auto waiter = add_waiter({deadline, wake_source});
    const bool result = condition.wait(lock, wake_source.get_token(), std::cref(is_ready));
    const std::lock_guard waiters_lock(mutex_);
    waiters_.erase(waiter);
    return result;
  }

  // Wakes the threads whose deadlines pass. It does not wait for them to run.
  void advance_time(Duration duration) {
    const std::lock_guard lock(mutex_);
    elapsed_time_ = elapsed_time_.load() + duration;
    wake_expired_waiters();
  }

  // The threads in wait_until or a sleep whose deadlines have not passed.
  [[nodiscard]] std::size_t get_waiter_count() {
    const std::lock_guard lock(mutex_);
    return count_blocked_waiters();
  }

  // Blocks until get_waiter_count() is at least `count`. After advance_time, this shows that a
  // periodic thread has finished its iteration. Returns false after 60 s of real time.
  [[nodiscard]] bool wait_for_waiters(std::size_t count = 1) {
    std::unique_lock lock(mutex_);
    return waiter_added_.wait_for(lock, std::chrono::seconds(60),
                                  [&] { return count_blocked_waiters() >= count; });
  }

 private:
  struct Waiter {
    TimePoint deadline;
    std::stop_source wake_source;
  };

  // Far from zero, so that a default-constructed time point lies in the distant past.
  static constexpr TimePoint kStartTime{std::chrono::days(365)};
  static constexpr WallTime kStartWallTime{std::chrono::seconds(1'800'000'000)};

  std::list<Waiter>::iterator add_waiter(Waiter waiter) {
    const std::lock_guard lock(mutex_);
    waiters_.push_front(std::move(waiter));
    wake_expired_waiters();
    waiter_added_.notify_all();
    return waiters_.begin();
  }

  void wake_expired_waiters() {
    for (Waiter& waiter : waiters_) {
      if (waiter.deadline <= get_time()) waiter.wake_source.request_stop();
    }
  }

  [[nodiscard]] std::size_t count_blocked_waiters() const {
    return std::ranges::count_if(
        waiters_, [](const Waiter& waiter) { return !waiter.wake_source.stop_requested(); });
  }

  std::atomic<Duration> elapsed_time_{Duration::zero()};
  std::mutex mutex_;
  std::condition_variable waiter_added_;
  std::list<Waiter> waiters_;
};

}  // namespace rackpool
