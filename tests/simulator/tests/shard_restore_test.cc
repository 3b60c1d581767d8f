// The restore of a shard detaches every node at once, and not on its next access to that shard.
#include <gtest/gtest.h>

#include "simulator/campaign.h"
#include "simulator/rack/rack.h"
#include "simulator/run.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kDeviceCount = 3;
constexpr const char* kLateFenceMessage = "the node is still attached 1 s after the restore";

// The root's tail adopts the map of the restore while it is the tail, and becomes the head later.
void restore_shards_while_root_has_no_head(World& world) {
  Rack rack(world, [](Rack&, NodeProcess&) {});
  ShardedPool& devices = *world.devices;
  const auto wait_until_settled = [&] {
    world.wait_until(
        [&] { return rack.get_process(NodeId{0}).node != nullptr && devices.is_settled(); },
        "scenario", [] { return "the pool does not become redundant"; });
  };
  rack.start_node(NodeId{0});
  wait_until_settled();
  world.scheduler.sleep_for(1s);
  const Incarnation incarnation = rack.get_incarnation(NodeId{0});
  const DeviceId tail_id = devices.get_map().get_chain(kRootShard).tail.device;
  world.deadlines.begin_impairment(NodeId{0});
  devices.set_cut(tail_id, {.blocks_input = true, .affects_nodes = true});
  for (std::uint32_t id = 0; id < kDeviceCount; ++id) {
    if (DeviceId{id} != tail_id) devices.kill_device(DeviceId{id}, /*is_silent=*/true);
  }
  for (std::uint32_t id = 0; id < kDeviceCount; ++id) {
    if (DeviceId{id} != tail_id) devices.restart_device(DeviceId{id});
  }
  world.scheduler.sleep_for(400ms);
  devices.set_cut(tail_id, {});
  wait_until_settled();
  world.scheduler.sleep_for(1s);
  if (devices.get_map().restore_count != 0 && world.fences.is_attached(incarnation))
    world.recorder.report_violation("scenario", kLateFenceMessage);
}

TEST(ShardRestoreTest, RestoreWhileTheRootHasNoHeadDetachesAnIdleNode) {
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
                                      .device_count = kDeviceCount,
                                      .devices = {.is_mapped = seed % 2 == 1}};
    return run_script(configuration, nullptr, restore_shards_while_root_has_no_head).violation;
  };
  for (const FailedCase& failure :
       run_campaign({.case_count = 16, .max_failure_count = 16}, run_seed).failures) {
    ADD_FAILURE() << "seed " << failure.case_index << ": " << failure.violation.message;
  }
}

}  // namespace
}  // namespace rackpool::simulation
