#include "heap/heap.h"

#include <algorithm>

#include "base/errors.h"

namespace rackpool {

using State = BlockRecord::State;

constexpr std::ptrdiff_t kPrefetchDistance = 16;

Heap::Heap(Port& port, const Layout& layout, SegmentTable& table)
    : port_(port), layout_(layout), table_(table), slabs_(layout, segments_) {}

void Heap::add_empty_segment(SegmentId id, ObjectKind kind) {
  const std::lock_guard lock(mutex_);
  OwnedSegment& segment = create_segment(id, kind);
  segment.is_writable = true;
  segment.is_recently_used = true;
  if (kind == ObjectKind::value) {
    slabs_.add_segment(segment);
  } else {
    page_segment_ = &segment;
  }
}

void Heap::add_adopted_segment(SegmentId id, ObjectKind kind, std::vector<AdoptedBlock> blocks) {
  std::ranges::sort(blocks, {}, &AdoptedBlock::offset);
  const std::lock_guard lock(mutex_);
  OwnedSegment& segment = create_segment(id, kind);
  segment.is_in_grace_period = true;
  segment.peak_bytes = layout_.geometry.get_segment_bytes();
  for (const AdoptedBlock& block : blocks) {
    const auto position = static_cast<std::uint32_t>(block.offset - segment.offset);
    BlockRecord& record = segment.blocks.emplace_back(position, block.size_class).record;
    static_cast<void>(record.mark_published(block.slot));
    segment.used_bytes += get_block_bytes(block.size_class);
  }
}

void Heap::allocate_values(SizeClass size_class, std::size_t count, std::vector<Block>& blocks) {
  const std::lock_guard lock(mutex_);
  const std::size_t first = blocks.size();
  slabs_.allocate(size_class, count, blocks);
  for (const Block& block : std::span(blocks).subspan(first)) begin_draft(block);
}

std::optional<Block> Heap::allocate_page(SizeClass size_class) {
  const std::lock_guard lock(mutex_);
  return page_segment_ == nullptr ? std::nullopt : append_block(*page_segment_, size_class);
}

bool Heap::mark_published(const Block& block, PoolOffset slot) {
  RACKPOOL_SCHEDULE_POINT();
  // The segment cannot be removed while it counts this draft, so the decrement comes last.
  const bool was_hinted = block.record->mark_published(slot);
  block.segment->draft_count.fetch_sub(1, std::memory_order_release);
  return was_hinted;
}

void Heap::release(std::span<const Block> blocks) {
  const std::lock_guard lock(mutex_);
  for (const Block& block : blocks) {
    if (blocks.data() + blocks.size() - &block > kPrefetchDistance) {
      __builtin_prefetch((&block)[kPrefetchDistance].slab);
      __builtin_prefetch((&block)[kPrefetchDistance].record);
    }
    OwnedSegment& segment = *block.segment;
    const std::uint64_t bytes = get_block_bytes(block.size_class);
    const State state = block.record->load().state;
    RACKPOOL_EVENT(block_freed, to_integer(block.offset), bytes,
                   to_integer(port_.get_incarnation()));
    RACKPOOL_ASSERT(state != State::free && state != State::published);
    if (state == State::retired) {
      segment.retired_bytes -= bytes;
    } else {
      segment.draft_count.fetch_sub(1, std::memory_order_relaxed);
    }
    block.record->set_state(State::free);
    if (block.slab != nullptr) slabs_.release(block);
    segment.used_bytes -= bytes;
    if (segment.used_bytes == 0) empty_candidates_.insert(segment.id);
  }
}

void Heap::find_hinted_blocks(std::span<const PoolOffset> offsets,
                              std::vector<PublishedBlock>& blocks) {
  const std::lock_guard lock(mutex_);
  // One pass for each pointer on the way to a record, so that the processor's cache misses overlap.
  for (const bool is_first_pass : {true, false}) {
    for (const PoolOffset offset : offsets) {
      const OwnedSegment* segment = find_segment(offset);
      if (segment == nullptr || !segment->has_slabs()) continue;
      Slab* const& slab = slabs_.get_slab(*segment, offset);
      __builtin_prefetch(is_first_pass ? static_cast<const void*>(&slab) : slab);
    }
  }
  const std::size_t first = blocks.size();
  for (const PoolOffset offset : offsets) {
    if (const std::optional<Block> block = find_block(offset); block && block->offset == offset) {
      __builtin_prefetch(block->record, 1);
      blocks.push_back({*block, {}});
    }
  }
  std::size_t end = first;
  for (std::size_t index = first; index < blocks.size(); ++index) {
    const BlockRecord::Snapshot record = blocks[index].block.record->load_for_hint();
    if (record.state == State::published) blocks[end++] = {blocks[index].block, record.slot};
  }
  blocks.resize(end);
}

std::vector<PublishedBlock> Heap::list_published_blocks(SegmentId id) {
  const std::lock_guard lock(mutex_);
  std::vector<PublishedBlock> blocks;
  if (!owned_ids_.contains(id)) return blocks;
  const auto add_if_published = [&blocks](const Block& block) {
    const BlockRecord::Snapshot record = block.record->load_for_hint();
    if (record.state == State::published) blocks.push_back({block, record.slot});
  };
  OwnedSegment& segment = *segments_[to_integer(id)];
  for (SequentialBlock& block : segment.blocks) add_if_published(segment.get_block(block));
  for (const auto& slab : segment.slabs) {
    for (std::size_t index = 0; slab && index < slab->block_count; ++index) {
      add_if_published(slab->get_block(index));
    }
  }
  return blocks;
}

void Heap::retire(std::vector<Block>& blocks) {
  const std::lock_guard lock(mutex_);
  std::erase_if(blocks, [](const Block& block) {
    // A repeated hint lists a block twice.
    if (block.record->load().state != State::published && !RACKPOOL_MUTANT(retire_repeated_hint)) {
      return true;
    }
    block.record->set_state(State::retired);
    block.segment->retired_bytes += get_block_bytes(block.size_class);
    return false;
  });
}

void Heap::end_grace_period(SegmentId id) {
  const std::lock_guard lock(mutex_);
  segments_[to_integer(id)]->is_in_grace_period = false;
  empty_candidates_.insert(id);
}

void Heap::add_merge_segment(SegmentId id) {
  const std::lock_guard lock(mutex_);
  create_segment(id, ObjectKind::value).is_writable = true;
}

std::optional<Block> Heap::append_to_merge_segment(SegmentId id, SizeClass size_class) {
  const std::lock_guard lock(mutex_);
  return append_block(*segments_[to_integer(id)], size_class);
}

void Heap::seal_merge_segment(SegmentId id, bool is_full) {
  const std::lock_guard lock(mutex_);
  OwnedSegment& segment = *segments_[to_integer(id)];
  if (!is_full) segment.peak_bytes = layout_.geometry.get_segment_bytes();
  if (!RACKPOOL_MUTANT(publish_merge_before_sealing)) {
    table_.execute_change(set_writable(segment, false));
  }
}

bool Heap::begin_drain(SegmentId id) {
  const std::lock_guard lock(mutex_);
  OwnedSegment& segment = *segments_[to_integer(id)];
  // The page segment gets no further drafts even if this call fails, so a later call succeeds.
  if (&segment == page_segment_) page_segment_ = nullptr;
  if (segment.draft_count.load(std::memory_order_acquire) != 0) return false;
  stop_allocation(segment);
  return true;
}

void Heap::cancel_drain(SegmentId id) {
  const std::lock_guard lock(mutex_);
  OwnedSegment& segment = *segments_[to_integer(id)];
  if (std::exchange(segment.is_draining, false) && segment.has_slabs()) {
    slabs_.include_segment(segment);
  }
}

bool Heap::abandon_segment(SegmentId id) {
  const std::lock_guard lock(mutex_);
  OwnedSegment& segment = *segments_[to_integer(id)];
  if (segment.is_writable || segment.retired_bytes != 0 || segment.is_in_grace_period) return false;
  RACKPOOL_EVENT(segment_abandoned, to_integer(id));
  table_.execute_change(remove_segment(
      segment, {.label = static_cast<std::uint16_t>(get_label(segment.kind) | kUnscannedLabel)}));
  return true;
}

void Heap::release_empty_segments(bool includes_recently_used) {
  const std::lock_guard lock(mutex_);
  std::vector<WordOperation> changes;
  std::erase_if(empty_candidates_, [&](SegmentId id) {
    OwnedSegment* segment = segments_[to_integer(id)].get();
    if (segment == nullptr || segment->used_bytes != 0 || segment->is_in_grace_period) return true;
    if (segment->draft_count.load(std::memory_order_acquire) != 0) return false;
    if (segment->is_recently_used && !segment->is_draining && !includes_recently_used) return false;
    RACKPOOL_EVENT(segment_released, to_integer(id));
    changes.push_back(remove_segment(*segment, {}));
    return true;
  });
  port_.execute(changes);
}

void Heap::seal_idle_segments(Epoch epoch) {
  const std::lock_guard lock(mutex_);
  std::vector<WordOperation> changes;
  for (const SegmentId id : owned_ids_) {
    OwnedSegment& segment = *segments_[to_integer(id)];
    const bool has_drafts = segment.draft_count.load(std::memory_order_acquire) != 0;
    if (std::exchange(segment.is_recently_used, false)) {
      segment.last_use_epoch = epoch;
    } else if (segment.is_writable && (!has_drafts || RACKPOOL_MUTANT(seal_with_open_draft)) &&
               !RACKPOOL_MUTANT(skip_sealing)) {
      RACKPOOL_EVENT(segment_sealed, to_integer(id));
      changes.push_back(set_writable(segment, false));
    }
  }
  port_.execute(changes);
}

std::vector<SegmentSummary> Heap::list_segments(ObjectKind kind) const {
  const std::lock_guard lock(mutex_);
  std::vector<SegmentSummary> summaries;
  for (const SegmentId id : owned_ids_) {
    const OwnedSegment& segment = *segments_[to_integer(id)];
    if (segment.kind != kind) continue;
    summaries.push_back({id, segment.used_bytes - segment.retired_bytes, segment.peak_bytes,
                         segment.last_use_epoch, segment.is_writable, segment.is_draining,
                         segment.has_slabs()});
  }
  return summaries;
}

std::vector<Block> Heap::sample_values(std::size_t count, std::uint64_t seed) const {
  const std::vector<SegmentSummary> segments = list_segments(ObjectKind::value);
  std::vector<Block> samples;
  const std::lock_guard lock(mutex_);
  // In a sparse heap most positions are free, so it takes several attempts to hit a block.
  const std::size_t attempt_count = segments.empty() ? 0 : 4 * count;
  for (std::size_t attempt = 0; attempt < attempt_count && samples.size() < count; ++attempt) {
    const std::uint64_t random = mix_bits(seed + attempt);
    const SegmentId id = segments[reduce_to_range(random, segments.size())].id;
    const std::optional<Block> block =
        find_block(layout_.get_segment_offset(id) + random % layout_.geometry.get_segment_bytes());
    if (block && block->record->load().state == State::published) samples.push_back(*block);
  }
  return samples;
}

NodeStatistics Heap::get_statistics() const {
  const std::lock_guard lock(mutex_);
  const std::uint64_t segment_bytes = layout_.geometry.get_segment_bytes();
  NodeStatistics statistics{.owned_bytes = owned_ids_.size() * segment_bytes};
  for (const SegmentId id : owned_ids_) {
    const OwnedSegment& segment = *segments_[to_integer(id)];
    (segment.kind == ObjectKind::value ? statistics.value_bytes : statistics.page_bytes) +=
        segment.used_bytes - segment.retired_bytes;
    statistics.pending_reclaim_bytes += segment.retired_bytes;
    if (segment.is_writable) statistics.exposed_bytes += segment_bytes;
  }
  return statistics;
}

OwnedSegment& Heap::create_segment(SegmentId id, ObjectKind kind) {
  segments_.resize(layout_.geometry.segment_count);
  std::unique_ptr<OwnedSegment>& segment = segments_[to_integer(id)];
  RACKPOOL_ASSERT(!segment);
  segment = std::make_unique<OwnedSegment>();
  segment->id = id;
  segment->offset = layout_.get_segment_offset(id);
  segment->kind = kind;
  owned_ids_.insert(id);
  empty_candidates_.insert(id);
  return *segment;
}

WordOperation Heap::remove_segment(OwnedSegment& segment, Permission next_permission) {
  const SegmentId id = segment.id;
  stop_allocation(segment);
  const WordOperation change = table_.make_change(id, get_permission(segment), next_permission);
  owned_ids_.erase(id);
  segments_[to_integer(id)].reset();
  return change;
}

void Heap::stop_allocation(OwnedSegment& segment) {
  if (&segment == page_segment_) page_segment_ = nullptr;
  if (!std::exchange(segment.is_draining, true) && segment.has_slabs()) {
    slabs_.exclude_segment(segment);
  }
}

std::optional<Block> Heap::append_block(OwnedSegment& segment, SizeClass size_class) {
  const std::uint32_t position =
      segment.blocks.empty()
          ? 0
          : segment.blocks.back().position + get_block_bytes(segment.blocks.back().size_class);
  if (position + get_block_bytes(size_class) > layout_.geometry.get_segment_bytes())
    return std::nullopt;
  const Block block = segment.get_block(segment.blocks.emplace_back(position, size_class));
  begin_draft(block);
  return block;
}

void Heap::begin_draft(const Block& block) {
  OwnedSegment& segment = *block.segment;
  RACKPOOL_EVENT(block_allocated, to_integer(block.offset), get_block_bytes(block.size_class),
                 to_integer(port_.get_incarnation()));
  block.record->set_state(State::draft);
  segment.used_bytes += get_block_bytes(block.size_class);
  segment.peak_bytes = std::max(segment.peak_bytes, segment.used_bytes);
  segment.draft_count.fetch_add(1, std::memory_order_relaxed);
  segment.is_recently_used = true;
  if (!segment.is_writable) table_.execute_change(set_writable(segment, true));
}

WordOperation Heap::set_writable(OwnedSegment& segment, bool is_writable) {
  const Permission previous = get_permission(segment);
  segment.is_writable = is_writable;
  return table_.make_change(segment.id, previous, get_permission(segment));
}

Permission Heap::get_permission(const OwnedSegment& segment) const {
  return {port_.get_incarnation(), segment.is_writable, get_label(segment.kind)};
}

OwnedSegment* Heap::find_segment(PoolOffset offset) const {
  if (segments_.empty() || !layout_.is_in_one_segment(offset, 1)) return nullptr;
  return segments_[to_integer(layout_.get_segment_id(offset))].get();
}

std::optional<Block> Heap::find_block(PoolOffset offset) const {
  OwnedSegment* segment = find_segment(offset);
  if (segment == nullptr) return std::nullopt;
  if (segment->has_slabs()) return slabs_.find_block(*segment, offset);

  const std::uint64_t position = offset - segment->offset;
  const auto next =
      std::ranges::upper_bound(segment->blocks, position, {}, &SequentialBlock::position);
  if (next == segment->blocks.begin()) return std::nullopt;
  SequentialBlock& block = *std::prev(next);
  if (position >= block.position + get_block_bytes(block.size_class)) return std::nullopt;
  return segment->get_block(block);
}

}  // namespace rackpool
