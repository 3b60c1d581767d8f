// Which writes a key reservation delays.
#include "core/index/key_reservation.h"

#include "core/node/access.h"
#include "core/node/session_state.h"
#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

using KeyReservationTest = RackFixture;

TEST_F(KeyReservationTest, ReservationOfManyKeysDelaysNoUnrelatedKey) {
  create_rack({.renew_deadline = 30s, .lease_duration = 60s});
  Node node = join_node(0);
  Node other_node = join_node(1);
  Session session = get_or_throw(node.open_session());
  Session other_session = get_or_throw(other_node.open_session());
  const auto make_reservation = [](Session& owner) {
    Member& member = detail::Access::get_state(owner).get_member();
    member.port.register_thread();
    return KeyReservation(member.port, member.layout, member.membership.get_sections(),
                          member.signals);
  };
  const Layout& layout = detail::Access::get_state(session).get_member().layout;
  KeyFilter filter;
  for (std::size_t index = 0; index < kMaxAtomicWriteCount; ++index)
    filter.add_key(layout, {layout, ObjectKind::value, {"tenant", std::to_string(index)}});
  ASSERT_TRUE(make_reservation(session).try_reserve(filter, kAllOnes));
  KeyReservation reservation = make_reservation(other_session);
  const std::uint64_t summary = filter.get_summary();
  ASSERT_TRUE(wait_until([&] { return reservation.has_active_filter(summary); }));
  const auto is_reserved = [&](const std::string& name) {
    return reservation.contains_commit(summary, {{layout, ObjectKind::value, {"tenant", name}}});
  };
  for (std::size_t index = 0; index < kMaxAtomicWriteCount; ++index)
    EXPECT_TRUE(is_reserved(std::to_string(index)));

  // The pool's hash seed is random, and 0.01 false positives are expected.
  int false_positive_count = 0;
  for (int index = 0; index < 1000; ++index) {
    const std::string name = "unrelated-" + std::to_string(index);
    if (is_reserved(name)) {
      ++false_positive_count;
    } else if (index < 16) {
      ASSERT_THAT(other_session.put({"tenant", name}, {}), IsOk());
    }
  }
  EXPECT_LE(false_positive_count, 5);
  EXPECT_TRUE(reservation.has_active_filter(summary));
}

// Release 0.3.0 stores only the summary, which may equal that of an earlier reservation.
TEST_F(KeyReservationTest, SummaryWithoutWordsDelaysErasesOfAllTenants) {
  create_rack({.renew_deadline = 30s, .lease_duration = 60s});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  Member& member = detail::Access::get_state(session).get_member();
  member.port.register_thread();
  const Layout& layout = member.layout;
  const auto make_reservation = [&] {
    return KeyReservation(member.port, layout, member.membership.get_sections(), member.signals);
  };
  KeyFilter filter;
  filter.add_erases({layout, "tenant"});
  const std::uint64_t summary = filter.get_summary();
  std::string other_tenant = "other";
  while (TenantSignature(layout, other_tenant).is_in_filter(KeyFilter::get_tenants(summary)))
    other_tenant += "x";
  const Commit erase{{layout, ObjectKind::value, {other_tenant, "key"}}};
  ASSERT_TRUE(erase.is_value_erase());

  KeyReservation reservation = make_reservation();
  ASSERT_TRUE(reservation.try_reserve(filter, kAllOnes));
  ASSERT_TRUE(wait_until([&] { return reservation.has_active_filter(summary); }));
  EXPECT_FALSE(make_reservation().contains_commit(summary, erase));
  reservation.release_keys();
  ASSERT_TRUE(wait_until([&] { return !reservation.has_active_filter(summary); }));

  ASSERT_TRUE(reservation.try_reserve(summary, kAllOnes));
  ASSERT_TRUE(wait_until([&] { return reservation.has_active_filter(summary); }));
  EXPECT_TRUE(make_reservation().contains_commit(summary, erase));
}

}  // namespace
}  // namespace rackpool::test
