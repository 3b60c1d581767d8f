// The part of an open segment whose blocks may have a commit in progress. The owner keeps both ends
// in its record, so that a rollback need not read the whole segment. An end that is damaged, or
// that another segment has overwritten, fails its check and counts as that end of the segment.
#pragma once

#include "core/fabric/operations.h"
#include "core/heap/segment_state.h"
#include "core/layout/node_record.h"

namespace rackpool {

class CommitWindow {
 public:
  enum class Bound : std::uint64_t { begin, end };

  CommitWindow(const Geometry& geometry, const Segment& segment)
      : geometry_(geometry), owner_(segment.permission.owner), segment_(segment.id) {}

  // The owner moves the end this far past its last block.
  [[nodiscard]] static std::uint64_t get_step_bytes() {
    return RACKPOOL_RARE_PATH(always_walk_open_segments) ? kSealBytes : std::uint64_t{1} << 20;
  }
  // In a small segment, a window would not repay its round trips.
  [[nodiscard]] static bool is_used(const Geometry& geometry) {
    return geometry.get_segment_bytes() > 2 * get_step_bytes();
  }

  [[nodiscard]] PoolOffset get_offset(Bound bound) const {
    constexpr std::size_t kWindowCount = NodeRecord{}.commit_windows.size() / 2;
    return geometry_.get_record_offset(get_node_id(owner_)) + offsetof(NodeRecord, commit_windows) +
           (to_integer(segment_) % kWindowCount * 2 + to_integer(bound)) * kWordBytes;
  }
  [[nodiscard]] WordOperation make_store(Bound bound, std::uint64_t position) const {
    return {WordOperation::Kind::store, get_offset(bound), encode_bound(bound, position)};
  }
  // Returns a position in the segment.
  [[nodiscard]] std::uint64_t decode_bound(Bound bound, std::uint64_t word) const {
    const std::uint64_t position = static_cast<std::uint32_t>(word);
    const std::uint64_t segment_bytes = geometry_.get_segment_bytes();
    if (word == encode_bound(bound, position)) return std::min(position, segment_bytes);
    return bound == Bound::begin ? 0 : segment_bytes;
  }

 private:
  [[nodiscard]] std::uint64_t encode_bound(Bound bound, std::uint64_t position) const {
    const std::uint64_t identity =
        to_integer(owner_) << 25 | to_integer(segment_) << 1 | to_integer(bound);
    return mix_bits(mix_bits(identity) + position) << 32 | position;
  }

  const Geometry& geometry_;
  Incarnation owner_;
  SegmentId segment_;
};

}  // namespace rackpool
