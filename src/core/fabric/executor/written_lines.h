// The lines that each port has written in its open segments. An executor lets a port write each of
// them once, so a node whose private memory is damaged cannot ask it to overwrite a saved value
// that is not sealed yet.
//
// The record is private memory. The successor of a failed executor knows only the sealed prefixes.
#pragma once

#include <mutex>
#include <vector>

#include "core/fabric/operations.h"

namespace rackpool {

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
