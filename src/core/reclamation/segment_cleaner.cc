#include "core/reclamation/segment_cleaner.h"

#include <algorithm>

#include "core/base/checked_optional.h"
#include "core/heap/pin_table.h"
#include "core/index/bucket_check.h"
#include "core/index/index_scan.h"
#include "core/index/transaction_table.h"

namespace rackpool {
namespace {

constexpr std::size_t kCleanerField = offsetof(SegmentWords, cleaner);
constexpr std::uint64_t kReadBackBytes = 8 * kSealBytes;
constexpr std::uint8_t kDestinationLabel = get_label(ObjectKind::value, kCopyLabel);

// It covers every field but `result`.
std::uint64_t compute_checksum(const WordOperation& change) {
  const std::uint64_t target_hash =
      mix_bits(mix_bits(~static_cast<std::uint64_t>(change.kind)) ^ to_integer(change.offset));
  return mix_bits(mix_bits(target_hash ^ change.operand) ^ change.expected);
}

std::uint64_t sum_checksums(std::span<const WordOperation> changes) {
  std::uint64_t sum = 0;
  for (const WordOperation& change : changes) sum += compute_checksum(change);
  return sum;
}

// A damaged slot reads as corrupt wherever it points.
bool needs_unlinking(const Layout& layout, Slot slot) {
  return slot.is_committed() && slot.is_in_bounds(layout);
}

// Copies that a failed cleaner has sealed but not linked waste their destination. If no other
// segment is spare, the rest of the victim's `live_bytes` must fit behind them. Returns the batch
// size that ensures this, or no limit if the fillers of such batches would take over half the
// slack.
std::uint64_t compute_max_batch_bytes(std::uint64_t destination_bytes, std::uint64_t live_bytes) {
  const std::uint64_t slack_bytes = destination_bytes - std::min(destination_bytes, live_bytes);
  const std::uint64_t batch_bytes = std::max(slack_bytes / 4, kSealBytes);
  return (live_bytes / batch_bytes + 2) * kSealBytes <= slack_bytes / 2 ? batch_bytes : kAllOnes;
}

}  // namespace

SegmentCleaner::SegmentCleaner(Port& port, const Layout& layout, Runtime& runtime,
                               SegmentTable& table, SectionTable& sections,
                               const DamageReporter& damage, DestinationClaims* claims)
    : port_(port),
      layout_(layout),
      runtime_(runtime),
      table_(table),
      section_table_(sections),
      sections_(sections, sections.claim_slot()),
      damage_(damage),
      claims_(claims != nullptr ? *claims : own_claims_),
      walker_(port, layout, sections_),
      verification_walker_(port, layout, sections_) {}

SegmentCleaner::Outcome SegmentCleaner::clean_segment(const SegmentState& victim,
                                                      const std::function<bool()>& on_progress) {
  const Outcome outcome = run_attempt(victim, on_progress);
  if (std::exchange(has_claimed_free_, false)) --claims_.active_count;
  return outcome;
}

SegmentCleaner::Outcome SegmentCleaner::run_attempt(const SegmentState& victim,
                                                    const std::function<bool()>& on_progress) {
  // A pause inside the attempt would only get this cleaner overtaken.
  const SectionStack::PacedCall call(sections_, Duration::zero());
  outcome_ = {};
  victim_live_bytes_ = victim.get_live_bytes();
  max_batch_bytes_ = kAllOnes;
  pending_.clear();
  const std::uint64_t length = victim.permission.sealed_bytes;
  // The walk also loads bytes that were never stored.
  if (!try_allocate_range({layout_.get_segment_offset(victim.id), length}) || !claim_victim(victim))
    return outcome_;
  std::uint64_t pending_bytes = 0;
  bool can_continue = true;
  const auto visit = [&](std::span<const LinkedObject> found) {
    for (const LinkedObject object : found) {
      if (!object.is_intact()) return can_continue = false;
      if (!needs_unlinking(layout_, object.slot)) continue;
      pending_.push_back(object);
      pending_bytes += get_block_bytes(object.size_class);
      if (pending_bytes < kBatchBytes || victim_.get_kind() == ObjectKind::page) continue;
      pending_bytes = 0;
      if (!remove_pending()) return can_continue = false;
    }
    return can_continue = on_progress();
  };
  const SegmentRange range{layout_.get_segment_offset(victim.id), length, victim.get_kind()};
  // Otherwise it could get a buffer that the first walk frees, and suffer the same stray stores.
  if (range.kind == ObjectKind::value) verification_walker_.reserve_scratch();
  const std::uint64_t walked_bytes = walk_victim(walker_, range, visit);
  const bool needs_verification = range.kind == ObjectKind::value && walked_bytes == length;

  if (can_continue && remove_pending() &&
      (!needs_verification || verify_unlinked(range, on_progress))) {
    std::optional<SectionGuard> section(sections_);
    const bool is_claimed = check_claim();
    if (is_claimed && walked_bytes < length) {
      RACKPOOL_EVENT(damaged_segment_found, to_integer(victim.id));
      // Both calls allocate. If the segment is reused meanwhile, its audit is merely needless.
      section.reset();
      table_.request_audit({&victim_, 1});
      damage_.report(layout_.get_segment_offset(victim.id) + walked_bytes,
                     std::min(kMaxPrefixBytes, length - walked_bytes), "object header");
    } else if (is_claimed && table_.retire_segment(victim_)) {
      outcome_.retired = victim_;
      return outcome_;
    }
  }
  RACKPOOL_EVENT(cleaning_abandoned, to_integer(victim.id));
  if (table_.load_state(victim.id).get_summary().generation == victim_generation_)
    add_garbage(victim_, outcome_.removed_bytes);
  static_cast<void>(
      port_.compare_exchange(table_.get_word_offset(victim.id, kCleanerField), claim_, 0));
  return outcome_;
}

std::uint64_t SegmentCleaner::walk_victim(SegmentWalker& walker, SegmentRange range,
                                          const SegmentWalker::Visitor& visit) const {
  if (!has_label(victim_.permission, kUntiledLabel)) return walker.walk_range(range, visit);
  walker.search_ranges({&range, 1}, visit);
  return range.size;
}

bool SegmentCleaner::verify_unlinked(SegmentRange range, const std::function<bool()>& on_progress) {
  if (RACKPOOL_MUTANT(take_marker_as_unlinked)) return true;
  bool is_unlinked = true;
  const auto visit = [&](std::span<const LinkedObject> found) {
    for (const LinkedObject& object : found) is_unlinked &= !needs_unlinking(layout_, object.slot);
    return is_unlinked = is_unlinked && on_progress();
  };
  return walk_victim(verification_walker_, range, visit) == range.size && is_unlinked;
}

bool SegmentCleaner::claim_victim(const SegmentState& victim) {
  const PoolOffset offset = table_.get_word_offset(victim.id, kCleanerField);
  victim_ = {victim.id, victim.permission};
  claim_ = to_integer(section_table_.get_node_epoch()) << 32 |
           static_cast<std::uint32_t>(runtime_.get_random()) | 1;
  if (port_.compare_exchange(offset, victim.words.cleaner, claim_) != victim.words.cleaner)
    return false;
  if (victim.words.cleaner != 0) RACKPOOL_EVENT(cleaner_overtaken, to_integer(victim.id));
  // The walk must begin after the segment was closed, and `victim` may be from an earlier use.
  const SegmentState state = table_.load_state(victim.id);
  victim_generation_ = state.get_summary().generation;
  if (state.permission == victim.permission && table_.confirm_summary(state)) return true;
  static_cast<void>(port_.compare_exchange(offset, claim_, 0));
  return false;
}

bool SegmentCleaner::check_claim() {
  if (RACKPOOL_MUTANT(skip_claim_check)) return true;
  std::array<WordOperation, 2> loads{
      {{.offset = layout_.geometry.get_permission_offset(victim_.id)},
       {.offset = table_.get_word_offset(victim_.id, kCleanerField)}}};
  port_.execute(loads);
  if (loads[0].result != victim_.permission.encode() || loads[1].result != claim_) return false;
  if (RACKPOOL_MUTANT(check_pins_only_before_cleaning)) return true;
  return victim_.get_kind() != ObjectKind::page || !PinTable(port_, layout_).is_pinned(victim_.id);
}

bool SegmentCleaner::remove_pending() {
  std::span<const LinkedObject> objects = pending_;
  if (victim_.get_kind() == ObjectKind::page && !objects.empty()) {
    RACKPOOL_EVENT(eviction_started, to_integer(victim_.id));
    changes_.clear();
    std::uint64_t checksum = 0;
    for (const LinkedObject page : std::exchange(objects, {})) {
      if (!page.is_intact()) return false;
      // A second slot of a page, or one of the wrong kind, may have replaced the slot of a value.
      const bool is_duplicate = !changes_.empty() && Slot(changes_.back().expected).get_offset() ==
                                                         page.slot.get_offset();
      const std::uint64_t lost_word = make_lost_page_word(page.slot);
      if (is_duplicate) {
        checksum -= compute_checksum(changes_.back());
        changes_.back().operand = lost_word;
        checksum += compute_checksum(changes_.back());
      }
      const bool is_stray = is_duplicate || page.slot.get_kind() != ObjectKind::page;
      const WordOperation change =
          make_slot_clear(page.offset, page.slot.get_word(),
                          is_stray ? lost_word : layout_.index.get_cleared_word(page.offset));
      checksum += compute_checksum(change);
      changes_.push_back(change);
    }
    if (!change_slots(checksum)) return false;
  }
  while (!objects.empty()) {
    if (!std::ranges::all_of(objects, &LinkedObject::is_intact)) return false;
    if (!open_destination(get_block_bytes(objects[0].size_class))) return false;
    const std::uint64_t free_bytes =
        std::min(get_destination_bytes(),
                 std::max<std::uint64_t>(max_batch_bytes_, get_block_bytes(objects[0].size_class)));
    std::size_t count = 0;
    std::uint64_t total_bytes = 0;
    while (count < objects.size() &&
           total_bytes + get_block_bytes(objects[count].size_class) <= free_bytes) {
      total_bytes += get_block_bytes(objects[count++].size_class);
    }
    if (!move_objects(objects.first(count))) return false;
    objects = objects.subspan(count);
  }
  pending_.clear();
  return true;
}

bool SegmentCleaner::move_objects(std::span<const LinkedObject> objects) {
  const PoolOffset begin = layout_.get_segment_offset(get_checked(destination_).id) +
                           get_checked(destination_).permission.sealed_bytes;
  const Bytes copies = load_copies(objects, begin, copies_);
  // The bytes of a reused victim would leave the destination without valid headers.
  if (!check_claim() || !try_allocate_range({begin, copies.size()})) return false;

  changes_.clear();
  PoolOffset offset = begin;
  std::uint64_t checksum = 0;
  for (const LinkedObject object : objects) {
    if (!object.is_intact()) return false;
    const Slot copy(object.slot.get_tag(), offset, object.size_class);
    const WordOperation change{WordOperation::Kind::compare_exchange, object.offset,
                               copy.get_word(), object.slot.get_word()};
    checksum += compute_checksum(change);
    changes_.push_back(change);
    offset = offset + copy.get_block_bytes();
  }
  const std::uint64_t previous_bytes = outcome_.removed_bytes;
  const bool is_complete = store_copies(objects, begin, copies) && change_slots(checksum);
  if (outcome_.removed_bytes != previous_bytes) RACKPOOL_EVENT(object_moved);
  add_garbage(get_checked(destination_), copies.size() - (outcome_.removed_bytes - previous_bytes));
  return is_complete;
}

Bytes SegmentCleaner::load_copies(std::span<const LinkedObject> objects, PoolOffset begin,
                                  std::vector<std::byte>& buffer) {
  std::uint64_t total_bytes = 0;
  for (const LinkedObject& object : objects) total_bytes += get_block_bytes(object.size_class);
  const std::uint64_t padded_bytes = round_up(total_bytes, kSealBytes);
  buffer.resize(std::max(buffer.size(), padded_bytes));
  loads_.clear();
  std::uint64_t position = 0;
  for (const LinkedObject& object : objects) {
    const Slot slot = object.slot;
    if (loads_.empty() || loads_.back().offset + loads_.back().output.size() != slot.get_offset()) {
      loads_.push_back({slot.get_offset(), std::span(buffer).subspan(position, 0), true});
      if (RACKPOOL_MUTANT(skip_copy_invalidate)) loads_.back().invalidate_first = false;
    }
    position += get_block_bytes(object.size_class);
    loads_.back().output = {loads_.back().output.data(), buffer.data() + position};
  }
  port_.load_batch(loads_);

  position = 0;
  for (const LinkedObject& object : objects) {
    const MutableBytes block =
        std::span(buffer).subspan(position, get_block_bytes(object.size_class));
    relocate_object(block, object.slot.get_offset(), begin + position);
    position += block.size();
  }
  if (padded_bytes != total_bytes) {
    const FillerLine line = make_filler_line(begin + total_bytes, padded_bytes - total_bytes);
    std::memset(&buffer[total_bytes], 0, padded_bytes - total_bytes);
    std::memcpy(&buffer[total_bytes], line.data(), sizeof line);
  }
  return std::span(buffer).first(padded_bytes);
}

bool SegmentCleaner::store_copies(std::span<const LinkedObject> objects, PoolOffset begin,
                                  Bytes copies) {
  port_.store_and_flush({{LineWrite{begin, copies}}});
  port_.barrier();
  if (RACKPOOL_MUTANT(read_back_before_sealing)) {
    const bool is_intact = verify_copies(objects, begin);
    table_.seal_copies(get_checked(destination_), copies.size());
    return is_intact;
  }
  table_.seal_copies(get_checked(destination_), copies.size());
  return verify_copies(objects, begin);
}

bool SegmentCleaner::verify_copies(std::span<const LinkedObject> objects, PoolOffset begin) {
  if (RACKPOOL_MUTANT(skip_copy_read_back)) return true;
  // Not into `copies_`, where a repeated stray store would cause the same damage again.
  const Bytes expected = load_copies(objects, begin, expected_copies_);
  bool is_intact = true;
  read_back_.resize(std::max(kReadBackBytes, port_.get_round_trip_bytes()));
  for (std::uint64_t position = 0; position < expected.size(); position += read_back_.size()) {
    const MutableBytes part =
        std::span(read_back_).first(std::min(read_back_.size(), expected.size() - position));
    port_.load_batch({{CachedLoad{begin + position, part, true}}});
    is_intact &= std::memcmp(part.data(), &expected[position], part.size()) == 0;
  }
  // A victim that was reused since the first load differs without any damage.
  if (!is_intact && check_claim()) damage_.report(begin, expected.size(), "copy of a value");
  return is_intact;
}

// A compare-exchange that fails has lost to a commit or to another cleaner, which unlinked the
// object too.
bool SegmentCleaner::change_slots(std::uint64_t checksum) {
  while (!changes_.empty()) {
    std::optional<SectionGuard> section(std::in_place, sections_);
    if (RACKPOOL_MUTANT(clean_outside_section)) section.reset();
    if (!check_claim() || sum_checksums(changes_) != checksum) return false;
    if (RACKPOOL_MUTANT(clean_replaced_object)) {
      for (WordOperation& change : changes_) change.expected = port_.load_word(change.offset);
      checksum = sum_checksums(changes_);
    }
    port_.execute_unordered(changes_);
    for (const WordOperation& change : changes_) {
      if (change.result == change.expected)
        outcome_.removed_bytes += Slot(change.expected).get_block_bytes();
    }
    // A damaged change may have failed although its slot still points into the victim.
    if (sum_checksums(changes_) != checksum) return false;
    checksum = 0;
    for (const WordOperation& change : changes_) {
      // Only these remain in `changes_`.
      if (Slot(change.result).is_marker()) checksum += compute_checksum(change);
    }
    if (RACKPOOL_MUTANT(settle_cleaned_marker_outside_section)) section.reset();
    TransactionTable(port_, layout_).settle_blocked_changes(changes_);
  }
  return true;
}

// A cleaner may take the segments that values otherwise leave alone, since it frees one in turn.
bool SegmentCleaner::open_destination(std::uint64_t min_bytes) {
  if (get_destination_bytes() >= min_bytes) return true;
  if (destination_) {
    close_destination();
  } else if (last_destination_) {
    destination_ = table_.reopen_segment(*last_destination_, kDestinationLabel, min_bytes);
    if (destination_) return true;
  }
  // Each pending cleaner may claim a segment that `sample` still shows as free.
  const std::uint32_t pending_count = claims_.pending_count++;
  const bool is_only_claim =
      pending_count == 0 && claims_.active_count == (has_claimed_free_ ? 1 : 0);
  std::vector<SegmentState> sample = table_.load_sample(runtime_.get_random());
  const std::uint64_t spare_count = std::ranges::count_if(sample, &SegmentState::is_spare);
  destination_ = table_.open_segment(sample, kDestinationLabel, min_bytes,
                                     is_only_claim || spare_count > pending_count + 1);
  const bool is_new = get_destination_bytes() == layout_.geometry.get_segment_bytes();
  if (is_new && !std::exchange(has_claimed_free_, true)) ++claims_.active_count;
  --claims_.pending_count;
  if (spare_count <= (is_new ? 1 : 0)) {
    max_batch_bytes_ = compute_max_batch_bytes(
        get_destination_bytes(),
        victim_live_bytes_ - std::min(victim_live_bytes_, outcome_.removed_bytes));
  }
  outcome_.needs_destination = !destination_;
  return has_destination();
}

bool SegmentCleaner::try_allocate_range(PoolRange range) {
  outcome_.needs_destination = !port_.try_allocate_range(range);
  return !outcome_.needs_destination;
}

std::uint64_t SegmentCleaner::get_destination_bytes() const {
  return destination_ ? layout_.geometry.get_segment_bytes() -
                            get_checked(destination_).permission.sealed_bytes
                      : 0;
}

void SegmentCleaner::close_destination() {
  if (!destination_) return;
  const Segment segment = get_checked(std::exchange(destination_, std::nullopt));
  table_.close_segments({&segment, 1});
  last_destination_ = segment.id;
  if (table_.load_state(segment.id).is_due(layout_.geometry.get_segment_bytes()))
    due_.push_back(segment.id);
}

void SegmentCleaner::add_garbage(const Segment& segment, std::uint64_t bytes) {
  if (bytes == 0) return;
  const Garbage garbage{segment.id, static_cast<std::uint32_t>(bytes),
                        segment.get_kind() == ObjectKind::page};
  std::ranges::copy(table_.add_garbage({&garbage, 1}), std::back_inserter(due_));
}

}  // namespace rackpool
