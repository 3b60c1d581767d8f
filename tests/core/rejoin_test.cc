#include <fstream>
#include <future>

#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

using RejoinTest = RackFixture;

TEST_F(RejoinTest, ALostPoolIsNotReportedWhileTheNodeJoinsItsReplacement) {
  create_rack();
  std::promise<void> join_started;
  std::promise<void> may_continue;
  const auto pause_join = [&, is_first = true](const NodeEvent& event) mutable {
    if (event.kind != NodeEvent::Kind::pool_replaced || !std::exchange(is_first, false)) return;
    join_started.set_value();
    may_continue.get_future().wait();
  };
  JoinOptions options{.location = {directory_}};
  options.accept_new_pool = true;
  options.on_event = pause_join;
  Node node = get_or_throw(Node::join(options));

  std::ofstream(directory_ / "lost") << std::string(1 << 20, '\0');
  std::filesystem::rename(directory_ / "lost", directory_ / "pool");
  ASSERT_TRUE(wait_until([&] { return has_error(node.open_session(0s), ErrorCode::corrupt); }));
  ASSERT_THAT(create_pool(directory_ / "new", {.pool_bytes = 16 * kMebibyte}), IsOk());
  std::filesystem::rename(directory_ / "new", directory_ / "pool");
  join_started.get_future().wait();
  EXPECT_THAT(node.open_session(0s), FailsWith(ErrorCode::unavailable));
  may_continue.set_value();
  EXPECT_THAT(node.open_session(), IsOk());
}

}  // namespace
}  // namespace rackpool::test
