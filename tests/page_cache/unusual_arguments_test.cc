// Valid arguments at the edges of what the headers permit.
#include "page_cache/page_fixture.h"

namespace rackpool::test {
namespace {

using UnusualArgumentsTest = RackFixture;

TEST_F(UnusualArgumentsTest, TheEndOfTheLargestSourceIsCachedUnderItsOwnOffset) {
  create_rack();
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  constexpr std::uint64_t kSourceBytes = std::numeric_limits<std::uint64_t>::max();
  CountingSource source("source", kSourceBytes);
  EXPECT_THAT(source.read_range(session, kSourceBytes - 16, 16), IsOk());
  EXPECT_TRUE(get_or_throw(source.read_range(session, 0, 16)).waited_for_load);
  PageReader reader(source.get_source());
  source.read_in_parts(session, kSourceBytes - 50 * kPartBytes, kSourceBytes - kPartBytes, &reader);
  EXPECT_THAT(source.read_range(session, kSourceBytes - kPartBytes, kPartBytes, &reader), IsOk());
}

TEST_F(UnusualArgumentsTest, LookupsThatShareAnOutputReportNoDamage) {
  create_rack();
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  std::vector<std::byte> output(kPartBytes);
  std::array lookups{Lookup{{"tenant", "first"}, output}, Lookup{{"tenant", "second"}, output}};
  for (std::uint64_t seed = 0; const Lookup& lookup : lookups) {
    const std::string value = make_value(++seed, kPartBytes);
    get_or_throw(session.put(lookup.key, to_bytes(value)));
    get_or_throw(page_cache::insert_page(session, lookup.key, to_bytes(value)));
  }
  ASSERT_THAT(session.get_batch(lookups), IsOk());
  for (const Lookup& lookup : lookups) EXPECT_THAT(lookup.result, IsOk());
  ASSERT_THAT(page_cache::look_up_pages(session, lookups, page_cache::PageAccess::read), IsOk());
  for (const Lookup& lookup : lookups) EXPECT_THAT(lookup.result, IsOk());
}

}  // namespace
}  // namespace rackpool::test
