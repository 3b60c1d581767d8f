// The pool's time across changes of the executor's host. Each host's wall clock is wrong.
#include "simulator/tests/expiry_scenario.h"

namespace rackpool::simulation::expiry {
namespace {

constexpr std::uint32_t kDeviceCount = 3;

DeviceId get_head_id(World& world) {
  return world.devices->get_map().get_chain(kRootShard).head.device;
}

void wait_until_settled(World& world) {
  while (!world.devices->is_settled()) world.scheduler.sleep_for(1ms);
}

void shift_wall_clocks(World& world) {
  for (std::uint32_t id = 0; id < kDeviceCount; ++id)
    world.devices->get_runtime(DeviceId{id}).shift_wall_time(id * 1h + draw_clock_error(world));
}

void replace_head(World& world) {
  const DeviceId id = get_head_id(world);
  while (get_head_id(world) == id) {
    world.devices->suspect_device(id);
    wait_until_settled(world);
  }
}

// The value expires between the two reads only if the time is at most 1 ms early and 1 s late.
void check_expiry_at(World& world, ExpiryScenario& scenario, Duration expiry_time) {
  scenario.require_condition(world.scheduler.get_time() < expiry_time - 10s,
                             "the TTL is too short");
  world.scheduler.sleep_for(expiry_time - 10s - world.scheduler.get_time());
  scenario.start_all_nodes();
  world.scheduler.sleep_for(expiry_time - 1ms - world.scheduler.get_time());
  scenario.check_values(0);
  world.scheduler.sleep_for(kMaxLateness);
  scenario.check_values(0);
  scenario.require_condition(scenario.is_value_absent(0), "the value has not expired");
}

TEST(TimeFailoverTest, ATailFollowsAHeadWhoseUptimeStopped) {
  const auto script = [](World& world, ExpiryScenario& scenario) {
    wait_until_settled(world);
    shift_wall_clocks(world);
    scenario.put_value(0, 1h);
    for (std::uint32_t id = 0; id < kNodeCount; ++id) {
      stop_uptime(world, world.devices->get_runtime(get_head_id(world)), 300ms);
      scenario.put_value(id, 500ms);
      replace_head(world);
      scenario.run_load(3s);
    }
  };
  expect_early_expiry_only_with_mutant(
      script, {.device_count = kDeviceCount, .seed_count = 2, .mutant = "keep_tail_offset"});
}

// No node runs, so only the copies carry the time.
Script make_head_changes(int change_count, Duration time_to_live) {
  return [=](World& world, ExpiryScenario& scenario) {
    wait_until_settled(world);
    shift_wall_clocks(world);
    const Duration expiry_time = world.scheduler.get_time() + time_to_live;
    scenario.put_value(0, time_to_live);
    world.scheduler.sleep_for(1s);
    scenario.crash_all_nodes();
    for (int count = 0; count < change_count; ++count) replace_head(world);
    check_expiry_at(world, scenario, expiry_time);
  };
}

TEST(TimeFailoverTest, ACopyCarriesTheTime) {
  expect_early_expiry_only_with_mutant(
      make_head_changes(4, 20s),
      {.device_count = kDeviceCount, .seed_count = 4, .mutant = "copy_without_time"});
}

TEST(TimeFailoverTest, AThousandChangesOfTheHeadDelayNoExpiryByASecond) {
  expect_no_violation(make_head_changes(1000, 300s),
                      {.device_count = kDeviceCount, .seed_count = 1});
}

// Either member may become the head. Only a rebooted host may use its own wall clock.
TEST(TimeFailoverTest, ARestoredMemberContinuesByItsOwnClocks) {
  const auto script = [](World& world, ExpiryScenario& scenario) {
    wait_until_settled(world);
    shift_wall_clocks(world);
    const Duration expiry_time = world.scheduler.get_time() + 30s;
    scenario.put_value(0, 30s);
    scenario.crash_all_nodes();
    for (const bool is_reboot : {false, true, false}) {
      for (std::uint32_t id = 0; id < kDeviceCount; ++id)
        world.devices->kill_device(DeviceId{id}, /*is_silent=*/false);
      world.scheduler.sleep_for(3s);
      if (!is_reboot) shift_wall_clocks(world);
      for (std::uint32_t id = 0; id < kDeviceCount; ++id) {
        if (is_reboot) world.devices->get_runtime(DeviceId{id}).reboot_host();
        world.devices->restart_device(DeviceId{id});
      }
      wait_until_settled(world);
      replace_head(world);
    }
    check_expiry_at(world, scenario, expiry_time);
  };
  expect_no_violation(script, {.device_count = kDeviceCount, .seed_count = 4});
}

// A record with the time waits in the tail's socket for `pause_duration`. The head dies
// `head_lifetime` after the start of that pause.
Script make_takeover_by_paused_tail(Duration pause_duration, Duration head_lifetime = 10ms) {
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
    world.scheduler.sleep_for(head_lifetime);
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

TEST(TimeFailoverTest, PauseOfATailThatTakesOverDelaysNoExpiry) {
  constexpr RunOptions kOptions{.device_count = 3, .seed_count = 2};
  expect_no_violation(make_takeover_by_paused_tail(0s), kOptions);
  expect_no_violation(make_takeover_by_paused_tail(4s), kOptions);
}

// The tail cannot be excluded meanwhile, as while etcd is unavailable. The head's probes are the
// latest data that it receives, and its socket keeps their order.
TEST(TimeFailoverTest, PausedTailReceivesTheTimeUntilItsHeadDies) {
  expect_no_violation(
      make_takeover_by_paused_tail(500ms, 2500ms),
      {.device_count = 3, .seed_count = 2, .detection_time = 4s, .reorders_held_messages = false});
}

// The standby of a native pool polls the line. Both of the server's clocks stop after a while.
TEST(TimeFailoverTest, AStandbyFollowsAServerWhoseUptimeStopped) {
  const auto script = [](World& world, ExpiryScenario& scenario) {
    SimulatedRuntime& server_runtime = world.pool.get_executor_runtime();
    SimulatedRuntime& standby_runtime = scenario.get_process(0).runtime;
    standby_runtime.shift_wall_time(1h);
    ExecutorClock server(server_runtime);
    ExecutorClock standby(standby_runtime, PoolOffset{0});
    TimeLine line;
    Duration request_time{};
    for (int count = 0; count < 6; ++count) {
      if (count == 2) server_runtime.set_clock_rate(0);
      request_time = world.scheduler.get_time();
      line = server.advance_time(line);
      standby.observe_line([&](PoolOffset offset) {
        return std::bit_cast<std::array<std::uint64_t, kWordsPerLine>>(line).at(to_integer(offset) /
                                                                                kWordBytes);
      });
      world.scheduler.sleep_for(100ms);
      if (count >= 2) server_runtime.shift_wall_time(-100ms);
    }
    const Duration increase = standby.advance_time(line).time - line.time;
    const Duration elapsed_time = world.scheduler.get_time() - request_time;
    scenario.require_condition(increase <= elapsed_time, "a value expired early");
    scenario.require_condition(increase >= elapsed_time - 1ms, "a value expired late");
  };
  expect_early_expiry_only_with_mutant(script, {.seed_count = 1, .mutant = "repeat_time_line"});
}

}  // namespace
}  // namespace rackpool::simulation::expiry
