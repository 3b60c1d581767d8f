// A failover counts against no lease, even if nodes reach every device meanwhile.
#include <gtest/gtest.h>

#include "simulator/campaign.h"
#include "simulator/tests/scripted_rack.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kNodeCount = 2;
constexpr std::uint32_t kDeviceCount = 4;
constexpr int kKeyCount = 64;

// The device holds no member of the root, so every lease is renewed during the cut.
DeviceId choose_device_without_root(const ShardMap& map) {
  DeviceId id{};
  while (map.get_chain(kRootShard).has_member_on(id)) id = DeviceId{to_integer(id) + 1};
  return id;
}

void put_during_cut_between_devices(World& world) {
  Rack rack(world, [](Rack&, NodeProcess&) {});
  for (std::uint32_t id = 0; id < kNodeCount; ++id) {
    rack.start_node(NodeId{id});
    world.wait_until(
        [&] { return rack.get_process(NodeId{id}).node != nullptr && world.devices->is_settled(); },
        "scenario", [] { return "a node does not join a redundant pool"; });
  }
  rack.run_on_node(NodeId{1}, [&](Node& node) {
    Session session = node.open_session().value();
    const auto put_values = [&] {
      for (int index = 0; index < kKeyCount; ++index) {
        const std::string name = concatenate("key-", index);
        const Result<Version> version = session.put({"tenant", name}, to_bytes("value"));
        if (!version) world.recorder.report_violation("scenario", version.error().describe());
      }
    };
    put_values();
    const Duration cut_time = world.scheduler.get_time();
    world.devices->set_cut(choose_device_without_root(world.devices->get_map()),
                           {.blocks_input = true, .blocks_output = true, .affects_devices = true});
    put_values();
    if (world.scheduler.get_time() - cut_time < 1800ms)
      world.recorder.report_violation("scenario", "no put has waited for the failover");
  });
}

TEST(SlowFailoverTest, CutBetweenDevicesFencesNoNodeWhoseCommitWaits) {
  const auto run_seed = [](std::uint64_t seed) {
    const Configuration configuration{
        .seed = seed,
        .pool = {.pool_bytes = 64 * 8192,
                 .node_count = kNodeCount,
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
        .devices = {.detection_time = 1900ms, .is_mapped = seed % 2 == 1}};
    return run_script(configuration, nullptr, put_during_cut_between_devices).violation;
  };
  for (const FailedCase& failure : run_campaign({.case_count = 8}, run_seed).failures)
    ADD_FAILURE() << "seed " << failure.case_index << ": " << failure.violation.message;
}

// The node's agent waits for the failed device, and sends the root only polls for the map.
TEST(SlowFailoverTest, AttachWithTheSameIdDoesNotRevokeAWaitingNode) {
  Configuration configuration = make_configuration(1, 64, 1024);
  configuration.device_count = kDeviceCount;
  configuration.devices.detection_time = 1950ms;
  run_rack(configuration, [](World& world, Rack& rack) {
    world.wait_until([&] { return world.devices->is_settled(); }, "scenario",
                     [] { return "the pool does not become redundant"; });
    rack.run_on_node(NodeId{0}, [&](Node&) {
      const std::shared_ptr<Fabric> fabric = world.pool.open_fabric();
      world.devices->kill_device(choose_device_without_root(world.devices->get_map()),
                                 /*is_silent=*/true);
      world.scheduler.sleep_for(1800ms);
      EXPECT_TRUE(has_error(fabric->attach({.node_id = NodeId{0}, .link_timeout = 2s}),
                            ErrorCode::conflict));
    });
  });
}

}  // namespace
}  // namespace rackpool::simulation
