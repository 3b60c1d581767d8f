#include "core/fabric/shard/segment_memory.h"

#include "core/base/simulation.h"
#include "core/fabric/line_copy.h"

namespace rackpool::shard {
namespace {

Permission load_permission(const Device& device, SegmentId segment) {
  return Permission::decode(
      device.get_word(device.get_geometry().get_permission_offset(segment)).load());
}

template <typename Function>
void run_unlocked(ReplicaLock* lock, Function function) {
  if (lock != nullptr) lock->unlock();
  function();
  if (lock != nullptr) lock->lock();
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
      states_(map.geometry.get_segment_capacity()),
      next_segment_(states_.size()),
      shortage_count_(memory.get_shortage_count()) {
  for (const SegmentId segment : memory.list_absent_segments())
    states_[to_integer(segment)].store(State::released);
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
  // Devices may share their memory, and the shortage of another one is not reported here.
  if (std::exchange(is_tail_, !is_head) && is_head) next_segment_ = 0;
  is_head_ = is_head && map_.marks.exist();
  if (!std::exchange(omits_lines_, is_head_ && is_redundant) && omits_lines_) next_segment_ = 0;
}

SegmentMemory::State SegmentMemory::wait_for_change(SegmentId segment, ReplicaLock* lock) const {
  const std::atomic<State>& state = states_[to_integer(segment)];
  while (true) {
    if (const State value = state.load(); value != State::changing) return value;
    run_unlocked(lock, [&] { state.wait(State::changing); });
  }
}

bool SegmentMemory::allocate_segment(const Claim& claim, ReplicaLock* lock) {
  bool has_succeeded = false;
  if (wait_for_change(claim.segment, lock) == State::allocated) {
    run_unlocked(lock, [&] { has_succeeded = memory_.allocate_range({}, claim.reserved_bytes); });
    return has_succeeded;
  }
  std::atomic<State>& state = states_[to_integer(claim.segment)];
  state.store(State::changing);
  run_unlocked(lock, [&] {
    has_succeeded = memory_.allocate_range(get_range(claim.segment), claim.reserved_bytes);
    state.store(has_succeeded ? State::allocated : State::released);
    state.notify_all();
  });
  return has_succeeded;
}

// The caller has checked that `segment` may be released. That may cease to hold during a wait.
void SegmentMemory::release_segment(SegmentId segment, ReplicaLock* lock) {
  std::atomic<State>& state = states_[to_integer(segment)];
  if (lock != nullptr && state.load() == State::changing)
    return run_unlocked(lock, [&] { state.wait(State::changing); });
  if (wait_for_change(segment, nullptr) == State::released || RACKPOOL_MUTANT(keep_omitted_lines))
    return;
  state.store(State::changing);
  run_unlocked(lock, [&] {
    memory_.release_range(get_range(segment));
    state.store(State::released);
    state.notify_all();
  });
}

bool SegmentMemory::provide_segment(const Claim& claim) {
  const auto found = std::ranges::find(allocations_, claim.segment, &Allocation::segment);
  if (found != allocations_.end() && (!found->has_succeeded || is_allocated(claim.segment)))
    return found->has_succeeded;
  return allocate_segment(claim, nullptr);
}

// A node claims a segment for pages with two copies as one for values, and then changes its label.
std::optional<SegmentMemory::Claim> SegmentMemory::find_claim(
    const WordOperation& operation) const {
  if (operation.expected != 0 || !device_.is_permission_change(operation)) return std::nullopt;
  const std::uint8_t label = Permission::decode(operation.operand).label;
  const SegmentId segment{static_cast<std::uint32_t>(
      (operation.offset - map_.geometry.get_permission_offset(SegmentId{0})) / kWordBytes)};
  // While the head omits lines, the memory of a segment that a cleaner has freed first refills the
  // reserve.
  const bool needs_memory =
      omits_lines_ ? (label & map_.marks.page_label) == 0 : !is_allocated(segment);
  if (!needs_memory || load_permission(device_, segment) != Permission{}) return std::nullopt;
  return Claim{segment,
               (label & Permission::kRewritableLabel) != 0 ? 0 : map_.geometry.get_segment_bytes()};
}

void SegmentMemory::anticipate_operation(const WordOperation& operation, ReplicaLock& lock,
                                         Allocations& allocations) {
  if (const std::optional<Claim> claim = find_claim(operation))
    allocations.push_back({claim->segment, allocate_segment(*claim, &lock)});
}

bool SegmentMemory::prepare_operation(const WordOperation& operation) {
  const std::optional<Claim> claim = find_claim(operation);
  return !claim || provide_segment(*claim);
}

void SegmentMemory::anticipate_stores(PoolRange range, ReplicaLock& lock,
                                      Allocations& allocations) {
  const std::uint64_t segment_bytes = map_.geometry.get_segment_bytes();
  for (PoolOffset offset = range.offset; offset < range.offset + range.size;
       offset = offset + (segment_bytes - (to_integer(offset) & (segment_bytes - 1)))) {
    const std::optional<SegmentId> segment = device_.find_segment(offset);
    if (!segment) return;
    if (omits_lines_ && is_marked(*segment)) {
      release_segment(*segment, &lock);
    } else if (!is_allocated(*segment) &&
               std::ranges::count(allocations, *segment, &Allocation::segment) == 0) {
      allocations.push_back({*segment, allocate_segment({*segment, segment_bytes}, &lock)});
    }
  }
}

// Earlier contents must not replace an omitted page, since a tenant's bytes could imitate it.
bool SegmentMemory::prepare_store(PoolOffset offset) {
  const std::optional<SegmentId> segment = device_.find_segment(offset);
  if (!segment) return true;
  if (omits_lines_ && is_marked(*segment)) {
    RACKPOOL_EVENT(shard_lines_omitted);
    release_segment(*segment, nullptr);
    return false;
  }
  if (is_allocated(*segment) || provide_segment({*segment, map_.geometry.get_segment_bytes()}))
    return true;
  // A page segment that was claimed while the head omitted lines. For others, as after a stray
  // store into a permission word, the page fault allocates the memory.
  if ((load_permission(device_, *segment).label & map_.marks.page_label) != 0) return false;
  if (wait_for_change(*segment, nullptr) == State::released)
    states_[to_integer(*segment)].store(State::allocated);
  return true;
}

std::uint64_t SegmentMemory::count_released_bytes(PoolOffset offset) const {
  const std::optional<SegmentId> segment = device_.find_segment(offset);
  if (!segment || is_allocated(*segment)) return 0;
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

void SegmentMemory::release_next_segment(ReplicaLock& lock) {
  constexpr int kMaxSearchCount = 4096;
  if (next_segment_ == states_.size()) {
    const std::uint64_t shortage_count = memory_.get_shortage_count();
    if (is_head_ && std::exchange(shortage_count_, shortage_count) != shortage_count)
      next_segment_ = 0;
  }
  for (int count = 0; is_head_ && count < kMaxSearchCount && next_segment_ < states_.size();
       ++count) {
    const SegmentId segment{next_segment_++};
    if (!is_allocated(segment) || !device_.is_line_range(get_range(segment).offset, kLineBytes) ||
        map_.find_extent(get_range(segment).offset).shard != shard_) {
      continue;
    }
    if (is_free_segment(map_, device_, segment) || (omits_lines_ && is_marked(segment)))
      return release_segment(segment, &lock);
  }
}

}  // namespace rackpool::shard
