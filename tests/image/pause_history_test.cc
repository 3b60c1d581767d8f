#include <gtest/gtest.h>

#include "services/support/retry_timeout.h"

namespace rackpool::image {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStartTime{1h};

TEST(PauseHistoryTest, ReadGetsOnlyThePausesAfterItsArrival) {
  PauseHistory history;
  history.skip_idle_period(kStartTime);
  for (const auto offset : {1s, 11s, 12s, 32s}) history.record_poll(kStartTime + offset);
  EXPECT_EQ(history.sum_pauses_since(kStartTime), 9s + 19s);
  EXPECT_EQ(history.sum_pauses_since(kStartTime + 12s), 19s);
  EXPECT_EQ(history.sum_pauses_since(kStartTime + 30s), 2s);
  EXPECT_EQ(history.sum_pauses_since(kStartTime + 32s), 0s);
}

TEST(PauseHistoryTest, RegularPollsAndIdlePeriodsAreNoPauses) {
  PauseHistory history;
  history.skip_idle_period(kStartTime);
  for (auto offset = 1s; offset <= 10s; ++offset) history.record_poll(kStartTime + offset);
  history.skip_idle_period(kStartTime + 20s);
  history.record_poll(kStartTime + 21s);
  EXPECT_EQ(history.sum_pauses_since(kStartTime), 0s);
}

TEST(PauseHistoryTest, SlowPollsStillCountTowardsTheTimeout) {
  PauseHistory history;
  history.skip_idle_period(kStartTime);
  for (int count = 1; count <= 1000; ++count) {
    history.record_poll(kStartTime + count * 3s);
    ASSERT_GE(count * 3s - history.sum_pauses_since(kStartTime), count * 1s);
  }
}

}  // namespace
}  // namespace rackpool::image
