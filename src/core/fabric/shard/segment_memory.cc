#include "core/fabric/shard/segment_memory.h"

#include "core/base/simulation.h"

namespace rackpool::shard {

SegmentMemory::SegmentMemory(const ShardMap& map, ShardId shard, const Device& device,
                             ReplicaMemory& memory)
    : map_(map),
      shard_(shard),
      device_(device),
      memory_(memory),
      is_released_(map.geometry.get_segment_capacity(), memory.lacks_segments()) {}

PoolRange SegmentMemory::get_range(SegmentId segment) const {
  return {map_.geometry.get_segment_offset(segment), map_.geometry.get_segment_bytes()};
}

Permission SegmentMemory::load_permission(SegmentId segment) const {
  return Permission::decode(device_.get_word(map_.geometry.get_permission_offset(segment)).load());
}

bool SegmentMemory::is_marked(SegmentId segment) const {
  return RACKPOOL_MUTANT(omit_lines_of_values) ||
         map_.marks.is_marked(load_permission(segment),
                              device_.get_word(map_.marks.get_word_offset(segment)).load());
}

void SegmentMemory::set_omits_lines(bool omits_lines) {
  omits_lines &= map_.marks.exist();
  if (!std::exchange(omits_lines_, omits_lines)) next_segment_ = 0;
}

bool SegmentMemory::allocate_segment(SegmentId segment) {
  if (is_released_[to_integer(segment)] && !memory_.allocate_range(get_range(segment)))
    return false;
  is_released_[to_integer(segment)] = false;
  return true;
}

void SegmentMemory::release_segment(SegmentId segment) {
  if (is_released_[to_integer(segment)] || RACKPOOL_MUTANT(keep_omitted_lines)) return;
  memory_.release_range(get_range(segment));
  is_released_[to_integer(segment)] = true;
}

bool SegmentMemory::prepare_operation(const WordOperation& operation) {
  if (operation.expected != 0 || !device_.is_permission_change(operation) ||
      (Permission::decode(operation.operand).label & map_.marks.page_label) != 0) {
    return true;
  }
  const SegmentId segment{static_cast<std::uint32_t>(
      (operation.offset - map_.geometry.get_permission_offset(SegmentId{0})) / kWordBytes)};
  return load_permission(segment) != Permission{} || allocate_segment(segment);
}

// Earlier contents must not replace an omitted page, since a tenant's bytes could imitate it.
bool SegmentMemory::prepare_store(PoolOffset offset) {
  const std::optional<SegmentId> segment = device_.find_segment(offset);
  if (!segment) return true;
  if (omits_lines_ && is_marked(*segment)) {
    RACKPOOL_EVENT(shard_lines_omitted);
    release_segment(*segment);
    return false;
  }
  // Only a page may be lost for lack of memory. For other lines, the page fault allocates it.
  if (!allocate_segment(*segment) && (load_permission(*segment).label & map_.marks.page_label) != 0)
    return false;
  is_released_[to_integer(*segment)] = false;
  return true;
}

std::uint64_t SegmentMemory::count_released_bytes(PoolOffset offset) const {
  const std::optional<SegmentId> segment = device_.find_segment(offset);
  if (!segment || !is_released_[to_integer(*segment)]) return 0;
  const PoolRange range = get_range(*segment);
  return range.offset + range.size - offset;
}

void SegmentMemory::release_next_segment() {
  constexpr int kMaxSearchCount = 4096;
  for (int count = 0;
       omits_lines_ && count < kMaxSearchCount && next_segment_ < is_released_.size(); ++count) {
    const SegmentId segment{next_segment_++};
    if (is_released_[to_integer(segment)] ||
        !device_.is_line_range(get_range(segment).offset, kLineBytes) ||
        map_.find_extent(get_range(segment).offset).shard != shard_) {
      continue;
    }
    const bool is_free =
        load_permission(segment) == Permission{} &&
        device_.get_word(map_.marks.get_word_offset(segment) + kWordBytes).load() == 0;
    if (is_free || is_marked(segment)) return release_segment(segment);
  }
}

}  // namespace rackpool::shard
