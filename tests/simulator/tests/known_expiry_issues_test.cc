// Known issues of expiry, in virtual time. The assertion inside each EXPECT_NONFATAL_FAILURE is
// expected to fail. Each scenario also runs without its trigger.
#include <gtest/gtest-spi.h>

#include "simulator/tests/expiry_scenario.h"

namespace rackpool::simulation::expiry {
namespace {

// A record with the time waits in the tail's socket for `pause_duration`, and the head dies.
Script make_takeover_by_paused_tail(Duration pause_duration) {
  return [=](World& world, ExpiryScenario& scenario) {
    constexpr Duration kTimeToLive = 12s;
    ShardedPool& devices = *world.devices;
    while (!devices.is_settled()) world.scheduler.sleep_for(1ms);
    scenario.put_value(0, kTimeToLive);
    const Duration check_time = world.scheduler.get_time() + kTimeToLive + kMaxLateness + 100ms;
    const auto chain = devices.get_map().get_chain(kRootShard);
    devices.set_paused(chain.tail.device, true);
    NodeProcess& writer = scenario.get_process(0);
    world.scheduler.start_task(writer.process, "writer", [&writer] {
      EXPECT_TRUE(writer.node->open_session().value().compute_expiry(1h));
    });
    world.scheduler.sleep_for(10ms);
    devices.kill_device(chain.head.device, /*is_silent=*/false);
    scenario.crash_all_nodes();
    world.scheduler.sleep_for(pause_duration);
    devices.set_paused(chain.tail.device, false);
    while (!devices.is_serving()) world.scheduler.sleep_for(1ms);
    scenario.start_all_nodes();
    world.scheduler.sleep_for(check_time - world.scheduler.get_time());
    scenario.check_values(0);
  };
}

TEST(KnownExpiryIssueTest, PauseOfATailThatTakesOverDelaysNoExpiry) {
  constexpr RunOptions kOptions{.device_count = 3, .seed_count = 2};
  expect_no_violation(make_takeover_by_paused_tail(0s), kOptions);
  const std::vector<FailedCase> failures = run_seeds(make_takeover_by_paused_tail(4s), kOptions);
  for (const FailedCase& failure : failures)
    EXPECT_TRUE(failure.violation.message.ends_with("a value expired late"))
        << failure.violation.message;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(failures.empty()), "failures");
}

}  // namespace
}  // namespace rackpool::simulation::expiry
