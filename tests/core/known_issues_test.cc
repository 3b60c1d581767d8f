// Known issues. The assertion inside each EXPECT_NONFATAL_FAILURE is expected to fail.
#include <gtest/gtest-spi.h>

#include "core/index/key_reservation.h"
#include "core/node/access.h"
#include "core/node/pool_resize.h"
#include "core/node/session_state.h"
#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

class KnownIssueTest : public RackFixture {
 protected:
  void start_nodes(Duration renew_deadline) {
    create_rack({.application_count = 0, .renew_deadline = renew_deadline});
    for (const std::uint32_t id : {0, 1}) {
      nodes_.push_back(join_node(id));
      sessions_.push_back(get_or_throw(nodes_.back().open_session()));
      get_member(id).port.register_thread();
    }
  }

  Member& get_member(std::size_t index) {
    return detail::Access::get_state(sessions_[index]).get_member();
  }

  std::vector<Node> nodes_;
  std::vector<Session> sessions_;
};

TEST_F(KnownIssueTest, ReservationOfManyKeysDelaysNoUnrelatedKey) {
  start_nodes(4s);
  const auto make_reservation = [](Member& member) {
    return KeyReservation(member.port, member.layout, member.membership.get_sections(),
                          member.signals);
  };
  KeyReservation reservation = make_reservation(get_member(0));
  std::uint64_t filter = 0;
  for (std::size_t index = 0; index < kMaxAtomicWriteCount; ++index) {
    filter |= reservation.make_key_filter(
        Probe(get_member(0).layout, ObjectKind::value, {"tenant", std::to_string(index)}));
  }
  ASSERT_TRUE(reservation.try_reserve(filter, kAllOnes));
  const auto is_reserved = [&] {
    return make_reservation(get_member(1)).has_active_filter(filter);
  };
  ASSERT_TRUE(wait_until(is_reserved));
  for (int index = 0; index < 16; ++index)
    ASSERT_THAT(sessions_[1].put({"tenant", "unrelated-" + std::to_string(index)}, {}), IsOk());
  // The puts have waited until the reservation expired.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_reserved()), "is_reserved");
}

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
