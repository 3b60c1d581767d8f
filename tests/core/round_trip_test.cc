// Work on many objects is batched, so that it stays feasible where round trips cross a network.
#include "core/node/access.h"
#include "core/node/session_state.h"
#include "core/pool/consistency_check.h"
#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

class RoundTripTest : public RackFixture {
 protected:
  static constexpr std::size_t kValueCount = 3 * 2000;

  // The latency profile sends every operation through the link, which counts them.
  void SetUp() override { create_rack({.pool_bytes = 16 * kMebibyte, .round_trip_latency = 1ns}); }

  static Member& get_member(Session& session) {
    return detail::Access::get_state(session).get_member();
  }

  // Three nodes in turn append to one segment, and leave.
  void write_values() {
    for (std::uint32_t id = 1; id <= 3; ++id) {
      Node node = join_node(id);
      Session session = get_or_throw(node.open_session());
      // It would close the segment whenever this thread is delayed between two puts.
      get_member(session).sealing.stop();
      for (std::size_t index = id - 1; index < kValueCount; index += 3) {
        get_or_throw(
            session.put({"tenant", std::to_string(index)}, to_bytes(make_value(index, 8))));
      }
    }
  }
};

TEST_F(RoundTripTest, ConsistencyCheckIsBatched) {
  write_values();
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  Member& member = get_member(session);
  const std::uint64_t first_count = member.port.get_counters().round_trip_count;
  const CheckReport report = check_consistency(member.port, member.layout);
  EXPECT_EQ(report.value_count, kValueCount);
  EXPECT_EQ(report.problem_count, 0);
  // The count includes the node's renewals, so the limit is far above the 100 that are needed.
  EXPECT_LT(member.port.get_counters().round_trip_count - first_count, kValueCount);
}

TEST_F(RoundTripTest, CleaningIsBatched) {
  write_values();
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  Member& member = get_member(session);
  const std::uint64_t first_count = member.port.get_counters().round_trip_count;
  for (const SegmentState& segment : member.segments.load_sample(0)) {
    const Garbage garbage{segment.id, 2 * kMebibyte, 0};
    if (segment.is_closed())
      member.cleaning.enqueue_segments(member.segments.add_garbage({&garbage, 1}));
  }
  ASSERT_TRUE(wait_until([&] { return member.counters->evacuated_bytes != 0; }));
  EXPECT_LT(member.port.get_counters().round_trip_count - first_count, kValueCount);
  EXPECT_EQ(member.counters->evacuated_bytes, kValueCount * kLineBytes);
  for (std::size_t index = 0; index < kValueCount; ++index) {
    ASSERT_EQ(get_or_throw(session.get_string({"tenant", std::to_string(index)})),
              make_value(index, 8));
  }
}

}  // namespace
}  // namespace rackpool::test
