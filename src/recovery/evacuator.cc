#include "recovery/evacuator.h"

#include <algorithm>

namespace rackpool {
namespace {

// A segment is worth moving once 1 / kMinGainDivisor of it has been freed. Bytes that were never in
// use do not count: they are remainders that no block fitted in, and a copy would have them too.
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
  std::vector<SegmentSummary> segments = list_by_density(heap_);
  const auto adopted = std::ranges::stable_partition(segments, &SegmentSummary::has_slabs);
  const Outcome outcome = evacuate_own_segment({segments.begin(), adopted.begin()});
  if (outcome == Outcome::evacuated) return outcome;
  const Outcome merge_outcome = merge_adopted_segments({adopted.begin(), adopted.end()});
  return merge_outcome == Outcome::nothing_to_do ? outcome : merge_outcome;
}

Evacuator::Outcome Evacuator::evacuate_own_segment(std::span<const SegmentSummary> segments) {
  const std::uint64_t segment_bytes = layout_.geometry.get_segment_bytes();
  std::uint64_t unused_bytes = 0;
  for (const SegmentSummary& segment : segments) unused_bytes += segment_bytes - segment.used_bytes;
  if (unused_bytes < segment_bytes) return Outcome::nothing_to_do;

  Outcome outcome = Outcome::nothing_to_do;
  for (const SegmentSummary& victim : segments) {
    if (!is_worth_moving(victim)) continue;
    if (!heap_.begin_drain(victim.id)) {
      outcome = Outcome::busy;
      continue;
    }
    RACKPOOL_EVENT(evacuation_started, to_integer(victim.id));
    const std::vector<PublishedBlock> blocks = heap_.list_published_blocks(victim.id);
    const bool has_moved_all = mover_.copy_blocks(blocks, [this](SizeClass size_class) {
      return allocate_destination(size_class);
    }) == blocks.size();
    mover_.commit_copies();
    reclaimer_.retire_unlinked(blocks);
    if (!has_moved_all) heap_.cancel_drain(victim.id);
    return has_moved_all ? Outcome::evacuated : Outcome::needs_segment;
  }
  return outcome;
}

// Other incarnations wrote these values, so they must never enter this node's fault box. They go to
// a segment of their own, which is sealed and read back before any of them is published.
Evacuator::Outcome Evacuator::merge_adopted_segments(std::span<const SegmentSummary> segments) {
  const std::uint64_t segment_bytes = layout_.geometry.get_segment_bytes();
  std::vector<SegmentSummary> victims;
  std::uint64_t gain_bytes = 0;
  for (const SegmentSummary& segment : segments) {
    if (segment.used_bytes == 0 || !is_worth_moving(segment)) continue;
    victims.push_back(segment);
    gain_bytes += segment.peak_bytes - segment.used_bytes;
  }
  if (gain_bytes < segment_bytes) return Outcome::nothing_to_do;
  const std::optional<SegmentId> target = table_.claim(ObjectKind::value);
  if (!target) return Outcome::needs_segment;
  heap_.add_merge_segment(*target);

  std::vector<PublishedBlock> blocks;
  std::uint64_t listed_bytes = 0;
  for (const SegmentSummary& victim : victims) {
    if (listed_bytes > segment_bytes) break;
    RACKPOOL_EVENT(evacuation_started, to_integer(victim.id));
    std::ranges::copy(heap_.list_published_blocks(victim.id), std::back_inserter(blocks));
    listed_bytes += victim.used_bytes;
  }
  const std::size_t count = mover_.copy_blocks(blocks, [&](SizeClass size_class) {
    return heap_.append_to_merge_segment(*target, size_class);
  });
  heap_.seal_merge_segment(*target, count < blocks.size());
  mover_.discard_damaged_copies();
  mover_.commit_copies();
  reclaimer_.retire_unlinked(std::span(blocks).first(count));
  return Outcome::evacuated;
}

bool Evacuator::is_worth_moving(const SegmentSummary& segment) const {
  return segment.peak_bytes - segment.used_bytes >=
         layout_.geometry.get_segment_bytes() / kMinGainDivisor;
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

// An abandoned segment is free after a scan, a merge and two grace periods. A node that needs one
// again sooner would only join the waiting nodes, whose pressure makes further nodes give theirs
// up.
Evacuator::Outcome Evacuator::abandon_sparse_segment(Epoch epoch) {
  const std::uint64_t min_idle_epochs = 4 * (layout_.parameters.incoherence_bound + 4);
  Outcome outcome = Outcome::nothing_to_do;
  for (const SegmentSummary& segment : list_by_density(heap_)) {
    if (segment.used_bytes > layout_.geometry.get_segment_bytes() / 2) break;
    if (segment.used_bytes == 0 || segment.is_writable) continue;
    if (count_lag(segment.last_use_epoch, epoch) < min_idle_epochs) {
      outcome = Outcome::busy;
    } else if (heap_.abandon_segment(segment.id)) {
      return Outcome::evacuated;
    }
  }
  return outcome;
}

}  // namespace rackpool
