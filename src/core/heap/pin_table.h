// Which nodes have pinned which page segments. A pin belongs to a node id and its host, not to an
// incarnation, because the host's mappings outlive a fence and the node's process.
//
// Invariants:
// 1. A cleaner loads a segment's pins after it has seen every page unlinked. So if a lookup that
//    began after `add_pins` finds a page, its segment is not retired until the pin is removed.
// 2. Only an incarnation of a node changes that node's pins, and the fabric admits one at a time.
// 3. A node's bits count only while its host word names a host, which it does before the first pin.
// 4. Lost memory reads as pinned: a cleared bit is a pin, and a zero host word is kLostHostToken.
//    Each host's next `release_pins` removes its node's excess. See journal/bugs/lost-pin-page.md.
#pragma once

#include <vector>

#include "core/fabric/port.h"
#include "core/layout/layout.h"

namespace rackpool {

// Thread-safe. A pool without pins has no planes, so that nothing is loaded.
class PinTable {
 public:
  // Stands for any host. It is even, and the token of a host is odd.
  static constexpr std::uint64_t kLostHostToken = ~std::uint64_t{1};

  PinTable(Port& port, const Layout& layout) : port_(port), layout_(layout) {}

  // A plane has a word for each segment, with a bit for each of kNodesPerPinPlane nodes.
  [[nodiscard]] PoolOffset get_word_offset(std::uint64_t plane, SegmentId segment) const {
    return layout_.pin_planes +
           (plane * round_up(layout_.geometry.get_segment_capacity(), kWordsPerLine) +
            to_integer(segment)) *
               kWordBytes;
  }
  // Returns the bits of the nodes of `plane` whose pins count. Load it after the plane's words.
  [[nodiscard]] std::uint64_t load_pinning_nodes(std::uint64_t plane) const;
  [[nodiscard]] bool can_pin(NodeId node) const {
    return layout_.parameters.pin_plane_count != 0 &&
           to_integer(node) < layout_.parameters.node_capacity;
  }

  // A host token is 0 for a node without pins.
  [[nodiscard]] static std::uint64_t decode_host_word(std::uint64_t word) {
    return word == 0 ? kLostHostToken : word == kNoPinHostWord ? 0 : word;
  }
  [[nodiscard]] std::uint64_t load_host_token(NodeId node) const {
    return decode_host_word(port_.load_word(get_host_offset(node)));
  }
  // Sets the host word of the port's own node.
  void store_host_token(std::uint64_t host_token) const;

  [[nodiscard]] bool is_pinned(SegmentId segment) const;
  [[nodiscard]] std::vector<SegmentId> list_pins(NodeId node) const;
  // These two change the pins of the port's own node, usually in two round trips.
  void add_pins(std::span<const SegmentId> segments) const { change_pins(segments, true); }
  void remove_pins(std::span<const SegmentId> segments) const { change_pins(segments, false); }

 private:
  [[nodiscard]] PoolOffset get_host_offset(NodeId node) const {
    return layout_.pin_hosts + to_integer(node) * kWordBytes;
  }
  void change_pins(std::span<const SegmentId> segments, bool is_pinned) const;

  Port& port_;
  const Layout& layout_;
};

}  // namespace rackpool
