// The plan of an import needs at most one segment more than the pool that was exported.
#include "core/base/segment_packing.h"

#include <gtest/gtest.h>

#include <random>

#include "core/heap/size_class.h"

namespace rackpool::test {
namespace {

constexpr std::uint64_t kSegmentBytes = 2 << 20;

// Fills each segment until none of `size_count` random sizes fits.
BlockCounts fill_segments(std::uint64_t segment_count, std::size_t size_count, std::uint64_t seed) {
  std::mt19937_64 generator(seed);
  std::vector<std::uint64_t> sizes(size_count);
  for (std::uint64_t& size : sizes) {
    const std::uint64_t max_bytes = kMaxValueBytes >> (seed % 2 * (generator() % 6));
    size =
        get_block_bytes(get_size_class(max_bytes / 4 + 8193 + generator() % (max_bytes * 3 / 4)));
  }
  BlockCounts blocks;
  for (std::uint64_t index = 0; index < segment_count; ++index) {
    for (std::uint64_t free_bytes = kSegmentBytes; free_bytes >= std::ranges::min(sizes);) {
      const std::uint64_t size = sizes[generator() % size_count];
      if (size > free_bytes) continue;
      ++blocks[size];
      free_bytes -= size;
    }
  }
  return blocks;
}

TEST(SegmentPackingTest, PlanHoldsEveryBlockAndNeedsAtMostOneMoreSegment) {
  std::uint64_t seed = 0;
  for (const std::uint64_t source_count : {1, 7, 30, 1000}) {
    for (const std::size_t size_count : {1, 2, 3, 3, 3, 4, 5, 5, 8, 8, 20, 40}) {
      const BlockCounts blocks = fill_segments(source_count, size_count, ++seed);
      BlockCounts planned_blocks;
      std::uint64_t planned_count = 0;
      for (const SegmentPattern& pattern : plan_segment_packing(blocks, kSegmentBytes)) {
        std::uint64_t used_bytes = 0;
        for (const auto& [block_bytes, count] : pattern.blocks) {
          planned_blocks[block_bytes] += count * pattern.segment_count;
          used_bytes += count * block_bytes;
        }
        EXPECT_LE(used_bytes, kSegmentBytes) << "seed " << seed;
        planned_count += pattern.segment_count;
      }
      EXPECT_EQ(planned_blocks, blocks) << "seed " << seed;
      EXPECT_LE(planned_count, source_count + 1) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace rackpool::test
