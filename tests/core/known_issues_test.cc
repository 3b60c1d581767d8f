// Known issues. The assertion inside each EXPECT_NONFATAL_FAILURE is expected to fail.
#include <gtest/gtest-spi.h>

#include "core/node/access.h"
#include "core/node/pool_resize.h"
#include "core/node/session_state.h"
#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

class KnownIssueTest : public RackFixture {
 protected:
  Member& get_member(std::size_t index) {
    return detail::Access::get_state(sessions_[index]).get_member();
  }

  std::vector<Node> nodes_;
  std::vector<Session> sessions_;
};

TEST_F(KnownIssueTest, NodeOfAGrownRackRenewsLessOftenThanEachTick) {
  const PoolOptions options{.pool_bytes = 64 * kMebibyte, .node_count = 16, .renew_deadline = 30s};
  ASSERT_THAT(create_pool(directory_ / "pool", options), IsOk());
  nodes_.push_back(join_node(0));
  sessions_.push_back(get_or_throw(nodes_[0].open_session()));
  ASSERT_THAT(grow_node_count(sessions_[0], 256), IsOk());
  nodes_.push_back(join_node(255));
  sessions_.push_back(get_or_throw(nodes_[1].open_session()));
  // In a pool that was created with 256 nodes, a node with this jitter is no standby ticker.
  constexpr double kJitter = 0.5;
  const LeaseTiming& timing = get_member(1).membership.get_timing();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(timing.renews_on_each_tick(kJitter)), "renews_on_each_tick");
}

}  // namespace
}  // namespace rackpool::test
