#include "core/membership/lease_timing.h"

#include <gtest/gtest.h>

namespace rackpool::test {
namespace {

using namespace std::chrono_literals;

// A lease is never newer than its heartbeat, so a lower limit would override the heartbeat's.
TEST(LeaseTimingTest, DeferredRenewalsGetTheSameLimitsOnEveryBackEnd) {
  for (const bool has_network_latency : {false, true}) {
    const LeaseTiming timing(
        {.node_count = 1000, .renew_deadline = 1s, .lease_duration = 2s, .tick_interval = 32ms},
        has_network_latency);
    EXPECT_TRUE(timing.defers_renewal);
    EXPECT_EQ(timing.max_heartbeat_age, 1125ms);
    EXPECT_EQ(timing.max_lease_age, 1500ms);
  }
}

}  // namespace
}  // namespace rackpool::test
