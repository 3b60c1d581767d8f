// A pool can grow without moving a word or a value.
#include "core/layout/layout.h"

#include <gtest/gtest.h>

#include <cstring>
#include <utility>

#include "support/get_or_throw.h"

namespace rackpool::test {
namespace {

Layout plan_layout(const PoolOptions& options) {
  return get_or_throw(plan_pool(options, 1, 1).and_then(Layout::parse));
}

auto list_offsets(const Layout& layout) {
  const Geometry& geometry = layout.geometry;
  return std::array{geometry.get_permission_offset(SegmentId{0}),
                    geometry.get_record_offset(NodeId{0}),
                    layout.epoch,
                    layout.segment_words,
                    layout.segment_usage,
                    layout.load_history,
                    layout.locks.offset,
                    layout.recovery_words,
                    layout.pin_hosts,
                    layout.transactions,
                    layout.pin_planes,
                    layout.index.offset,
                    layout.data_begin};
}

TEST(LayoutTest, SixteenTimesTheNodesAndSegmentsChangeNoOffset) {
  const Layout layout =
      plan_layout({.pool_bytes = std::uint64_t{1} << 30, .node_count = 32, .is_native = true});
  const Layout grown = get_or_throw(
      Layout::parse(layout.geometry.with_segment_count(layout.geometry.get_segment_capacity())));
  grown.adopt_size_word(SizeWord::node_count, encode_size_word(SizeWord::node_count, 16 * 32));
  EXPECT_EQ(grown.get_options().node_count, 16 * 32);
  EXPECT_EQ(grown.get_options().pool_bytes, std::uint64_t{16} << 30);
  EXPECT_EQ(list_offsets(grown), list_offsets(layout));
}

TEST(LayoutTest, SpareEntriesEndAtTheLimitsOfTheFormat) {
  const Geometry geometry =
      plan_layout({.pool_bytes = std::uint64_t{4} << 40, .node_count = 1000}).geometry;
  EXPECT_EQ(geometry.port_count, kMaxNodeCount);
  EXPECT_EQ(geometry.get_segment_capacity() * geometry.get_segment_bytes(), std::uint64_t{8} << 40);
}

}  // namespace
}  // namespace rackpool::test
