// Failure detection in a rack whose healthy nodes all leave before `renew_deadline` has passed.
#include "core/rack_fixture.h"
#include "fabric/child_process.h"

namespace rackpool::test {
namespace {

using ShortLivedNodeTest = RackFixture;

// All limits are in epochs, so a slow machine only takes longer.
TEST_F(ShortLivedNodeTest, APausedNodeIsFenced) {
  constexpr std::uint64_t kDeadlineEpochs = 100;
  constexpr std::uint64_t kEpochsPerNode = 10;
  create_rack({.renew_deadline = kDeadlineEpochs * 10ms, .tick_interval = 10ms});
  const ChildProcess victim([this] {
    const Node node = join_node(1);
    ::raise(SIGSTOP);
    return 0;
  });
  siginfo_t child_status = {};
  ASSERT_EQ(::waitid(P_ALL, 0, &child_status, WSTOPPED), 0);
  for (NodeStatus status = get_status().nodes[1]; !status.is_revoked;
       status = get_status().nodes[1]) {
    ASSERT_LT(status.lag_epochs, 6 * kDeadlineEpochs);
    const Node node = join_node(0);
    const std::uint64_t end_epoch = get_status().epoch + kEpochsPerNode;
    ASSERT_TRUE(wait_until([&] { return get_status().epoch >= end_epoch; }));
  }
}

}  // namespace
}  // namespace rackpool::test
