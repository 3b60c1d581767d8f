// Random seeds allow a lone node's join to conflict for `AttachRequest::max_silence`, because the
// close of its predecessor's connection can be lost. In `expect_rejoin`, the root receives it.
#include <gtest/gtest.h>

#include "simulator/campaign.h"
#include "simulator/tests/scripted_rack.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

constexpr NodeId kNode{0};

// `inject_fault` runs as soon as the node has joined, and must crash it.
void restart_only_node(World& world, const std::function<void(Rack&)>& inject_fault) {
  const auto is_settled = [&] { return world.devices->is_settled(); };
  world.wait_until(is_settled, "scenario", [] { return "the pool does not become redundant"; });
  Rack rack(world, [](Rack&, NodeProcess&) {});
  const auto has_joined = [&] { return rack.get_process(kNode).node != nullptr; };
  rack.start_node(kNode);
  world.wait_until(has_joined, "scenario", [] { return "the node does not join"; });
  inject_fault(rack);
  world.wait_until([&] { return world.devices->is_serving(); }, "scenario",
                   [] { return "the failover does not end"; });
  rack.start_node(kNode);
  world.scheduler.sleep_for(world.configuration.pool.lease_duration / 4);
  if (!has_joined()) {
    world.recorder.report_violation("scenario",
                                    "the node has not rejoined within lease_duration / 4");
  }
}

void expect_rejoin(const std::function<void(World&, Rack&)>& inject_fault) {
  const auto run_seed = [&](std::uint64_t seed) {
    Configuration configuration{.seed = seed,
                                .pool = {.pool_bytes = 64 * 8192,
                                         .node_count = 1,
                                         .index_capacity = 1024,
                                         .segment_bytes = 8192,
                                         .renew_deadline = 1s,
                                         .lease_duration = 2s,
                                         .tick_interval = 20ms},
                                .tuning = {.page_bytes = 1024},
                                .cache_bytes = 4096,
                                .links = {.is_remote = true},
                                .schedule = {.round_trip = 100us},
                                .device_count = 4};
    configuration.devices.is_mapped = seed % 2 == 1;
    const auto run_scenario = [&](World& world) {
      restart_only_node(world, [&](Rack& rack) { inject_fault(world, rack); });
    };
    return run_script(configuration, nullptr, run_scenario).violation;
  };
  for (const FailedCase& failure : run_campaign({.case_count = 6}, run_seed).failures)
    ADD_FAILURE() << "seed " << failure.case_index << ": " << failure.violation.message;
}

DeviceId get_root_head(World& world) {
  return world.devices->get_map().get_chain(kRootShard).head.device;
}

TEST(RejoinTest, OnlyNodeOfSeveralDevicesRejoinsAfterItsCrash) {
  expect_rejoin([](World&, Rack& rack) { rack.crash_node(kNode); });
}

TEST(RejoinTest, OnlyNodeRejoinsAfterACrashDuringTheFailoverOfTheRoot) {
  expect_rejoin([](World& world, Rack& rack) {
    world.devices->kill_device(get_root_head(world), /*is_silent=*/true);
    rack.crash_node(kNode);
  });
}

TEST(RejoinTest, OnlyNodeRejoinsIfTheRootsHeadFailsBeforeItReplicatesTheDetachment) {
  expect_rejoin([](World& world, Rack& rack) {
    world.devices->set_cut(get_root_head(world), {.blocks_output = true, .affects_devices = true});
    rack.crash_node(kNode);
  });
}

// A silent crash closes no connection, like a power failure of the node's host.
TEST(RejoinTest, OnlyNodeRejoinsWithinALeaseAfterASilentCrash) {
  const auto measure_rejoin = [&](bool is_silent) {
    Configuration configuration = make_configuration(1, 64, 1024);
    configuration.device_count = 4;
    Duration duration{};
    run_rack(configuration, [&](World& world, Rack& rack) {
      rack.get_process(kNode).process.is_crashed = true;
      if (!is_silent) rack.crash_node(kNode);
      const Duration start_time = world.scheduler.get_time();
      rack.start_node(kNode);
      wait_for_join(world, rack, kNode);
      duration = world.scheduler.get_time() - start_time;
    });
    return duration / 1ms;
  };
  EXPECT_LE(measure_rejoin(/*is_silent=*/false), 2000);
  EXPECT_LE(measure_rejoin(/*is_silent=*/true), 2000);
}

}  // namespace
}  // namespace rackpool::simulation
