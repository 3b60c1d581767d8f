// Which nodes have pinned which page segments. A pin belongs to a node id and its host, not to an
// incarnation, because the host's mappings outlive a fence and the node's process.
//
// Invariants:
// 1. A cleaner loads a segment's pins after it has seen every page unlinked. So if a lookup that
//    began after `add_pins` finds a page, its segment is not retired until the pin is removed.
// 2. Only an incarnation of a node changes that node's pins, and the fabric admits one at a time.
// 3. While a node has a pin, its host word is not zero.
#pragma once

#include <vector>

#include "core/fabric/port.h"
#include "core/layout/layout.h"

namespace rackpool {

// Thread-safe. A pool without pins has no planes, so that nothing is loaded.
class PinTable {
 public:
  PinTable(Port& port, const Layout& layout) : port_(port), layout_(layout) {}

  // A plane has a word for each segment, with a bit for each of kNodesPerPinPlane nodes.
  [[nodiscard]] PoolOffset get_word_offset(std::uint64_t plane, SegmentId segment) const {
    const std::uint64_t plane_size = round_up(layout_.geometry.segment_count, kWordsPerLine);
    return layout_.pin_planes + (plane * plane_size + to_integer(segment)) * kWordBytes;
  }
  [[nodiscard]] PoolOffset get_host_offset(NodeId node) const {
    return layout_.pin_hosts + to_integer(node) * kWordBytes;
  }
  [[nodiscard]] bool can_pin(NodeId node) const {
    return layout_.parameters.pin_plane_count != 0 &&
           to_integer(node) < layout_.parameters.node_count;
  }

  [[nodiscard]] bool is_pinned(SegmentId segment) const;
  [[nodiscard]] std::vector<SegmentId> list_pins(NodeId node) const;
  // These two change the pins of the port's own node, usually in two round trips.
  void add_pins(std::span<const SegmentId> segments) const { change_pins(segments, true); }
  void remove_pins(std::span<const SegmentId> segments) const { change_pins(segments, false); }

 private:
  void change_pins(std::span<const SegmentId> segments, bool is_set) const;

  Port& port_;
  const Layout& layout_;
};

}  // namespace rackpool
