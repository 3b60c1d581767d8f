#include "recovery/evacuator.h"

#include <algorithm>

#include "index/object_format.h"

namespace rackpool {
namespace {

// A segment is worth moving once 1 / kMinGainDivisor of it has been freed. Bytes that were never in
// use do not count: they are remnants that no block fitted in, and a copy would have them too.
constexpr std::uint64_t kMinGainDivisor = 16;
// A move takes four round trips. Over a network, a whole segment would keep this thread from
// evicting and freeing for many seconds, so the next call continues it.
constexpr std::size_t kMaxRemoteMoveCount = 16;

// Returns the value segments that are not being drained, sparsest first.
std::vector<SegmentSummary> list_by_density(const Heap& heap) {
  std::vector<SegmentSummary> segments = heap.list_segments(ObjectKind::value);
  std::erase_if(segments, [](const SegmentSummary& segment) { return segment.is_draining; });
  std::ranges::stable_sort(segments, {}, &SegmentSummary::used_bytes);
  return segments;
}

}  // namespace

// No read section is needed: only this thread can free the source block.
template <typename Allocate>
bool Evacuator::copy_block(const PublishedBlock& source, Allocate allocate) {
  const Slot current(port_.load_word(source.slot));
  if (current.get_offset() != source.block.offset) return true;
  const std::optional<Block> destination = allocate(source.block.size_class);
  if (!destination) return false;
  const Bytes bytes = copy_object(port_, current, destination->offset, buffer_);
  copies_.push_back({source.slot, current, *destination, bytes.size(), hash_bytes(bytes)});
  return true;
}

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
    const std::size_t count =
        port_.is_remote() ? std::min(blocks.size(), kMaxRemoteMoveCount) : blocks.size();
    copies_.clear();
    const bool has_moved_all =
        std::ranges::all_of(std::span(blocks).first(count), [this](const PublishedBlock& block) {
          return copy_block(
              block, [this](SizeClass size_class) { return allocate_destination(size_class); });
        });
    for (const Copy& copy : copies_) commit_copy(copy);
    reclaimer_.retire_unlinked(blocks);
    if (!has_moved_all || count < blocks.size()) heap_.cancel_drain(victim.id);
    return has_moved_all ? Outcome::evacuated : Outcome::needs_segment;
  }
  return outcome;
}

// Other incarnations wrote these values, so they must never enter this node's fault box. They go to
// a segment of their own, which is sealed and read back before any of them is published.
Evacuator::Outcome Evacuator::merge_adopted_segments(std::span<const SegmentSummary> segments) {
  std::vector<SegmentId> victims;
  std::uint64_t gain_bytes = 0;
  for (const SegmentSummary& segment : segments) {
    if (segment.used_bytes == 0 || !is_worth_moving(segment)) continue;
    victims.push_back(segment.id);
    gain_bytes += segment.peak_bytes - segment.used_bytes;
  }
  if (gain_bytes < layout_.geometry.get_segment_bytes() || should_defer_merges())
    return Outcome::nothing_to_do;
  const std::optional<SegmentId> target = table_.claim(ObjectKind::value);
  if (!target) return Outcome::needs_segment;
  heap_.add_merge_segment(*target);

  copies_.clear();
  std::vector<PublishedBlock> blocks;
  bool is_full = false;
  for (auto victim = victims.begin(); victim != victims.end() && !is_full; ++victim) {
    RACKPOOL_EVENT(evacuation_started, to_integer(*victim));
    for (const PublishedBlock& block : heap_.list_published_blocks(*victim)) {
      is_full = !copy_block(block, [&](SizeClass size_class) {
        return heap_.append_to_merge_segment(*target, size_class);
      });
      if (is_full) break;
      blocks.push_back(block);
    }
  }
  heap_.seal_merge_segment(*target, is_full);
  for (const Copy& copy : copies_) {
    is_intact(copy) ? commit_copy(copy) : heap_.release({&copy.destination, 1});
  }
  reclaimer_.retire_unlinked(blocks);
  return Outcome::evacuated;
}

// A merge cannot be continued later, and over a network it keeps this thread from evicting for many
// seconds. It therefore waits until values hold three quarters of a tenant's quota.
bool Evacuator::should_defer_merges() {
  const std::uint64_t segment_count = layout_.geometry.segment_count;
  const std::uint64_t value_count =
      segment_count * layout_.parameters.tenant_quota_percent * 3 / 400;
  return port_.is_remote() && table_.has_segments_without(kValueLabel, segment_count - value_count);
}

bool Evacuator::is_worth_moving(const SegmentSummary& segment) const {
  return segment.peak_bytes - segment.used_bytes >=
         layout_.geometry.get_segment_bytes() / kMinGainDivisor;
}

bool Evacuator::is_intact(const Copy& copy) {
  buffer_.resize(copy.size);
  const CachedLoad load{copy.destination.offset, buffer_, true};
  port_.load_batch({&load, 1});
  return hash_bytes(buffer_) == copy.hash || RACKPOOL_MUTANT(skip_merge_read_back);
}

void Evacuator::commit_copy(const Copy& copy) {
  const Slot moved(copy.source.get_tag(), copy.destination.offset, copy.destination.size_class);
  const std::uint64_t expected = RACKPOOL_MUTANT(evacuate_replaced_object)
                                     ? port_.load_word(copy.slot)
                                     : copy.source.get_word();
  if (port_.compare_exchange(copy.slot, expected, moved.get_word()) != expected) {
    return heap_.release({&copy.destination, 1});
  }
  RACKPOOL_EVENT(object_evacuated);
  // Hints are processed on this thread, so none can have arrived for the draft.
  static_cast<void>(Heap::mark_published(copy.destination, copy.slot));
  evacuated_bytes_ += copy.source.get_block_bytes();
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
    if (segment.used_bytes == 0) continue;
    if (should_defer_merges()) break;
    if (heap_.abandon_segment(segment.id)) return true;
  }
  return false;
}

}  // namespace rackpool
