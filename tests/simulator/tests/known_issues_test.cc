// Known issues, in virtual time. The assertion inside each EXPECT_NONFATAL_FAILURE is expected to
// fail. Each scenario also runs without its trigger.
#include <gtest/gtest-spi.h>

#include "core/index/key_reservation.h"
#include "core/node/access.h"
#include "core/node/member.h"
#include "core/node/session_state.h"
#include "simulator/tests/scripted_session.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

// A silent crash closes no connection, like a power failure of the node's host.
TEST(KnownProgressIssueTest, OnlyNodeRejoinsWithinALeaseAfterASilentCrash) {
  constexpr NodeId kNode{0};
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
  const std::int64_t duration_ms = measure_rejoin(/*is_silent=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(duration_ms, 2000), "duration_ms");
}

}  // namespace
}  // namespace rackpool::simulation
