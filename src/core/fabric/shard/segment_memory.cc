#include "core/fabric/shard/segment_memory.h"

#include "core/base/simulation.h"
#include "core/fabric/line_copy.h"

namespace rackpool::shard {
namespace {

Permission load_permission(const Device& device, SegmentId segment) {
  return Permission::decode(
      device.get_word(device.get_geometry().get_permission_offset(segment)).load());
}

}  // namespace

bool is_free_segment(const ShardMap& map, const Device& device, SegmentId segment) {
  return load_permission(device, segment) == Permission{} &&
         device.get_word(map.marks.get_word_offset(segment) + kWordBytes).load() == 0;
}

SegmentMemory::SegmentMemory(const ShardMap& map, ShardId shard, const Device& device,
                             ReplicaMemory& memory)
    : map_(map),
      shard_(shard),
      device_(device),
      memory_(memory),
      is_released_(map.geometry.get_segment_capacity()),
      next_segment_(is_released_.size()),
      shortage_count_(memory.get_shortage_count()) {
  for (const SegmentId segment : memory.list_absent_segments())
    is_released_[to_integer(segment)].store(true);
}

PoolRange SegmentMemory::get_range(SegmentId segment) const {
  return {map_.geometry.get_segment_offset(segment), map_.geometry.get_segment_bytes()};
}

bool SegmentMemory::is_marked(SegmentId segment) const {
  return RACKPOOL_MUTANT(omit_lines_of_values) ||
         map_.marks.is_marked(load_permission(device_, segment),
                              device_.get_word(map_.marks.get_word_offset(segment)).load());
}

void SegmentMemory::set_role(bool is_head, bool is_redundant) {
  is_head_ = is_head && map_.marks.exist();
  if (!std::exchange(omits_lines_, is_head_ && is_redundant) && omits_lines_) next_segment_ = 0;
}

bool SegmentMemory::allocate_segment(SegmentId segment, std::uint64_t reserved_bytes) {
  std::atomic<bool>& is_released = is_released_[to_integer(segment)];
  if (!is_released.load()) return true;
  if (!memory_.allocate_range(get_range(segment), reserved_bytes)) return false;
  is_released.store(false);
  return true;
}

void SegmentMemory::release_segment(SegmentId segment) {
  std::atomic<bool>& is_released = is_released_[to_integer(segment)];
  if (is_released.load() || RACKPOOL_MUTANT(keep_omitted_lines)) return;
  is_released.store(true);
  memory_.release_range(get_range(segment));
}

// A node claims a segment for pages with two copies as one for values, and then changes its label.
bool SegmentMemory::prepare_operation(const WordOperation& operation) {
  if (operation.expected != 0 || !device_.is_permission_change(operation)) return true;
  const std::uint8_t label = Permission::decode(operation.operand).label;
  const SegmentId segment{static_cast<std::uint32_t>(
      (operation.offset - map_.geometry.get_permission_offset(SegmentId{0})) / kWordBytes)};
  if ((omits_lines_ && (label & map_.marks.page_label) != 0) ||
      load_permission(device_, segment) != Permission{}) {
    return true;
  }
  const std::uint64_t reserved_bytes =
      (label & Permission::kRewritableLabel) != 0 ? 0 : map_.geometry.get_segment_bytes();
  if (is_released_[to_integer(segment)].load()) return allocate_segment(segment, reserved_bytes);
  // The memory of a segment that a cleaner has freed first refills the reserve.
  return !omits_lines_ || memory_.allocate_range({}, reserved_bytes);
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
  if (allocate_segment(*segment, map_.geometry.get_segment_bytes())) return true;
  // A page segment that was claimed while the head omitted lines. For others, as after a stray
  // store into a permission word, the page fault allocates the memory.
  if ((load_permission(device_, *segment).label & map_.marks.page_label) != 0) return false;
  is_released_[to_integer(*segment)].store(false);
  return true;
}

std::uint64_t SegmentMemory::count_released_bytes(PoolOffset offset) const {
  const std::optional<SegmentId> segment = device_.find_segment(offset);
  if (!segment || !is_released_[to_integer(*segment)].load()) return 0;
  const PoolRange range = get_range(*segment);
  return range.offset + range.size - offset;
}

void SegmentMemory::load_lines(PoolOffset offset, MutableBytes output) const {
  const std::uint64_t segment_bytes = map_.geometry.get_segment_bytes();
  while (!output.empty()) {
    const MutableBytes part = output.first(
        std::min(output.size(), segment_bytes - (to_integer(offset) & (segment_bytes - 1))));
    if (count_released_bytes(offset) != 0) {
      std::ranges::fill(part, std::byte{});
    } else {
      copy_lines(device_.get_address(offset), part.data(), part.size());
    }
    offset = offset + part.size();
    output = output.subspan(part.size());
  }
}

void SegmentMemory::release_next_segment() {
  constexpr int kMaxSearchCount = 4096;
  if (next_segment_ == is_released_.size()) {
    const std::uint64_t shortage_count = memory_.get_shortage_count();
    if (is_head_ && std::exchange(shortage_count_, shortage_count) != shortage_count)
      next_segment_ = 0;
  }
  for (int count = 0; is_head_ && count < kMaxSearchCount && next_segment_ < is_released_.size();
       ++count) {
    const SegmentId segment{next_segment_++};
    if (is_released_[to_integer(segment)].load() ||
        !device_.is_line_range(get_range(segment).offset, kLineBytes) ||
        map_.find_extent(get_range(segment).offset).shard != shard_) {
      continue;
    }
    if (is_free_segment(map_, device_, segment) || (omits_lines_ && is_marked(segment)))
      return release_segment(segment);
  }
}

}  // namespace rackpool::shard
