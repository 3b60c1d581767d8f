// The timing of leases in a rack that grows, and what a fenced node reports.
#include <future>

#include "core/node/access.h"
#include "core/node/pool_resize.h"
#include "core/node/session_state.h"
#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

using MembershipTest = RackFixture;

TEST_F(MembershipTest, NodeOfAGrownRackRenewsLessOftenThanEachTick) {
  const PoolOptions options{.pool_bytes = 64 * kMebibyte, .node_count = 16, .renew_deadline = 30s};
  ASSERT_THAT(create_pool(directory_ / "pool", options), IsOk());
  Node first_node = join_node(0);
  Session session = get_or_throw(first_node.open_session());
  ASSERT_THAT(grow_node_count(session, 256), IsOk());
  Node last_node = join_node(255);
  // In a pool that was created with 256 nodes, a node with this jitter is no standby ticker.
  constexpr double kJitter = 0.5;
  for (Node* const node : {&first_node, &last_node}) {
    EXPECT_FALSE(
        detail::Access::get_member(*node)->membership.get_timing().renews_on_each_tick(kJitter));
  }
}

TEST_F(MembershipTest, FencedNodeReportsItsOldestSection) {
  create_rack();
  std::promise<std::string> reason;
  std::once_flag once_flag;
  const auto on_event = [&](const NodeEvent& event) {
    if (event.kind == NodeEvent::Kind::fenced)
      std::call_once(once_flag, [&] { reason.set_value(event.reason); });
  };
  const Node peer = join_node(0);
  Node node = get_or_throw(
      Node::join({.location = {directory_}, .node_id = NodeId{1}, .on_event = on_event}));
  Session session = get_or_throw(node.open_session());
  const ReadSection section = session.begin_read();
  std::future<std::string> future = reason.get_future();
  ASSERT_EQ(future.wait_for(60s), std::future_status::ready);
  EXPECT_THAT(future.get(), testing::ContainsRegex("its oldest read section, from "
                                                   "session_state.cc:[0-9]+, was open for at "
                                                   "least [0-9]{3,} ms"));
}

}  // namespace
}  // namespace rackpool::test
