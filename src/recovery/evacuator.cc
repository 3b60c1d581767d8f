#include "recovery/evacuator.h"

#include <algorithm>

#include "index/object_format.h"

namespace rackpool {
namespace {

// A segment is worth moving once 1 / kMinGainDivisor of it has been freed. Bytes that were never in
// use do not count: they are remnants that no block fitted in, and a copy would have them too.
constexpr std::uint64_t kMinGainDivisor = 16;

// Returns the value segments that are not being drained, sparsest first.
std::vector<SegmentSummary> list_by_density(const Heap& heap) {
  std::vector<SegmentSummary> segments = heap.list_segments(ObjectKind::value);
  std::erase_if(segments, [](const SegmentSummary& segment) { return segment.is_draining; });
  std::ranges::stable_sort(segments, {}, &SegmentSummary::used_bytes);
  return segments;
}

}  // namespace

Evacuator::Outcome Evacuator::evacuate_segment() {
  const std::uint64_t segment_bytes = layout_.geometry.get_segment_bytes();
  const std::vector<SegmentSummary> segments = list_by_density(heap_);
  std::uint64_t unused_bytes = 0;
  for (const SegmentSummary& segment : segments) unused_bytes += segment_bytes - segment.used_bytes;

  if (unused_bytes < segment_bytes) return Outcome::nothing_to_do;

  Outcome outcome = Outcome::nothing_to_do;
  for (const SegmentSummary& victim : segments) {
    if (victim.peak_bytes - victim.used_bytes < segment_bytes / kMinGainDivisor) continue;
    if (!heap_.begin_drain(victim.id)) {
      outcome = Outcome::busy;
      continue;
    }
    RACKPOOL_EVENT(evacuation_started, to_integer(victim.id));
    const std::vector<PublishedBlock> blocks = heap_.list_published_blocks(victim.id);
    const bool is_complete = std::ranges::all_of(
        blocks, [this](const PublishedBlock& block) { return move_object(block); });
    reclaimer_.retire_unlinked(blocks);
    if (is_complete) return Outcome::evacuated;
    heap_.cancel_drain(victim.id);
    return Outcome::needs_segment;
  }
  return outcome;
}

// No read section is needed: only this thread can free the source block.
bool Evacuator::move_object(const PublishedBlock& source) {
  const Slot current(port_.load_word(source.slot));
  if (current.get_offset() != source.block.offset) return true;
  const std::optional<Block> destination = allocate_destination(source.block.size_class);
  if (!destination) return false;

  copy_object(port_, current, destination->offset, buffer_);
  const std::uint64_t expected =
      RACKPOOL_MUTANT(evacuate_replaced_object) ? port_.load_word(source.slot) : current.get_word();
  const Slot moved(current.get_tag(), destination->offset, destination->size_class);
  if (port_.compare_exchange(source.slot, expected, moved.get_word()) != expected) {
    heap_.release({&*destination, 1});
    return true;
  }
  RACKPOOL_EVENT(object_evacuated);
  // Hints are processed on this thread, so none can have arrived for the draft.
  static_cast<void>(Heap::mark_published(*destination, source.slot));
  evacuated_bytes_ += current.get_block_bytes();
  return true;
}

// Evacuation may claim the segments that values otherwise leave alone, since it frees one in turn.
std::optional<Block> Evacuator::allocate_destination(SizeClass size_class) {
  destinations_.clear();
  heap_.allocate_values(size_class, 1, destinations_);
  if (destinations_.empty()) {
    const std::optional<SegmentId> segment = table_.claim(ObjectKind::value);
    if (!segment) return std::nullopt;
    heap_.add_empty_segment(*segment, ObjectKind::value);
    heap_.allocate_values(size_class, 1, destinations_);
  }
  return destinations_.empty() ? std::nullopt : std::optional(destinations_.front());
}

bool Evacuator::abandon_sparse_segment() {
  for (const SegmentSummary& segment : list_by_density(heap_)) {
    if (segment.used_bytes > layout_.geometry.get_segment_bytes() / 2) break;
    if (segment.used_bytes != 0 && heap_.abandon_segment(segment.id)) return true;
  }
  return false;
}

}  // namespace rackpool
