#include "qualification/load/steal_monitor.h"

#include <gmock/gmock.h>

#include <sstream>

namespace rackpool {
namespace {

using namespace std::chrono_literals;

TEST(StealMonitorTest, ParsesTheEighthNumberOfEachCore) {
  std::istringstream statistics(
      "cpu  9 9 9 9 9 9 9 99 0 0\ncpu0 1 2 3 4 5 6 7 80 0 0\ncpu1 1 2 3 4 5 6 7 19 0 0\nintr 5\n");
  EXPECT_THAT(parse_steal_times(statistics), testing::ElementsAre(800ms, 190ms));
  EXPECT_FALSE(read_steal_times().empty());
}

TEST(StealMonitorTest, SteadyStealOfAllCoresIsNoStall) {
  StealMonitor monitor(1s);
  for (Duration time = 0s; time < 10s; time += 50ms)
    EXPECT_FALSE(monitor.add_sample(time, {time * 7 / 10, time * 7 / 10}));
}

TEST(StealMonitorTest, ReportsAStallThatIsAccountedForAtItsEnd) {
  StealMonitor monitor(1s);
  for (Duration time = 0s; time < 5s; time += 50ms)
    ASSERT_FALSE(monitor.add_sample(time, {0s, 0s}));
  EXPECT_THAT(monitor.add_sample(5s, {0s, 3s}), testing::Optional(testing::Ge(3s)));
  EXPECT_TRUE(monitor.add_sample(5500ms, {0s, 3s}));
  EXPECT_FALSE(monitor.add_sample(6100ms, {0s, 3s}));
}

TEST(StealMonitorTest, StarvedCallerDoesNotAddUpSteadySteal) {
  StealMonitor monitor(1s);
  ASSERT_FALSE(monitor.add_sample(0s, {0s}));
  EXPECT_FALSE(monitor.add_sample(10s, {2s}));
}

}  // namespace
}  // namespace rackpool
