#include "core/recovery/index_audit.h"

#include "core/index/index_scan.h"
#include "core/index/key_buckets.h"
#include "core/index/object_reader.h"
#include "core/index/transaction_table.h"

namespace rackpool {
namespace {

constexpr std::uint64_t kPartBucketCount = (std::uint64_t{1} << 20) / kLineBytes;
constexpr std::size_t kHeaderBatchSize = 512;

std::uint64_t subtract_saturating(std::uint64_t minuend, std::uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

}  // namespace

IndexAudit::IndexAudit(Port& port, const Layout& layout, SegmentTable& table,
                       SectionTable& sections, const DamageReporter& damage)
    : port_(port),
      layout_(layout),
      table_(table),
      sections_(sections, sections.claim_slot()),
      damage_(damage),
      unscanned_(table.take_unscanned()),
      tallies_(layout.get_segment_count()) {
  for (const Segment& segment : unscanned_) {
    get_tally(segment.id).is_unscanned = true;
  }
  table.reset_garbage(unscanned_);
  // The counts are loaded before the prefixes, so that none includes a block past its prefix.
  const auto store_count = [&](const SegmentState& state) {
    get_tally(state.id).generation = state.get_summary().generation;
    get_tally(state.id).garbage_bytes = state.garbage_bytes;
  };
  table.visit_all(store_count);
  table.visit_all([&](const SegmentState& state) {
    Tally& tally = get_tally(state.id);
    tally.kind = state.get_kind();
    tally.drops_pages =
        port.has_shards() && state.is_single_copy() && !RACKPOOL_MUTANT(keep_untiled_single_copies);
    tally.may_gain_links = state.permission.is_writable && has_label(state.permission, kCopyLabel);
    if (RACKPOOL_MUTANT(skip_open_segments_in_audit) && state.permission.is_writable) return;
    // Fillers that the owner has not reported yet would count twice, and could evict its pages.
    if (state.permission.is_writable && tally.kind == ObjectKind::page) return;
    tally.sealed_bytes =
        std::min(state.permission.sealed_bytes, layout.geometry.get_segment_bytes());
    if (state.permission.is_writable && has_label(state.permission, 0)) awaited_.push_back({state});
  });
  if (RACKPOOL_MUTANT(load_garbage_after_prefix)) table.visit_all(store_count);
}

// A segment that the pool has gained during the audit was free at its start.
IndexAudit::Tally& IndexAudit::get_tally(SegmentId id) {
  if (to_integer(id) >= tallies_.size()) tallies_.resize(layout_.get_segment_count());
  return tallies_[to_integer(id)];
}

// The first change may belong to a sealing that began before the audit, but the second cannot.
bool IndexAudit::poll_open_segments() {
  std::vector<WordOperation> loads;
  loads.reserve(awaited_.size());
  for (const AwaitedSegment& segment : awaited_)
    loads.push_back({.offset = layout_.geometry.get_permission_offset(segment.id)});
  port_.execute_by_shard(loads);
  for (std::size_t index = 0; index < loads.size(); ++index) {
    AwaitedSegment& segment = awaited_[index];
    const Permission permission = Permission::decode(loads[index].result);
    if (std::exchange(segment.permission, permission) != permission) ++segment.change_count;
    get_tally(segment.id).sealed_bytes =
        std::min(permission.sealed_bytes, layout_.geometry.get_segment_bytes());
  }
  std::erase_if(awaited_, [](const AwaitedSegment& segment) {
    return segment.change_count == 2 || !segment.permission.is_writable;
  });
  return awaited_.empty();
}

bool IndexAudit::scan_next_part() {
  const SectionStack::PacedCall call(sections_, Duration::zero());
  const BucketArray part = layout_.levels->get_extent(next_bucket_, kPartBucketCount);
  scan_buckets(
      port_, part, [](std::uint64_t word) { return !Slot(word).is_empty(); },
      [this](PoolOffset offset, std::uint64_t word) { count_slot(offset, Slot(word)); });
  verify_headers();
  while (!repairs_.empty()) {
    port_.execute_unordered(repairs_);
    const SectionGuard section(sections_);
    TransactionTable(port_, layout_).settle_blocked_changes(repairs_);
  }
  next_bucket_ += part.bucket_count;
  if (RACKPOOL_MUTANT(audit_first_level_only)) return next_bucket_ == layout_.index.bucket_count;
  return next_bucket_ == layout_.levels->get_total_bucket_count();
}

void IndexAudit::count_slot(PoolOffset offset, Slot slot) {
  if (slot.is_marker())
    slot = TransactionTable(port_, layout_).resolve_slot(sections_, offset, slot);
  if (!slot.is_in_bounds(layout_)) return;
  const SegmentId id = layout_.get_segment_id(slot.get_offset());
  Tally& tally = get_tally(id);
  if (slot.is_tentative() && tally.is_unscanned) {
    if (RACKPOOL_MUTANT(keep_orphaned_tentative_slot)) return;
    repairs_.push_back(make_slot_clear(offset, slot.get_word(), layout_.get_empty_word(offset)));
  }
  if (slot.is_tentative()) return;
  if (slot.get_offset() - layout_.get_segment_offset(id) < tally.sealed_bytes)
    tally.linked_bytes += slot.get_block_bytes();
  if (!tally.is_unscanned) return;
  unverified_.push_back({offset, slot});
  if (unverified_.size() == kHeaderBatchSize) verify_headers();
}

void IndexAudit::verify_headers() {
  if (unverified_.empty()) return;
  headers_.resize(std::max(headers_.size(), unverified_.size() * kMaxPrefixBytes));
  std::vector<CachedLoad> loads;
  loads.reserve(unverified_.size());
  for (const auto& [offset, slot] : unverified_) {
    const std::size_t size = std::min<std::size_t>(kMaxPrefixBytes, slot.get_block_bytes());
    loads.push_back({slot.get_offset(), {&headers_[loads.size() * kMaxPrefixBytes], size}, true});
  }
  port_.load_batch(loads);
  for (std::size_t index = 0; index < loads.size(); ++index) {
    const auto& [offset, slot] = unverified_[index];
    auto probe = parse_key(layout_, slot.get_kind(), slot.get_offset(), loads[index].output);
    // A flipped bit may have changed the slot's kind, and only a page may be erased.
    if (!probe)
      probe = parse_key(layout_, ObjectKind::value, slot.get_offset(), loads[index].output);
    Tally& tally = get_tally(layout_.get_segment_id(slot.get_offset()));
    if (probe && is_slot_of_key(layout_, *probe, offset) && probe->get_kind() == slot.get_kind()) {
      // A stray store may have changed the label.
      tally.kind = probe->get_kind();
      if (!tally.drops_pages || tally.kind != ObjectKind::page) continue;
      tally.linked_bytes -= std::min<std::uint32_t>(tally.linked_bytes, slot.get_block_bytes());
      repairs_.push_back(make_slot_clear(offset, slot.get_word(), layout_.get_empty_word(offset)));
      continue;
    }
    // No cleaner could find this slot. A value keeps reading as corrupt, but references no block.
    RACKPOOL_EVENT(destroyed_header_found, to_integer(slot.get_offset()));
    damage_.report(slot);
    if (!RACKPOOL_MUTANT(count_destroyed_object)) tally.linked_bytes -= slot.get_block_bytes();
    const Slot destroyed =
        (probe && is_slot_of_key(layout_, *probe, offset) ? Slot(probe->tag, {}, {}) : slot)
            .to_destroyed();
    const bool is_page = destroyed.get_kind() == ObjectKind::page;
    repairs_.push_back(make_slot_clear(
        offset, slot.get_word(), is_page ? layout_.get_empty_word(offset) : destroyed.get_word()));
  }
  unverified_.clear();
}

// A block that is unlinked during the audit is in the current count, and may or may not be in
// `linked_bytes`. The current count thus gives a lower bound, and the initial one an upper bound.
IndexAudit::Correction IndexAudit::compute_correction(const SegmentState& state) {
  const Tally& tally = get_tally(state.id);
  if (state.permission.holds_index()) return {};
  if (RACKPOOL_MUTANT(skip_garbage_correction) && !tally.is_unscanned) return {};
  // The segment has been cleaned meanwhile.
  if (state.get_kind() != tally.kind || state.permission.sealed_bytes < tally.sealed_bytes)
    return {};
  const std::uint64_t unlinked_bytes =
      tally.sealed_bytes - std::min(tally.linked_bytes, tally.sealed_bytes);
  const std::uint64_t tail_bytes =
      tally.has_unsealed_blocks ? layout_.geometry.get_segment_bytes() - tally.sealed_bytes : 0;
  const std::uint64_t max_bytes =
      subtract_saturating(unlinked_bytes, tally.garbage_bytes) + tail_bytes;
  if (tally.is_unscanned || state.get_summary().generation == tally.generation) {
    return {tally.may_gain_links ? 0 : subtract_saturating(unlinked_bytes, state.garbage_bytes),
            max_bytes};
  }
  // A stray store changes the generation too, so only a count that has fallen proves a reuse.
  return {0, state.garbage_bytes < tally.garbage_bytes ? 0 : max_bytes};
}

IndexAudit::Findings IndexAudit::finish_audit() {
  for (Segment& segment : unscanned_) {
    Permission permission = segment.permission;
    permission.label = get_label(get_tally(segment.id).kind, kUnscannedLabel);
    if (permission != segment.permission) table_.change_permission(segment, permission);
  }
  std::vector<BoundDestination> bound_destinations;
  std::erase_if(unscanned_, [&](const Segment& segment) {
    if (segment.get_kind() != ObjectKind::value || RACKPOOL_MUTANT(skip_cleaning_resumption) ||
        get_tally(segment.id).linked_bytes == 0)
      return false;
    const std::optional<SegmentId> victim = table_.load_victim(segment.id);
    if (victim) bound_destinations.push_back({segment, *victim});
    return victim.has_value();
  });
  table_.close_segments(unscanned_);
  for (const Segment& segment : awaited_) get_tally(segment.id).has_unsealed_blocks = true;
  std::vector<SegmentId> due;
  std::vector<Garbage> garbage;
  std::vector<Garbage> uncertain;
  table_.visit_all([&](const SegmentState& state) {
    if (state.is_due(layout_.geometry.get_segment_bytes())) due.push_back(state.id);
    const auto [min_bytes, max_bytes] = compute_correction(state);
    const bool is_page = state.get_kind() == ObjectKind::page;
    if (min_bytes != 0)
      garbage.push_back({state.id, static_cast<std::uint32_t>(min_bytes), is_page});
    // Eviction frees a page segment whatever its count, so that needs no upper bound.
    const auto bytes = static_cast<std::uint32_t>(
        subtract_saturating(max_bytes, min_bytes + state.uncertain_bytes));
    if (bytes != 0 && !is_page) uncertain.push_back({state.id, bytes});
  });
  std::ranges::copy(table_.add_garbage(garbage), std::back_inserter(due));
  std::ranges::copy(table_.add_uncertain_bytes(std::move(uncertain)), std::back_inserter(due));
  return {std::move(due), std::move(bound_destinations)};
}

}  // namespace rackpool
