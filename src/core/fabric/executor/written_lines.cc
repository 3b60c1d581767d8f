#include "core/fabric/executor/written_lines.h"

#include <bit>

namespace rackpool {

void WrittenLines::mark_lines(NodeId node_id, SegmentId segment, PoolRange range,
                              std::vector<PoolOffset>& repeated_lines) {
  constexpr std::uint64_t kLinesPerWord = 64;
  PortSegments& port = ports_[to_integer(node_id)];
  const std::unique_lock lock = lock_port(port);
  auto entry = std::ranges::find(port.segments, segment, &OpenSegment::id);
  if (entry == port.segments.end()) {
    const std::size_t word_count =
        round_up(segment_bytes_ / kLineBytes, kLinesPerWord) / kLinesPerWord;
    entry = port.segments.insert(entry, {segment, std::vector<std::uint64_t>(word_count)});
  }
  const std::uint64_t position = to_integer(range.offset) & (segment_bytes_ - 1);
  const PoolOffset segment_offset{to_integer(range.offset) - position};
  const std::uint64_t end = (position + range.size) / kLineBytes;
  for (std::uint64_t line = position / kLineBytes; line < end;) {
    const std::uint64_t first_bit = line % kLinesPerWord;
    const std::uint64_t count = std::min(end - line, kLinesPerWord - first_bit);
    const std::uint64_t mask = kAllOnes >> (kLinesPerWord - count) << first_bit;
    std::uint64_t& word = entry->bitmap[line / kLinesPerWord];
    for (std::uint64_t bits = word & mask; bits != 0; bits &= bits - 1) {
      repeated_lines.push_back(segment_offset +
                               (line - first_bit + std::countr_zero(bits)) * kLineBytes);
    }
    word |= mask;
    line += count;
  }
}

void WrittenLines::clear_segment(NodeId node_id, SegmentId segment) {
  PortSegments& port = ports_[to_integer(node_id)];
  const std::unique_lock lock = lock_port(port);
  std::erase_if(port.segments, [segment](const OpenSegment& entry) { return entry.id == segment; });
}

void WrittenLines::clear_port(NodeId node_id) {
  PortSegments& port = ports_[to_integer(node_id)];
  const std::unique_lock lock = lock_port(port);
  port.segments.clear();
}

}  // namespace rackpool
