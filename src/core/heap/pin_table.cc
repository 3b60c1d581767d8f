#include "core/heap/pin_table.h"

namespace rackpool {
namespace {

std::uint64_t get_plane(NodeId node) { return to_integer(node) / kNodesPerPinPlane; }
std::uint64_t get_mask(NodeId node) {
  return std::uint64_t{1} << to_integer(node) % kNodesPerPinPlane;
}

}  // namespace

std::uint64_t PinTable::load_pinning_nodes(std::uint64_t plane) const {
  const auto first_id = static_cast<std::uint32_t>(plane * kNodesPerPinPlane);
  std::array<std::uint64_t, kNodesPerPinPlane> words{};
  port_.load_words(get_host_offset(NodeId{first_id}), words);
  std::uint64_t bits = 0;
  for (std::uint32_t index = 0; index < words.size(); ++index) {
    const NodeId node{first_id + index};
    if (can_pin(node) && words[index] != kNoPinHostWord) bits |= get_mask(node);
  }
  return bits;
}

// A compare-exchange fails only if another thread of the node has stored the same token.
void PinTable::store_host_token(std::uint64_t host_token) const {
  const PoolOffset offset = get_host_offset(get_node_id(port_.get_incarnation()));
  const std::uint64_t desired = host_token == 0 ? kNoPinHostWord : host_token;
  if (const std::uint64_t word = port_.load_word(offset); word != desired)
    std::ignore = port_.compare_exchange(offset, word, desired);
}

bool PinTable::is_pinned(SegmentId segment) const {
  // A node that has just been added may have pinned it.
  if (layout_.parameters.pin_plane_count > 1) layout_.refresh_size();
  for (std::uint64_t plane = 0; plane < layout_.get_pin_plane_count(); ++plane) {
    const std::uint64_t bits = ~port_.load_word(get_word_offset(plane, segment));
    if (bits != 0 && (bits & load_pinning_nodes(plane)) != 0) return true;
  }
  return false;
}

std::vector<SegmentId> PinTable::list_pins(NodeId node) const {
  if (!can_pin(node) || load_host_token(node) == 0) return {};
  layout_.refresh_size();
  std::vector<std::uint64_t> words(layout_.get_segment_count());
  port_.load_words(get_word_offset(get_plane(node), SegmentId{0}), words);
  std::vector<SegmentId> segments;
  for (std::uint32_t id = 0; id < words.size(); ++id) {
    if ((words[id] & get_mask(node)) == 0) segments.push_back(SegmentId{id});
  }
  return segments;
}

void PinTable::change_pins(std::span<const SegmentId> segments, bool is_pinned) const {
  const NodeId node = get_node_id(port_.get_incarnation());
  const std::uint64_t mask = get_mask(node);
  std::vector<WordOperation> operations;
  for (const SegmentId segment : segments)
    operations.push_back({.offset = get_word_offset(get_plane(node), segment)});
  // Each repetition follows another node's successful change.
  while (!operations.empty() && port_.is_attached()) {
    port_.execute_unordered(operations);
    std::erase_if(operations, [&](const WordOperation& operation) {
      return ((operation.result & mask) == 0) == is_pinned ||
             (operation.kind != WordOperation::Kind::load &&
              operation.result == operation.expected);
    });
    for (WordOperation& operation : operations) {
      operation = {WordOperation::Kind::compare_exchange, operation.offset, operation.result ^ mask,
                   operation.result};
    }
  }
}

}  // namespace rackpool
