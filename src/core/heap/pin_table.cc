#include "core/heap/pin_table.h"

#include <set>

#include "core/base/hash.h"

namespace rackpool {
namespace {

constexpr std::uint64_t kNodesPerHistoryPlane = 32;

std::uint64_t get_plane_word_count(const Layout& layout) {
  return round_up(layout.geometry.segment_count, kWordsPerLine);
}

}  // namespace

std::uint64_t PinTable::get_stored_plane_count() const {
  const PoolParameters& parameters = layout_.parameters;
  if (!uses_load_history()) return 2 * parameters.pin_plane_count;
  return parameters.pin_plane_count +
         std::min((parameters.node_count - 1) / kNodesPerHistoryPlane + 1,
                  layout_.load_history_entry_count / get_plane_word_count(layout_));
}

PoolOffset PinTable::get_word_offset(std::uint64_t plane, SegmentId segment) const {
  PoolOffset first = layout_.pin_planes;
  if (plane >= layout_.parameters.pin_plane_count) {
    plane -= layout_.parameters.pin_plane_count;
    first = uses_load_history() ? layout_.load_history + kLineBytes
                                : first + layout_.pin_replica_stride_bytes;
  }
  return first + (plane * get_plane_word_count(layout_) + to_integer(segment)) * kWordBytes;
}

std::uint64_t PinTable::encode_word(PoolOffset offset, std::uint64_t bits) const {
  if (offset >= layout_.pin_planes || bits == 0) return bits;
  return mix_bits(mix_bits(to_integer(offset)) + bits) << kNodesPerHistoryPlane | bits;
}

std::uint64_t PinTable::decode_word(PoolOffset offset, std::uint64_t word) const {
  if (offset >= layout_.pin_planes) return word;
  const std::uint64_t bits = static_cast<std::uint32_t>(word);
  return word == encode_word(offset, bits) ? bits : 0;
}

std::vector<std::pair<std::uint64_t, std::uint64_t>> PinTable::locate_bits(NodeId node) const {
  const std::uint64_t id = to_integer(node);
  std::vector bits{std::pair(id / kNodesPerPinPlane, std::uint64_t{1} << id % kNodesPerPinPlane)};
  const std::uint64_t bit_count = uses_load_history() ? kNodesPerHistoryPlane : kNodesPerPinPlane;
  const std::uint64_t plane = layout_.parameters.pin_plane_count + id / bit_count;
  if (plane < get_stored_plane_count())
    bits.emplace_back(plane, std::uint64_t{1} << id % bit_count);
  return bits;
}

std::uint64_t PinTable::load_host_token(NodeId node) const {
  std::uint64_t host_token = 0;
  for (std::uint64_t replica = 0; replica < get_host_replica_count() && host_token == 0; ++replica)
    host_token = port_.load_word(get_host_offset(node, replica));
  return host_token;
}

// A compare-exchange fails only if another thread of the node has stored the same token.
void PinTable::store_host_token(std::uint64_t host_token) const {
  for (std::uint64_t replica = 0; replica < get_host_replica_count(); ++replica) {
    const PoolOffset offset = get_host_offset(get_node_id(port_.get_incarnation()), replica);
    if (const std::uint64_t word = port_.load_word(offset); word != host_token)
      std::ignore = port_.compare_exchange(offset, word, host_token);
  }
}

bool PinTable::is_pinned(SegmentId segment) const {
  for (std::uint64_t plane = 0; plane < get_stored_plane_count(); ++plane) {
    const PoolOffset offset = get_word_offset(plane, segment);
    if (decode_word(offset, port_.load_word(offset)) != 0) return true;
  }
  return false;
}

std::vector<SegmentId> PinTable::list_pins(NodeId node) const {
  if (!can_pin(node) || load_host_token(node) == 0) return {};
  std::vector<std::uint64_t> words(layout_.geometry.segment_count);
  std::set<SegmentId> segments;
  for (const auto& [plane, mask] : locate_bits(node)) {
    const PoolOffset offset = get_word_offset(plane, SegmentId{0});
    port_.load_words(offset, words);
    for (std::uint32_t id = 0; id < words.size(); ++id) {
      if ((decode_word(offset + id * kWordBytes, words[id]) & mask) != 0)
        segments.insert(SegmentId{id});
    }
  }
  return {segments.begin(), segments.end()};
}

std::vector<SegmentId> PinTable::filter_own_pins(std::span<const SegmentId> segments) const {
  const auto bits = locate_bits(get_node_id(port_.get_incarnation()));
  std::vector<SegmentId> pinned_segments;
  for (const SegmentId segment : segments) {
    for (const auto& [plane, mask] : bits) {
      const PoolOffset offset = get_word_offset(plane, segment);
      if ((decode_word(offset, port_.load_word(offset)) & mask) == 0) continue;
      pinned_segments.push_back(segment);
      break;
    }
  }
  return pinned_segments;
}

void PinTable::change_pins(std::span<const SegmentId> segments, bool is_set) const {
  for (const auto& [plane, mask] : locate_bits(get_node_id(port_.get_incarnation()))) {
    std::vector<WordOperation> operations;
    for (const SegmentId segment : segments)
      operations.push_back({.offset = get_word_offset(plane, segment)});
    // Each repetition follows another node's successful change.
    while (!operations.empty() && port_.is_attached()) {
      port_.execute_unordered(operations);
      std::erase_if(operations, [&](const WordOperation& operation) {
        return ((decode_word(operation.offset, operation.result) & mask) != 0) == is_set ||
               (operation.kind != WordOperation::Kind::load &&
                operation.result == operation.expected);
      });
      for (WordOperation& operation : operations) {
        const std::uint64_t bits = decode_word(operation.offset, operation.result) ^ mask;
        operation = {WordOperation::Kind::compare_exchange, operation.offset,
                     encode_word(operation.offset, bits), operation.result};
      }
    }
  }
}

}  // namespace rackpool
