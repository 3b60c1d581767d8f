// Which calls ask the executor for the pool's time, and what starts the sweep.
#include "core/node/access.h"
#include "core/node/session_state.h"
#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

class TimeRequestTest : public RackFixture {
 protected:
  static Port& get_port(Session& session) {
    return detail::Access::get_state(session).get_member().port;
  }
};

TEST_F(TimeRequestTest, AFencedSessionComputesNoExpiry) {
  create_rack({});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  ASSERT_THAT(session.compute_expiry(1h), IsOk());
  get_port(session).detach();
  EXPECT_THAT(session.compute_expiry(1h), FailsWith(ErrorCode::fenced));
}

// A put with a past time leaves what a writer does that fails after the commit of an atomic erase.
TEST_F(TimeRequestTest, TheTombstoneOfAFailedWriterIsErasedInAPoolWithoutATime) {
  create_rack({});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  ASSERT_THAT(session.put({"tenant", "key"}, {}, {}, PoolClock::kPastTime), IsOk());
  get_port(session).detach();
  expect_all_free();
}

TEST_F(TimeRequestTest, LookupsAndImportsShareTheirRequests) {
  constexpr std::uint64_t kCallCount = 20'000;
  constexpr Key kKey{"tenant", "key"};
  // The latency profile sends every operation through the link, which counts them.
  create_rack({.round_trip_latency = 1ns});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  ASSERT_THAT(session.put(kKey, {}, {}, get_or_throw(session.compute_expiry(1h))), IsOk());
  const std::uint64_t first_count = get_port(session).get_counters().atomic_count;
  for (std::uint64_t count = 0; count < kCallCount; ++count) {
    const ExpiryTime expiry = get_or_throw(session.get(kKey, {})).expiry;
    ASSERT_GT(session.get_time_to_live(expiry), 50min);
    const std::uint64_t unix_time = detail::Access::convert_to_unix_time(session, expiry);
    ASSERT_GE(get_or_throw(detail::Access::convert_to_expiry(session, unix_time)), expiry);
  }
  // The count includes the node's ticks.
  EXPECT_LT(get_port(session).get_counters().atomic_count - first_count, kCallCount);
}

}  // namespace
}  // namespace rackpool::test
