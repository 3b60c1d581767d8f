#include <gtest/gtest.h>

#include "core/membership/lease_scan.h"

namespace rackpool::test {
namespace {

using namespace std::chrono_literals;

// Returns the number of ticks of 20 ms after which the first epoch is 1 s old. Every fifth tick is
// late by `stall_duration`.
int count_ticks_until_deadline(Duration stall_duration) {
  EpochHistory history(/*max_age=*/1s, /*max_step=*/250ms, /*tick_interval=*/20ms,
                       /*min_stall=*/100ms);
  TimePoint now;
  Epoch epoch{1};
  history.record(epoch, now);
  int tick_count = 0;
  while (history.get_deadline_epoch() == Epoch{0} && tick_count < 1000) {
    now += ++tick_count % 5 == 0 ? 20ms + stall_duration : 20ms;
    epoch = epoch + 1;
    history.record(epoch, now);
  }
  return tick_count;
}

TEST(EpochHistoryTest, AgeOmitsEveryStallOfAllNodes) {
  EXPECT_EQ(count_ticks_until_deadline(0ms), 50);
  EXPECT_EQ(count_ticks_until_deadline(150ms), 50);
  EXPECT_EQ(count_ticks_until_deadline(5s), 50);
}

TEST(EpochHistoryTest, AgeIncludesADelayThatATakeoverExplains) {
  EXPECT_EQ(count_ticks_until_deadline(100ms), 25);
}

}  // namespace
}  // namespace rackpool::test
