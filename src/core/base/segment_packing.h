// Distributes blocks over as few segments as possible, for an import.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

namespace rackpool {

// The number of blocks of each size in bytes.
using BlockCounts = std::map<std::uint64_t, std::uint64_t, std::greater<>>;

// `segment_count` segments, each of which holds `blocks`.
struct SegmentPattern {
  BlockCounts blocks;
  std::uint64_t segment_count;
};

// Smaller blocks need no plan: they leave tails of less than 1/128 of a segment.
[[nodiscard]] constexpr bool is_packed_by_plan(std::uint64_t block_bytes,
                                               std::uint64_t segment_bytes) {
  return block_bytes > segment_bytes / 128 && block_bytes <= segment_bytes;
}

// Returns patterns that together hold exactly `blocks`, whose sizes are those of size classes and
// satisfy `is_packed_by_plan`. The number of segments is close to the minimum, for any counts.
[[nodiscard]] std::vector<SegmentPattern> plan_segment_packing(BlockCounts blocks,
                                                               std::uint64_t segment_bytes);

}  // namespace rackpool
