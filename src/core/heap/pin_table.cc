#include "core/heap/pin_table.h"

namespace rackpool {
namespace {

std::uint64_t get_plane(NodeId node) { return to_integer(node) / kNodesPerPinPlane; }

std::uint64_t get_bit(NodeId node) {
  return std::uint64_t{1} << to_integer(node) % kNodesPerPinPlane;
}

}  // namespace

bool PinTable::is_pinned(SegmentId segment) const {
  for (std::uint64_t plane = 0; plane < layout_.parameters.pin_plane_count; ++plane) {
    if (port_.load_word(get_word_offset(plane, segment)) != 0) return true;
  }
  return false;
}

std::vector<SegmentId> PinTable::list_pins(NodeId node) const {
  if (!can_pin(node) || port_.load_word(get_host_offset(node)) == 0) return {};
  std::vector<std::uint64_t> words(layout_.geometry.segment_count);
  port_.load_words(get_word_offset(get_plane(node), SegmentId{0}), words);
  std::vector<SegmentId> segments;
  for (std::uint32_t id = 0; id < words.size(); ++id) {
    if ((words[id] & get_bit(node)) != 0) segments.push_back(SegmentId{id});
  }
  return segments;
}

void PinTable::change_pin(SegmentId segment, bool is_set) const {
  const NodeId node = get_node_id(port_.get_incarnation());
  const PoolOffset offset = get_word_offset(get_plane(node), segment);
  // Each repetition follows another node's successful change.
  std::uint64_t word = port_.load_word(offset);
  while (((word & get_bit(node)) != 0) != is_set && port_.is_attached()) {
    const std::uint64_t previous = port_.compare_exchange(offset, word, word ^ get_bit(node));
    if (std::exchange(word, previous) == previous) return;
  }
}

}  // namespace rackpool
