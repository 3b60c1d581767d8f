// More threads in round trips than a link has connections.
#include <fstream>
#include <latch>

#include "core/fabric/transport/tcp/credentials.h"
#include "core/rack_fixture.h"
#include "services/pool_process/pool_server.h"

namespace rackpool::test {
namespace {

using TcpConnectionLimitTest = RackFixture;

TEST_F(TcpConnectionLimitTest, EveryThreadGetsAConnectionWhileTheOthersKeepReading) {
  constexpr Key kKey{"tenant", "key"};
  constexpr int kThreadCount = 400;
  create_rack({.renew_deadline = 60s, .is_remote = true});
  ASSERT_THAT(create_credentials(directory_ / "credentials"), IsOk());
  const auto server = get_or_throw(
      tcp::PoolServer::start({directory_ / "pool", "127.0.0.1:0", directory_ / "credentials", 2}));
  std::ofstream(directory_ / "pool.address") << server->get_address();
  Node node = join_node(0);
  ASSERT_THAT(get_or_throw(node.open_session()).put(kKey, to_bytes("value")), IsOk());
  std::vector<Session> sessions;
  while (sessions.size() < kThreadCount) sessions.push_back(get_or_throw(node.open_session()));
  ASSERT_THAT(open_inspector().inject_fault(NodeId{0}, LinkFault::delay, 20ms), IsOk());

  std::latch first_reads(kThreadCount);
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (Session& session : sessions) {
    threads.emplace_back([&] {
      // An open section is not paced, so each thread always has a round trip in flight.
      const ReadSection section = session.begin_read();
      EXPECT_EQ(session.get_string(kKey), "value");
      first_reads.count_down();
      while (!first_reads.try_wait()) ASSERT_EQ(session.get_string(kKey), "value");
    });
  }
  threads.clear();
  EXPECT_EQ(node.get_counters().fence_count, 0);
}

}  // namespace
}  // namespace rackpool::test
