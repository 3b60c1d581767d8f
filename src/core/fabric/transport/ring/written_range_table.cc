#include "core/fabric/transport/ring/written_range_table.h"

#include "core/base/checked_optional.h"

namespace rackpool::ring {

// The simulator models each access, and its pools have about 100 KiB.
WrittenRangeTable::WrittenRangeTable(MutableBytes memory, const Device& device)
    : memory_(memory), device_(device) {
#ifdef RACKPOOL_SIMULATION
  memory_ = memory.first(std::min<std::size_t>(memory.size(), 8 * kLineBytes));
#endif
}

void WrittenRangeTable::load_ranges(const std::function<bool(PoolRange)>& should_keep) {
  std::array<PackedRange, 4096 / kWordBytes> buffer;
  model_.invalidate_range(memory_.data(), memory_.size());
  for (std::size_t position = 0; position < memory_.size(); position += sizeof buffer) {
    const std::span words =
        std::span(buffer).first(std::min(sizeof buffer, memory_.size() - position) / kWordBytes);
    native::load_cached_lines(&memory_[position], std::as_writable_bytes(words));
    auto index = static_cast<std::uint32_t>(position / kWordBytes);
    for (const PackedRange& word : words) {
      if (word != PackedRange{}) {
        entries_.resize(index + 1);
        if (should_keep(word.unpack_range())) {
          entries_[index] = word;
          segment_indices_[get_checked(device_.find_segment(word.unpack_range().offset))].push_back(
              index);
        } else {
          changed_indices_.push_back(index);
        }
      }
      ++index;
    }
  }
  for (auto index = static_cast<std::uint32_t>(entries_.size()); index-- > 0;) {
    if (entries_[index] == PackedRange{}) free_indices_.push_back(index);
  }
  store_changes();
}

void WrittenRangeTable::add_range(PoolRange range) {
  const std::uint64_t segment_bytes = device_.get_geometry().get_segment_bytes();
  while (range.size != 0) {
    const std::uint64_t size =
        std::min(range.size, segment_bytes - (to_integer(range.offset) & (segment_bytes - 1)));
    add_segment_range({range.offset, size});
    range = {range.offset + size, range.size - size};
  }
}

void WrittenRangeTable::add_segment_range(PoolRange range) {
  std::uint32_t index = get_hint(range.offset);
  const PoolRange previous = index < entries_.size() ? entries_[index].unpack_range() : PoolRange{};
  const SegmentId segment = get_checked(device_.find_segment(range.offset));
  if (previous.offset + previous.size == range.offset &&
      device_.find_segment(previous.offset) == segment) {
    range = {previous.offset, previous.size + range.size};
  } else {
    if (free_indices_.empty()) {
      if (entries_.size() == memory_.size() / kWordBytes) return;
      free_indices_.push_back(static_cast<std::uint32_t>(entries_.size()));
      entries_.emplace_back();
    }
    index = free_indices_.back();
    free_indices_.pop_back();
    segment_indices_[segment].push_back(index);
  }
  set_entry(index, PackedRange::pack_range(range));
  get_hint(range.offset + range.size) = index;
}

void WrittenRangeTable::remove_ranges(const WordOperation& permission_change) {
  const Geometry& geometry = device_.get_geometry();
  const SegmentId segment = get_permission_segment(geometry, permission_change.offset);
  const auto indices = segment_indices_.find(segment);
  if (indices == segment_indices_.end()) return;
  const auto previous = Permission::decode(permission_change.expected);
  const auto next = Permission::decode(permission_change.operand);
  const PoolOffset read_only_end = geometry.get_segment_offset(segment) +
                                   (previous.is_write_once() && keeps_written_lines(previous, next)
                                        ? next.sealed_bytes
                                        : geometry.get_segment_bytes());
  std::erase_if(indices->second, [&](std::uint32_t index) {
    const PoolRange range = entries_[index].unpack_range();
    if (range.offset + range.size > read_only_end) return false;
    set_entry(index, {});
    free_indices_.push_back(index);
    return true;
  });
  if (indices->second.empty()) segment_indices_.erase(indices);
}

void WrittenRangeTable::set_entry(std::uint32_t index, PackedRange range) {
  entries_[index] = range;
  if (changed_indices_.empty() || changed_indices_.back() != index)
    changed_indices_.push_back(index);
}

void WrittenRangeTable::store_changes() {
  if (changed_indices_.empty()) return;
  for (const std::uint32_t index : changed_indices_)
    model_.store_word(&memory_[index * kWordBytes], std::bit_cast<std::uint64_t>(entries_[index]));
  changed_indices_.clear();
  if (!RACKPOOL_MUTANT(write_log_before_lines)) model_.fence_stores();
}

}  // namespace rackpool::ring
