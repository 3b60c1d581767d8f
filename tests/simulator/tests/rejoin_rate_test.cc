// How often a node that cannot reach the pool tries to rejoin, in virtual time.
#include "core/node/access.h"
#include "simulator/tests/scripted_rack.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

// Returns the attempts in 10 s of one node, which must then rejoin within a lease.
int count_rejoin_attempts(std::uint32_t node_count) {
#ifdef RACKPOOL_HAS_LEAK_SANITIZER
  const __lsan::ScopedDisabler leak_check_disabler;
#endif
  constexpr NodeId kCutNode{1};
  const Configuration configuration = make_configuration(node_count, 64, 1024);
  int attempt_count = 0;
  const RunResult result = run_script(configuration, nullptr, [&](World& world) {
    Rack rack(world, [](Rack&, NodeProcess&) {});
    rack.start_node(NodeId{0});
    wait_for_join(world, rack, NodeId{0});
    rack.run_on_node(NodeId{0}, [&](Node&) {
      const auto open_fabric = [&]() -> Result<std::shared_ptr<Fabric>> {
        ++attempt_count;
        return world.pool.open_fabric();
      };
      Node node =
          detail::Access::join(open_fabric, rack.get_process(NodeId{0}).runtime,
                               {.node_id = kCutNode, .cache_bytes = configuration.cache_bytes},
                               configuration.tuning)
              .value();
      RACKPOOL_ASSERT(world.pool.inject_fault(kCutNode, LinkFault::cut, {}));
      world.scheduler.sleep_for(10s);
      RACKPOOL_ASSERT(world.pool.inject_fault(kCutNode, LinkFault::heal, {}));
      world.scheduler.sleep_for(configuration.pool.lease_duration);
      EXPECT_TRUE(node.open_session(Duration::zero()));
    });
  });
  if (result.violation) ADD_FAILURE() << result.violation->message;
  return attempt_count;
}

// Each attempt opens a connection to every device, at real-time priority.
TEST(RejoinRateTest, NodeOfALargeRackRetriesLessOften) {
  EXPECT_GE(count_rejoin_attempts(8), 80);
  EXPECT_LE(count_rejoin_attempts(1000), 25);
}

}  // namespace
}  // namespace rackpool::simulation
