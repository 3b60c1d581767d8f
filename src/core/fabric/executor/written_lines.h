// The lines that each port has written in its open segments. An executor lets a port write each of
// them once, so a node whose private memory is damaged cannot ask it to overwrite a saved value
// that is not sealed yet.
//
// The record is private memory. A successor rebuilds it: from a WrittenRangeTable behind the rings,
// and from its head's records as a tail.
#pragma once

#include <bit>
#include <mutex>
#include <vector>

#include "core/fabric/device.h"

namespace rackpool {

// Lines of one segment, in one word.
struct PackedRange {
  static constexpr int kLineIndexBits = kOffsetBits - std::countr_zero(kLineBytes);

  [[nodiscard]] static PackedRange pack_range(PoolRange range) {
    return {to_integer(range.offset) / kLineBytes, range.size / kLineBytes};
  }
  [[nodiscard]] PoolRange unpack_range() const {
    return {PoolOffset{line_index * kLineBytes}, line_count * kLineBytes};
  }
  friend bool operator==(const PackedRange&, const PackedRange&) = default;

  std::uint64_t line_index : kLineIndexBits = 0;
  std::uint64_t line_count : 64 - kLineIndexBits = 0;
};

// Returns the segment whose permission word is at `offset`.
[[nodiscard]] inline SegmentId get_permission_segment(const Geometry& geometry, PoolOffset offset) {
  return static_cast<SegmentId>((offset - geometry.get_permission_offset(SegmentId{0})) /
                                kWordBytes);
}

// Whether a segment's lines still count as written after this change of its permission.
[[nodiscard]] inline bool keeps_written_lines(const Permission& previous, const Permission& next) {
  return previous.owner == next.owner && previous.is_writable && next.is_writable;
}

// Thread-safe unless `has_one_thread`. No call switches simulated threads.
class WrittenLines {
 public:
  WrittenLines(const Geometry& geometry, bool has_one_thread)
      : has_one_thread_(has_one_thread),
        segment_bytes_(geometry.get_segment_bytes()),
        ports_(geometry.port_count) {}

  // Marks the lines of `range`, which lies in `segment`. Appends the offsets of those that were
  // already marked to `repeated_lines`.
  void mark_lines(NodeId node_id, SegmentId segment, PoolRange range,
                  std::vector<PoolOffset>& repeated_lines);
  // Returns the marked lines past each segment's sealed prefix, as maximal ranges.
  [[nodiscard]] std::vector<PackedRange> list_unsealed_ranges(const Device& device);
  void clear_segment(NodeId node_id, SegmentId segment);
  void clear_port(NodeId node_id);

 private:
  struct OpenSegment {
    SegmentId id;
    // One bit for each line.
    std::vector<std::uint64_t> bitmap;
  };
  struct alignas(kLineBytes) PortSegments {
    std::mutex mutex;
    // A node has only a few.
    std::vector<OpenSegment> segments;
  };

  // A locked instruction waits for all earlier stores, so the cache misses of consecutive writes
  // would not overlap.
  [[nodiscard]] std::unique_lock<std::mutex> lock_port(PortSegments& port) const {
    return has_one_thread_ ? std::unique_lock<std::mutex>() : std::unique_lock(port.mutex);
  }

  bool has_one_thread_;
  std::uint64_t segment_bytes_;
  std::vector<PortSegments> ports_;
};

}  // namespace rackpool
