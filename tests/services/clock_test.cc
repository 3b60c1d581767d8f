#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "support/manual_clock.h"

namespace rackpool {
namespace {

using namespace std::chrono_literals;

TEST(ManualClockTest, EndsASleepExactlyAtItsDeadline) {
  ManualClock clock;
  const WallTime start_time = clock.get_wall_time();
  auto sleep = std::async(std::launch::async, [&] { return clock.sleep_for(1h); });
  ASSERT_TRUE(clock.wait_for_waiters());
  clock.advance_time(1h - 1ns);
  EXPECT_EQ(clock.get_waiter_count(), 1U);
  clock.advance_time(1ns);
  EXPECT_EQ(clock.get_waiter_count(), 0U);
  EXPECT_TRUE(sleep.get());
  EXPECT_EQ(clock.get_wall_time() - start_time, 1h);
}

TEST(ClockTest, AWaitEndsAtANotificationAStopRequestOrAPastDeadline) {
  ManualClock manual_clock;
  for (Clock* clock : {&get_system_clock(), static_cast<Clock*>(&manual_clock)}) {
    std::mutex mutex;
    std::condition_variable_any condition;
    bool is_ready = false;
    std::unique_lock lock(mutex);
    EXPECT_FALSE(
        clock->wait_until(condition, lock, {}, clock->get_time(), [&] { return is_ready; }));

    std::stop_source stop_source;
    const std::jthread notifier([&] {
      const std::lock_guard notifier_lock(mutex);
      is_ready = true;
      condition.notify_all();
    });
    EXPECT_TRUE(clock->wait_until(condition, lock, {}, TimePoint::max(), [&] { return is_ready; }));

    const std::jthread stopper([&] { stop_source.request_stop(); });
    EXPECT_FALSE(clock->sleep_for(Duration::max(), stop_source.get_token()));
  }
}

}  // namespace
}  // namespace rackpool
