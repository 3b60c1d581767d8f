// What the layers above a Port know of a pool's shards: where pages go, and which have one copy.
#pragma once

#include <optional>

#include "core/fabric/geometry.h"
#include "core/fabric/operations.h"

namespace rackpool {

struct ShardMap;

enum class ShardId : std::uint32_t {};
// It holds the ports, the records, and all control words outside the index and the segment tables.
inline constexpr ShardId kRootShard{0};

// Where a shard sees that the lines of a segment need only one copy: its permission has
// `page_label`, and its word starts with kMark. The word after that is zero only in a free segment.
struct SingleCopyMarks {
  static constexpr std::uint64_t kMask = 0xffff'0000'0000'0000;
  static constexpr std::uint64_t kMark = 0x51c0'0000'0000'0000;

  // That of segment 0, or 0 if all lines have two copies.
  PoolOffset first_word{};
  std::uint64_t stride_bytes = 0;
  std::uint64_t page_label = 0;

  [[nodiscard]] bool exist() const { return first_word != PoolOffset{}; }
  [[nodiscard]] PoolOffset get_word_offset(SegmentId segment) const {
    return first_word + to_integer(segment) * stride_bytes;
  }
  [[nodiscard]] bool is_marked(const Permission& permission, std::uint64_t word) const {
    return (permission.label & page_label) != 0 && (word & kMask) == kMark;
  }
};

// Consecutive hints select shards whose pages are on different devices, and never the root.
[[nodiscard]] ShardId select_page_shard(const ShardMap& map, std::uint64_t hint);
[[nodiscard]] ShardId find_shard(const ShardMap& map, PoolOffset offset);

// The words that tell whether a segment has one copy.
struct MarkLocation {
  SingleCopyMarks marks;
  PoolOffset permission_offset;
  PoolOffset word_offset;
};
// Returns nullopt unless `offset` is in a segment, and its shard has lost pages.
[[nodiscard]] std::optional<MarkLocation> find_mark_after_loss(const ShardMap& map,
                                                               PoolOffset offset);

}  // namespace rackpool
