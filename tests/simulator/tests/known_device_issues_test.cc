// Known issues of several devices, in virtual time. The assertion inside each
// EXPECT_NONFATAL_FAILURE is expected to fail. Each scenario also runs without its trigger.
#include <gtest/gtest-spi.h>

#include "simulator/tests/scripted_rack.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kDeviceCount = 4;
constexpr Duration kMaxCallDuration = 500ms;

// Returns the duration of a change of the root shard while it moves to a device that handles no
// record for `joiner_delay`, as on saturated cores, and that does not count as failed.
Duration measure_call_during_move(Duration joiner_delay) {
  Configuration configuration = make_configuration(1, 64, 1024);
  configuration.device_count = kDeviceCount;
  configuration.devices.detection_time = 1900ms;
  Duration call_duration{};
  run_rack(configuration, [&](World& world, Rack& rack) {
    ShardedPool& devices = *world.devices;
    world.wait_until([&] { return devices.is_settled(); }, "scenario",
                     [] { return "the pool does not become redundant"; });
    DeviceId joiner_id{};
    while (devices.get_map().get_chain(kRootShard).has_member_on(joiner_id))
      joiner_id = DeviceId{to_integer(joiner_id) + 1};
    while (!devices.get_map().get_chain(kRootShard).joiner.exists())
      devices.move_replica(joiner_id);
    devices.set_paused(joiner_id, true);
    world.scheduler.sleep_for(10ms);
    rack.start_application_task(rack.get_process(NodeId{0}), "caller", [&](Node& node) {
      const Duration start_time = world.scheduler.get_time();
      EXPECT_TRUE(node.open_session().value().compute_expiry(1h));
      call_duration = world.scheduler.get_time() - start_time;
    });
    world.scheduler.sleep_for(joiner_delay);
    devices.set_paused(joiner_id, false);
    rack.wait_for_application_tasks();
  });
  return call_duration;
}

TEST(KnownDeviceIssueTest, CallDoesNotWaitForTheSlowTargetOfAMove) {
  EXPECT_LE(measure_call_during_move(0s), kMaxCallDuration);
  const Duration call_duration = measure_call_during_move(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(call_duration, kMaxCallDuration), "call_duration");
}

}  // namespace
}  // namespace rackpool::simulation
