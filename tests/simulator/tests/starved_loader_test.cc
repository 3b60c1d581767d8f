// Node 0 holds a load lock for which node 1 waits, while either gets little processor time.
#include <gtest/gtest.h>

#include "simulator/campaign.h"
#include "simulator/rack/rack.h"
#include "simulator/run.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kSeedCount = 8;

struct Host {
  ProcessorModel processor{.used_share = 1};
  Duration link_delay{};
  // Unless these are zero, the process is stopped and runs in turn.
  Duration stop_duration{};
  Duration run_duration{};
};

struct Scenario {
  Host holder;
  Host waiter;
  Duration timeout{};
};

void slow_down_node(World& world, NodeProcess& process, const Host& host) {
  process.runtime.set_processor_model(host.processor);
  if (host.link_delay != 0s)
    RACKPOOL_ASSERT(world.pool.inject_fault(process.id, LinkFault::delay, host.link_delay));
  if (host.stop_duration == 0s) return;
  world.scheduler.start_task(world.scheduler.create_process("host"), "stops", [&] {
    while (true) {
      world.scheduler.sleep_for(host.run_duration);
      process.process.is_paused = true;
      world.scheduler.sleep_for(host.stop_duration);
      world.scheduler.resume_process(process.process);
    }
  });
}

void wait_for_lock(World& world, const Scenario& scenario) {
  Rack rack(world, [](Rack&, NodeProcess&) {});
  for (const NodeId id : {NodeId{0}, NodeId{1}}) rack.start_node(id);
  world.scheduler.sleep_for(200ms);
  rack.start_application_task(rack.get_process(NodeId{0}), "holder", [&](Node& node) {
    Session session = node.open_session().value();
    const auto lock = page_cache::acquire_load_lock(session, {"", "layer"}, {}).value();
    world.scheduler.sleep_for(1h);
  });
  world.scheduler.sleep_for(20ms);
  slow_down_node(world, rack.get_process(NodeId{0}), scenario.holder);
  slow_down_node(world, rack.get_process(NodeId{1}), scenario.waiter);
  rack.run_on_node(NodeId{1}, [&](Node& node) {
    Session session = node.open_session().value();
    if (page_cache::acquire_load_lock(session, {"", "layer"},
                                      {.timeout = scenario.timeout, .stall_timeout = 1h})) {
      world.recorder.report_violation("takeover", "the waiter has the lock");
    }
  });
}

// Returns the number of seeds in which the waiter gets the lock within `scenario.timeout`.
std::size_t count_takeovers(const Scenario& scenario) {
  const auto run_seed = [&](std::uint64_t seed) {
    const Configuration configuration{.seed = seed,
                                      .pool = {.pool_bytes = 64 << 16,
                                               .node_count = 2,
                                               .index_capacity = 1024,
                                               .segment_bytes = 1 << 16,
                                               .renew_deadline = 10s,
                                               .tick_interval = 40ms},
                                      .cache_bytes = 1024,
                                      .links = {.is_remote = seed % 2 == 0},
                                      .schedule = {.round_trip = 5us}};
    return run_script(configuration, nullptr, [&](World& world) { wait_for_lock(world, scenario); })
        .violation;
  };
  const auto failures =
      run_campaign({.case_count = kSeedCount, .max_failure_count = kSeedCount}, run_seed).failures;
  for (const FailedCase& failure : failures)
    EXPECT_EQ(failure.violation.checker, "takeover") << failure.violation.message;
  return failures.size();
}

// Its sleeping threads wake only `lateness` late, as under a scheduler that favours them.
Host make_holder(double core_share, Duration lateness) {
  return {.processor = {core_share, {core_share}, lateness}};
}

Host make_waiter(std::vector<double> measured_shares) {
  return {.processor = {1, std::move(measured_shares)}};
}

TEST(StarvedLoader, WaiterWithIdleCoresTakesOver) {
  EXPECT_EQ(count_takeovers({make_holder(1.0 / 3, 1ms), make_waiter({1}), 2s}), kSeedCount);
}

TEST(StarvedLoader, WaiterWithTwiceItsShareDoesNot) {
  EXPECT_EQ(count_takeovers({make_holder(1.0 / 3, 1ms), make_waiter({0.66}), 20s}), 0);
}

TEST(StarvedLoader, HolderWithHalfACoreKeepsItsLoad) {
  EXPECT_EQ(count_takeovers({make_holder(0.5, 1ms), make_waiter({1}), 20s}), 0);
}

TEST(StarvedLoader, WaiterOnBusyCoresTakesOverOnlyIfItStaysThreeTimesFaster) {
  EXPECT_EQ(count_takeovers({make_holder(0.09, 20ms), make_waiter({0.35, 0.1}), 20s}), 0);
}

TEST(StarvedLoader, WaiterOnBusyCoresDoesNotTakeOverAfterTwoHighMeasurements) {
  const Host waiter = make_waiter({0.45, 0.45, 0.1, 0.1, 0.1});
  EXPECT_EQ(count_takeovers({make_holder(0.09, 20ms), waiter, 60s}), 0);
}

TEST(StarvedLoader, WaiterOnBusyCoresThatStaysFiveTimesFasterTakesOver) {
  EXPECT_EQ(count_takeovers({make_holder(0.09, 20ms), make_waiter({0.45}), 20s}), kSeedCount);
}

// The holder sends the request of each step in its 8 ms, and is stopped before the reply arrives.
TEST(StarvedLoader, HolderThatIsStoppedInsideItsStepsIsTakenOver) {
  const Host holder{
      .processor = {0.02, {0.02}}, .link_delay = 4ms, .stop_duration = 50ms, .run_duration = 8ms};
  EXPECT_EQ(count_takeovers({holder, make_waiter({1}), 2s}), kSeedCount);
}

// As under a hypervisor that takes over half of the waiter's processor time, in bursts.
TEST(StarvedLoader, WaiterThatIsStoppedInBurstsTakesOverWithinTwoSeconds) {
  const Host waiter{.processor = {0, {0.45}}, .stop_duration = 250ms, .run_duration = 200ms};
  EXPECT_EQ(count_takeovers({make_holder(0.01, 100ms), waiter, 2s}), kSeedCount);
}

TEST(StarvedLoader, NodesThatAreStoppedInBurstsKeepTheirLoads) {
  const Host holder{.processor = {0, {0.6}}, .stop_duration = 200ms, .run_duration = 270ms};
  const Host waiter{.processor = {0, {1, 0.2}}, .stop_duration = 150ms, .run_duration = 230ms};
  EXPECT_EQ(count_takeovers({holder, waiter, 20s}), 0);
}

}  // namespace
}  // namespace rackpool::simulation
