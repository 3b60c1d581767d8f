#include "core/node/stall_budget.h"

#include <gtest/gtest.h>

namespace rackpool {
namespace {

using namespace std::chrono_literals;

class StallBudgetTest : public testing::Test {
 protected:
  // `thread_count` allocations poll once a millisecond, for a stall of `duration`. Returns how long
  // they waited before its end or their refusal.
  Duration wait_for_stall(Duration duration, int thread_count = 1) {
    Duration elapsed{};
    for (; elapsed < duration; elapsed += 1ms, now_ += 1ms) {
      for (int index = 0; index < thread_count; ++index) {
        if (!budget_.charge_wait(now_, elapsed, /*is_stalled=*/true)) return elapsed;
      }
    }
    return elapsed;
  }

  StallBudget budget_{250ms};
  TimePoint now_ = TimePoint() + 1h;
};

TEST_F(StallBudgetTest, BriefStallsRefuseNoPage) {
  for (int index = 0; index < 100; ++index, now_ += 300ms) {
    ASSERT_EQ(wait_for_stall(50ms, 16), 50ms);
  }
}

TEST_F(StallBudgetTest, LongStallCostsTheBurstAndAFifthOfTheTime) {
  EXPECT_EQ(wait_for_stall(10s), 251ms);
  Duration wait_duration{};
  for (const TimePoint end_time = now_ + 10s; now_ < end_time; now_ += 1ms) {
    wait_duration += wait_for_stall(10s);
  }
  EXPECT_LE(wait_duration, 2s);
  EXPECT_TRUE(budget_.charge_wait(now_, 1s, /*is_stalled=*/false));
}

}  // namespace
}  // namespace rackpool
