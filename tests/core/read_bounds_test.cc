// A read performs no more work than its documentation states.
#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

using ReadBoundsTest = RackFixture;

TEST_F(ReadBoundsTest, AtMost1024ValuesFollowAVisitThatEndsAResumedScan) {
  constexpr int kValueCount = 36'000;
  create_rack({.index_capacity = 40'000});
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  for (int index = 0; index < kValueCount; ++index)
    session.put_async({{"tenant", std::to_string(index)}, to_bytes("value")});
  std::vector<PutCompletion> completions(kValueCount);
  ASSERT_EQ(session.wait_for_completions(completions), kValueCount);

  // The first call finds the end of a step, and the second returns false just behind it. Steps
  // reach their full size after about 4,000 values.
  for (std::uint64_t first_bucket = 0; first_bucket < 3000; first_bucket += 50) {
    for (const int last_index : {5000, 8000}) {
      int visit_count = 0;
      const auto count_visits = [&](int max_count) {
        visit_count = 0;
        get_or_throw(session.resume_scan(
            {}, 2 * first_bucket, [&](const ScanEntry&) { return ++visit_count < max_count; }));
        return visit_count;
      };
      const int step_end = count_visits(last_index);
      ASSERT_LE(count_visits(step_end + 1) - (step_end + 1), 1024);
    }
  }
}

// Those puts may have to wait for space.
TEST_F(ReadBoundsTest, AReadOfAnExpiredValueStartsNoAsynchronousPut) {
  constexpr Key kExpiredKey{"tenant", "expired"};
  constexpr Key kPendingKey{"tenant", "pending"};
  create_rack();
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  Session other_session = get_or_throw(node.open_session());
  session.put_async({kPendingKey, to_bytes("value")});
  get_or_throw(other_session.put(kExpiredKey, to_bytes("value"), {}, ExpiryTime{1}));
  EXPECT_THAT(session.get(kExpiredKey, {}), FailsWith(ErrorCode::not_found));
  EXPECT_THAT(other_session.get(kPendingKey, {}), FailsWith(ErrorCode::not_found));
}

TEST_F(ReadBoundsTest, AFullGroupOfAsynchronousPutsIsReadableWithoutAFurtherCall) {
  create_rack();
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  Session other_session = get_or_throw(node.open_session());
  for (int index = 1; index <= 256; ++index)
    session.put_async({{"tenant", std::to_string(index)}, to_bytes("value")});
  EXPECT_THAT(other_session.get({"tenant", "256"}, {}), IsOk());
  session.put_async({{"t", "k"}, to_bytes(std::string((64 << 10) - 2, 'v'))});
  EXPECT_THAT(other_session.get({"t", "k"}, {}), IsOk());
}

}  // namespace
}  // namespace rackpool::test
