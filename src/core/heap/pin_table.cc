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

void PinTable::change_pins(std::span<const SegmentId> segments, bool is_set) const {
  const NodeId node = get_node_id(port_.get_incarnation());
  std::vector<WordOperation> operations;
  for (const SegmentId segment : segments)
    operations.push_back({.offset = get_word_offset(get_plane(node), segment)});
  // Each repetition follows another node's successful change.
  while (!operations.empty() && port_.is_attached()) {
    port_.execute_unordered(operations);
    std::erase_if(operations, [&](const WordOperation& operation) {
      return ((operation.result & get_bit(node)) != 0) == is_set ||
             (operation.kind != WordOperation::Kind::load &&
              operation.result == operation.expected);
    });
    for (WordOperation& operation : operations) {
      operation = {WordOperation::Kind::compare_exchange, operation.offset,
                   operation.result ^ get_bit(node), operation.result};
    }
  }
}

}  // namespace rackpool
