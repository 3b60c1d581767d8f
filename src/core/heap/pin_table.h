// Which nodes have pinned which page segments. A pin belongs to a node id and its host, not to an
// incarnation, because the host's mappings outlive a fence and the node's process.
//
// Invariants:
// 1. A cleaner loads a segment's pins after it has seen every page unlinked. So if a lookup that
//    began after `add_pins` finds a page, its segment is not retired until the pin is removed.
// 2. Only an incarnation of a node changes that node's pins, and the fabric admits one at a time.
// 3. While a node has a pin, its host word is not zero.
// 4. Lost memory reads as unpinned, so each word has a replica on another page, and a pin in either
//    counts. Release 0.2.0 uses only the first replica. See journal/bugs/lost-pin-page.md.
#pragma once

#include <vector>

#include "core/fabric/port.h"
#include "core/layout/layout.h"

namespace rackpool {

// Thread-safe. A pool without pins has no planes, so that nothing is loaded.
class PinTable {
 public:
  PinTable(Port& port, const Layout& layout) : port_(port), layout_(layout) {}

  // A plane has a word for each segment, with a bit for each of a range of nodes. The planes from
  // `pin_plane_count` to `get_stored_plane_count()` are the second replica.
  [[nodiscard]] std::uint64_t get_stored_plane_count() const;
  [[nodiscard]] PoolOffset get_word_offset(std::uint64_t plane, SegmentId segment) const;
  // Returns the bits of the nodes in `word`, which was loaded from `offset`.
  [[nodiscard]] std::uint64_t decode_word(PoolOffset offset, std::uint64_t word) const;
  // Whether the planes of the second replica take entries of the load history, because the pool has
  // no padding. Their words have 32 bits under a check, and the host words have no replica.
  [[nodiscard]] bool uses_load_history() const {
    return layout_.parameters.pin_plane_count != 0 && layout_.pin_replica_stride_bytes == 0;
  }
  [[nodiscard]] bool can_pin(NodeId node) const {
    return layout_.parameters.pin_plane_count != 0 &&
           to_integer(node) < layout_.parameters.node_count;
  }

  [[nodiscard]] std::uint64_t load_host_token(NodeId node) const;
  // Sets the host word of the port's own node.
  void store_host_token(std::uint64_t host_token) const;

  [[nodiscard]] bool is_pinned(SegmentId segment) const;
  [[nodiscard]] std::vector<SegmentId> list_pins(NodeId node) const;
  // Returns those of `segments` that the port's own node has pinned in either replica, even if its
  // host word is lost.
  [[nodiscard]] std::vector<SegmentId> filter_own_pins(std::span<const SegmentId> segments) const;
  // These two change the pins of the port's own node, usually in four round trips.
  void add_pins(std::span<const SegmentId> segments) const { change_pins(segments, true); }
  void remove_pins(std::span<const SegmentId> segments) const { change_pins(segments, false); }

 private:
  [[nodiscard]] std::uint64_t get_host_replica_count() const {
    return layout_.pin_replica_stride_bytes == 0 ? 1 : 2;
  }
  [[nodiscard]] PoolOffset get_host_offset(NodeId node, std::uint64_t replica) const {
    return layout_.pin_hosts + replica * layout_.pin_replica_stride_bytes +
           to_integer(node) * kWordBytes;
  }
  [[nodiscard]] std::uint64_t encode_word(PoolOffset offset, std::uint64_t bits) const;
  // Returns the plane and the mask of the node's bit in each replica.
  [[nodiscard]] std::vector<std::pair<std::uint64_t, std::uint64_t>> locate_bits(NodeId node) const;
  void change_pins(std::span<const SegmentId> segments, bool is_set) const;

  Port& port_;
  const Layout& layout_;
};

}  // namespace rackpool
