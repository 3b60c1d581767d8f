// How soon a failed node is fenced, and who learns of it.
#include "core/rack_fixture.h"
#include "fabric/child_process.h"

namespace rackpool::test {
namespace {

using FailureDetectionTest = RackFixture;

// It would otherwise hold back the reuse of every block until then.
TEST_F(FailureDetectionTest, AKilledNodeIsFencedBeforeItsDeadline) {
  create_rack({.renew_deadline = 120s});
  std::optional<ChildProcess> victim(std::in_place, [this] {
    const Node node = join_node(1);
    return ::pause();
  });
  const Node survivor = join_node(0);
  ASSERT_TRUE(wait_until([this] { return get_status().nodes[1].state == NodeState::live; }));
  victim->pause_process();
  EXPECT_TRUE(wait_until([this] { return get_status().nodes[1].lag_epochs > 20; }));
  victim.reset();
  EXPECT_TRUE(wait_until([this] { return get_status().nodes[1].is_revoked; }));
}

TEST_F(FailureDetectionTest, ADaemonReportsEachFenceByAnApplicationOnce) {
  create_rack();
  // It ticks, and so fences.
  const Node application = get_or_throw(Node::join({.location = {directory_}}));
  ASSERT_TRUE(wait_until([&] { return get_status().ticking_node == application.get_id(); }));
  std::array<std::atomic<int>, 4> event_counts{};
  const Node daemon = get_or_throw(
      Node::join({.location = {directory_},
                  .node_id = NodeId{0},
                  .logs_fences = true,
                  .on_event = [&](const NodeEvent& event) {
                    if (event.kind != NodeEvent::Kind::fenced_peer) return;
                    EXPECT_THAT(event.reason, testing::StartsWith("its port is detached"));
                    ++event_counts.at(static_cast<std::size_t>(event.node_id));
                  }}));
  const std::array victims{join_node(1), join_node(2), join_node(3)};
  for (const std::uint32_t id : {1, 2})
    get_or_throw(open_inspector().inject_fault(NodeId{id}, LinkFault::cut));
  ASSERT_TRUE(wait_until([&] { return event_counts[1] != 0 && event_counts[2] != 0; }));
  get_or_throw(open_inspector().inject_fault(NodeId{3}, LinkFault::cut));
  ASSERT_TRUE(wait_until([&] { return event_counts[3] != 0; }));
  for (const std::size_t id : {1, 2, 3}) EXPECT_EQ(event_counts.at(id), 1);
}

}  // namespace
}  // namespace rackpool::test
