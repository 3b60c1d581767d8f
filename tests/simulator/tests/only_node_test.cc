// A node without peers enforces its own lease, against which a failover does not count.
#include "simulator/tests/scripted_rack.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kDeviceCount = 3;
constexpr Duration kFailoverDuration = 5s;

// The device `failed_id` is silent. The node is paused for `pause_duration` during its failover.
bool is_attached_after_failover(DeviceId failed_id, bool is_mapped, Duration pause_duration) {
  Configuration configuration = make_configuration(1, 64, 1024);
  configuration.device_count = kDeviceCount;
  configuration.devices = {.detection_time = kFailoverDuration, .is_mapped = is_mapped};
  bool is_attached = false;
  run_rack(configuration, [&](World& world, Rack& rack) {
    world.wait_until([&] { return world.devices->is_settled(); }, "scenario",
                     [] { return "the pool does not become redundant"; });
    const Incarnation incarnation = rack.get_incarnation(NodeId{0});
    Process& process = rack.get_process(NodeId{0}).process;
    world.deadlines.begin_impairment(NodeId{0});
    world.devices->kill_device(failed_id, /*is_silent=*/true);
    world.scheduler.sleep_for(1s);
    process.is_paused = true;
    world.scheduler.sleep_for(pause_duration);
    world.scheduler.resume_process(process);
    world.scheduler.sleep_for(kFailoverDuration - pause_duration);
    EXPECT_TRUE(world.devices->is_serving());
    is_attached = world.fences.is_attached(incarnation);
  });
  return is_attached;
}

TEST(OnlyNodeTest, LongFailoverDoesNotDetachTheNode) {
  for (std::uint32_t id = 0; id < kDeviceCount; ++id) {
    for (const bool is_mapped : {false, true})
      EXPECT_TRUE(is_attached_after_failover(DeviceId{id}, is_mapped, 0s)) << "device " << id;
  }
}

TEST(OnlyNodeTest, PauseDuringAFailoverCountsAgainstTheLease) {
  for (std::uint32_t id = 0; id < kDeviceCount; ++id) {
    for (const bool is_mapped : {false, true})
      EXPECT_FALSE(is_attached_after_failover(DeviceId{id}, is_mapped, 2300ms)) << "device " << id;
  }
}

}  // namespace
}  // namespace rackpool::simulation
