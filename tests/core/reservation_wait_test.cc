// Writes that wait for a key reservation while another session of their thread has a section open.
#include <thread>

#include "core/index/key_reservation.h"
#include "core/node/access.h"
#include "core/node/session_state.h"
#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

constexpr Key kKey{"tenant", "key"};

// The parameter is whether `find` precedes each write.
class ReservationWaitTest : public RackFixture, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(WithAndWithoutFind, ReservationWaitTest, testing::Bool());

// The reservation is never released, as if its writer had died.
bool reserve_all_keys(Session& session) {
  Member& member = detail::Access::get_state(session).get_member();
  return KeyReservation(member.port, member.layout, member.membership.get_sections(),
                        member.signals)
      .try_reserve(kAllOnes, kAllOnes);
}

TEST_P(ReservationWaitTest, DeadWritersReservationFencesNoOuterSection) {
  create_rack({.renew_deadline = 3s});
  Node node = join_node(0);
  Node other_node = join_node(1);
  Session reader = get_or_throw(node.open_session());
  Session writer = get_or_throw(node.open_session());
  Session other_writer = get_or_throw(other_node.open_session());
  ASSERT_THAT(writer.put(kKey, {}), IsOk());

  const ReadSection outer_section = reader.begin_read();
  std::this_thread::sleep_for(800ms);
  ASSERT_TRUE(reserve_all_keys(other_writer));
  for (int index = 0; index < 10; ++index) {
    std::this_thread::sleep_for(20ms);
    ReadSection section = writer.begin_read();
    if (GetParam()) {
      ASSERT_THAT(section.find(kKey), IsOk());
    }
    ASSERT_THAT(writer.put(kKey, {}), IsOk());
  }
}

}  // namespace
}  // namespace rackpool::test
