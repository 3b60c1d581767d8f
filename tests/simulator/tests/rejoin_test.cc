// Random seeds allow a lone node's join to conflict for `AttachRequest::max_silence`, because the
// close of its predecessor's connection can be lost. Here that close is delivered.
#include <gtest/gtest.h>

#include "simulator/campaign.h"
#include "simulator/rack/rack.h"
#include "simulator/run.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

void restart_only_node(World& world) {
  constexpr NodeId kNode{0};
  Rack rack(world, [](Rack&, NodeProcess&) {});
  const auto has_joined = [&] { return rack.get_process(kNode).node != nullptr; };
  rack.start_node(kNode);
  world.wait_until([&] { return has_joined() && world.devices->is_settled(); }, "scenario",
                   [] { return "the node does not join a redundant pool"; });
  rack.crash_node(kNode);
  rack.start_node(kNode);
  world.scheduler.sleep_for(world.configuration.pool.lease_duration);
  if (!has_joined())
    world.recorder.report_violation("scenario", "the node has not rejoined within lease_duration");
}

TEST(RejoinTest, OnlyNodeOfSeveralDevicesRejoinsWithinALeaseOfItsCrash) {
  const auto run_seed = [](std::uint64_t seed) {
    const Configuration configuration{.seed = seed,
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
    return run_script(configuration, nullptr, restart_only_node).violation;
  };
  for (const FailedCase& failure : run_campaign({.case_count = 5}, run_seed).failures)
    ADD_FAILURE() << "seed " << failure.case_index << ": " << failure.violation.message;
}

}  // namespace
}  // namespace rackpool::simulation
