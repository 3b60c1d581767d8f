#include "core/fabric/executor/written_lines.h"

namespace rackpool {
namespace {

constexpr std::uint64_t kLinesPerWord = 64;

// Returns the first line from `line` on whose bit equals `is_marked`, or the bitmap's bit count.
std::uint64_t find_line(std::span<const std::uint64_t> bitmap, std::uint64_t line, bool is_marked) {
  for (; line < bitmap.size() * kLinesPerWord; line = round_up(line + 1, kLinesPerWord)) {
    const std::uint64_t word = bitmap[line / kLinesPerWord];
    if (const std::uint64_t bits = (is_marked ? word : ~word) >> line % kLinesPerWord; bits != 0)
      return line + std::countr_zero(bits);
  }
  return bitmap.size() * kLinesPerWord;
}

}  // namespace

void WrittenLines::mark_lines(NodeId node_id, SegmentId segment, PoolRange range,
                              std::vector<PoolOffset>& repeated_lines) {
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

std::vector<PackedRange> WrittenLines::list_unsealed_ranges(const Device& device) {
  const Geometry& geometry = device.get_geometry();
  std::vector<PackedRange> ranges;
  for (PortSegments& port : ports_) {
    const std::unique_lock lock = lock_port(port);
    for (const auto& [id, bitmap] : port.segments) {
      const auto permission =
          Permission::decode(device.get_word(geometry.get_permission_offset(id)).load());
      for (std::uint64_t end = permission.sealed_bytes / kLineBytes;;) {
        const std::uint64_t begin = find_line(bitmap, end, /*is_marked=*/true);
        end = find_line(bitmap, begin, /*is_marked=*/false);
        if (begin == end) break;
        ranges.push_back(PackedRange::pack_range(
            {geometry.get_segment_offset(id) + begin * kLineBytes, (end - begin) * kLineBytes}));
      }
    }
  }
  return ranges;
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
