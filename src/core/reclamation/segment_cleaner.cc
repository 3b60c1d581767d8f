#include "core/reclamation/segment_cleaner.h"

#include <algorithm>

#include "core/base/checked_optional.h"
#include "core/heap/pin_table.h"
#include "core/index/index_scan.h"
#include "core/index/transaction_table.h"

namespace rackpool {
namespace {

constexpr std::size_t kCleanerField = offsetof(SegmentWords, cleaner);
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

bool are_intact(std::span<const LinkedObject> objects) {
  return std::ranges::all_of(objects, &LinkedObject::is_intact);
}

}  // namespace

SegmentCleaner::SegmentCleaner(Port& port, const Layout& layout, Runtime& runtime,
                               SegmentTable& table, SectionTable& sections,
                               const DamageReporter& damage, DestinationClaims& claims)
    : port_(port),
      layout_(layout),
      runtime_(runtime),
      table_(table),
      section_table_(sections),
      sections_(sections, sections.claim_slot()),
      damage_(damage),
      claims_(claims),
      walker_(port, layout, sections_),
      verification_walker_(port, layout, sections_),
      copier_(port) {}

SegmentCleaner::Outcome SegmentCleaner::clean_segment(const SegmentState& victim,
                                                      const ProgressHandler& on_progress) {
  const Outcome outcome = run_attempt(victim, on_progress, [&] {
    return victim.get_kind() == ObjectKind::page ? unlink_pages() : move_values(on_progress);
  });
  if (std::exchange(has_claimed_free_, false)) --claims_.bound_count;
  return outcome;
}

// The binding is only a hint. A slot changes only to a copy that equals its current object.
SegmentCleaner::Outcome SegmentCleaner::resume_cleaning(const SegmentState& victim,
                                                        SegmentId destination,
                                                        const ProgressHandler& on_progress) {
  const SegmentRange range{layout_.get_segment_offset(destination),
                           layout_.geometry.get_segment_bytes(), ObjectKind::value};
  return run_attempt(victim, on_progress, [&] {
    copier_.match_copies(objects_, walker_.list_objects(range), range.offset);
    // Only damage to the pool makes a copy differ, so its source is left to a later attempt.
    if (!verify_copies(objects_, destination)) {
      std::erase_if(objects_, [&](const LinkedObject& object) {
        return object.is_intact() && !copier_.verify_copies({&object, 1}, range.offset);
      });
    }
    outcome_.has_linked_copies = check_claim() && link_copies(objects_, destination, on_progress);
    if (outcome_.removed_bytes != 0) RACKPOOL_EVENT(cleaning_resumed, to_integer(victim.id));
    return outcome_.has_linked_copies;
  });
}

SegmentCleaner::Outcome SegmentCleaner::run_attempt(const SegmentState& victim,
                                                    const ProgressHandler& on_progress,
                                                    const std::function<bool()>& remove_objects) {
  // A pause inside the attempt would only get this cleaner overtaken.
  const SectionStack::PacedCall call(sections_, Duration::zero());
  outcome_ = {};
  if (!claim_victim(victim)) return outcome_;
  const bool holds_values = victim.get_kind() == ObjectKind::value;
  // Otherwise it could get a buffer that the first walk frees, and suffer the same stray stores.
  if (holds_values) verification_walker_.reserve_scratch();
  if (list_objects(on_progress) && remove_objects() &&
      (!holds_values || verify_unlinked(on_progress)) && retire_victim()) {
    outcome_.retired = victim_;
    return outcome_;
  }
  RACKPOOL_EVENT(cleaning_abandoned, to_integer(victim.id));
  if (table_.load_state(victim.id).get_summary().generation == victim_generation_)
    add_garbage(victim_, outcome_.removed_bytes);
  static_cast<void>(
      port_.compare_exchange(table_.get_word_offset(victim.id, kCleanerField), claim_, 0));
  return outcome_;
}

std::uint64_t SegmentCleaner::make_claim() const {
  return to_integer(section_table_.get_node_epoch()) << 32 |
         static_cast<std::uint32_t>(runtime_.get_random()) | 1;
}

bool SegmentCleaner::claim_victim(const SegmentState& victim) {
  const PoolOffset offset = table_.get_word_offset(victim.id, kCleanerField);
  victim_ = {victim.id, victim.permission};
  claim_ = make_claim();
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

std::uint64_t SegmentCleaner::walk_victim(SegmentWalker& walker,
                                          const SegmentWalker::Visitor& visit) const {
  const SegmentRange range{layout_.get_segment_offset(victim_.id), victim_.permission.sealed_bytes,
                           victim_.get_kind()};
  if (!has_label(victim_.permission, kUntiledLabel)) return walker.walk_range(range, visit);
  walker.search_ranges({&range, 1}, visit);
  return range.size;
}

bool SegmentCleaner::list_objects(const ProgressHandler& on_progress) {
  objects_.clear();
  bool can_continue = true;
  const std::uint64_t walked_bytes = walk_victim(walker_, [&](std::span<const LinkedObject> found) {
    for (const LinkedObject object : found) {
      if (!object.is_intact()) return can_continue = false;
      if (needs_unlinking(layout_, object.slot)) objects_.push_back(object);
    }
    return can_continue = on_progress();
  });
  const std::uint64_t sealed_bytes = victim_.permission.sealed_bytes;
  if (!can_continue || walked_bytes == sealed_bytes) return can_continue;
  // If the victim is reused after this check, its audit is merely needless.
  if (!check_claim()) return false;
  RACKPOOL_EVENT(damaged_segment_found, to_integer(victim_.id));
  table_.request_audit({&victim_, 1});
  damage_.report(layout_.get_segment_offset(victim_.id) + walked_bytes,
                 std::min(kMaxPrefixBytes, sealed_bytes - walked_bytes), "object header");
  return false;
}

bool SegmentCleaner::verify_unlinked(const ProgressHandler& on_progress) {
  if (RACKPOOL_MUTANT(take_marker_as_unlinked)) return true;
  bool is_unlinked = true;
  const auto visit = [&](std::span<const LinkedObject> found) {
    for (const LinkedObject& object : found) is_unlinked &= !needs_unlinking(layout_, object.slot);
    return is_unlinked = is_unlinked && on_progress();
  };
  return walk_victim(verification_walker_, visit) == victim_.permission.sealed_bytes && is_unlinked;
}

bool SegmentCleaner::retire_victim() {
  const SectionGuard section(sections_);
  return check_claim() && table_.retire_segment(victim_);
}

bool SegmentCleaner::unlink_pages() {
  if (objects_.empty()) return true;
  RACKPOOL_EVENT(eviction_started, to_integer(victim_.id));
  changes_.clear();
  std::uint64_t checksum = 0;
  for (const LinkedObject page : objects_) {
    if (!page.is_intact()) return false;
    const WordOperation change =
        make_slot_clear(page.offset, page.slot.get_word(), layout_.get_empty_word(page.offset));
    checksum += compute_checksum(change);
    changes_.push_back(change);
  }
  return change_slots(checksum);
}

// The first values fill the tails of other segments. A free segment holds all that remain.
bool SegmentCleaner::move_values(const ProgressHandler& on_progress) {
  for (std::span<LinkedObject> objects = objects_; !objects.empty();) {
    if (!are_intact(objects) || !open_destination(get_block_bytes(objects[0].size_class)))
      return false;
    std::uint64_t position = get_checked(destination_).permission.sealed_bytes;
    std::size_t count = 0;
    for (; count < objects.size(); ++count) {
      const std::uint64_t end = position + get_block_bytes(objects[count].size_class);
      if (end > layout_.geometry.get_segment_bytes()) break;
      objects[count].set_copy_position(std::exchange(position, end));
    }
    if (!move_to_destination(objects.first(count), on_progress)) return false;
    objects = objects.subspan(count);
  }
  return true;
}

bool SegmentCleaner::move_to_destination(std::span<const LinkedObject> objects,
                                         const ProgressHandler& on_progress) {
  const SegmentId id = get_checked(destination_).id;
  const std::uint64_t previous_sealed_bytes = get_checked(destination_).permission.sealed_bytes;
  const std::uint64_t previous_removed_bytes = outcome_.removed_bytes;
  const bool is_free_segment = previous_sealed_bytes == 0;
  const bool is_bound = is_free_segment && !RACKPOOL_MUTANT(skip_destination_binding);
  if (is_bound) table_.store_victim(id, victim_.id);

  const bool has_copies = write_copies(objects, on_progress) && (!is_bound || freeze_victim());
  if (!has_copies && is_free_segment) {
    table_.free_segment(get_checked(std::exchange(destination_, std::nullopt)));
    return false;
  }
  const bool is_complete = has_copies && link_copies(objects, id, on_progress);
  if (!is_complete && is_bound) {
    table_.request_audit({{get_checked(std::exchange(destination_, std::nullopt))}});
    return false;
  }
  if (is_bound) table_.store_victim(id, std::nullopt);
  const std::uint64_t linked_bytes = outcome_.removed_bytes - previous_removed_bytes;
  if (linked_bytes != 0) RACKPOOL_EVENT(object_moved);
  const Segment& destination = get_checked(destination_);
  add_garbage(destination,
              destination.permission.sealed_bytes - previous_sealed_bytes - linked_bytes);
  return is_complete;
}

bool SegmentCleaner::write_copies(std::span<const LinkedObject> objects,
                                  const ProgressHandler& on_progress) {
  if (objects.empty() || !are_intact(objects)) return false;
  Segment& destination = get_checked(destination_);
  const PoolOffset offset = layout_.get_segment_offset(destination.id);
  const std::uint64_t begin = destination.permission.sealed_bytes;
  const std::uint64_t end =
      objects.back().copy_position + get_block_bytes(objects.back().size_class);
  const std::uint64_t sealed_end = round_up(end, kSealBytes);
  for (std::span<const LinkedObject> remaining = objects; !remaining.empty();) {
    const std::span<const LinkedObject> batch = ObjectCopier::take_batch(remaining);
    if (!are_intact(batch)) return false;
    copier_.store_copies(batch, offset);
    if (!on_progress()) return false;
  }
  copier_.store_filler({offset + end, sealed_end - end});
  // The bytes of a reused victim would leave the sealed prefix without valid headers.
  if (!check_claim()) return false;

  std::optional<bool> is_intact;
  if (RACKPOOL_MUTANT(read_back_before_sealing)) is_intact = verify_copies(objects, destination.id);
  table_.seal_copies(destination, sealed_end - begin);
  if (is_intact ? *is_intact : verify_copies(objects, destination.id)) return true;
  // A victim that was reused since the first load differs without any damage.
  if (are_intact(objects) && check_claim())
    damage_.report(offset + begin, end - begin, "copy of a value");
  return false;
}

bool SegmentCleaner::verify_copies(std::span<const LinkedObject> objects, SegmentId destination) {
  while (!objects.empty()) {
    const std::span<const LinkedObject> batch = ObjectCopier::take_batch(objects);
    if (!are_intact(batch) ||
        !copier_.verify_copies(batch, layout_.get_segment_offset(destination)))
      return false;
  }
  return true;
}

// A writer that has loaded the victim's words before the claim can still reopen it, unless its
// permission changes. An untiled segment is never reopened.
bool SegmentCleaner::freeze_victim() {
  const std::uint64_t new_claim = make_claim();
  const SectionGuard section(sections_);
  if (!check_claim() || port_.compare_exchange(table_.get_word_offset(victim_.id, kCleanerField),
                                               claim_, new_claim) != claim_)
    return false;
  claim_ = new_claim;
  if (!has_label(victim_.permission, 0)) return true;
  Permission frozen = victim_.permission;
  frozen.label |= kVictimLabel;
  return table_.change_permission(victim_, frozen);
}

bool SegmentCleaner::link_copies(std::span<const LinkedObject> objects, SegmentId destination,
                                 const ProgressHandler& on_progress) {
  const PoolOffset offset = layout_.get_segment_offset(destination);
  while (!objects.empty()) {
    changes_.clear();
    std::uint64_t checksum = 0;
    for (const LinkedObject object : ObjectCopier::take_batch(objects)) {
      if (!object.is_intact()) return false;
      const Slot copy(object.slot.get_tag(), offset + object.copy_position, object.size_class);
      const WordOperation change{WordOperation::Kind::compare_exchange, object.offset,
                                 copy.get_word(), object.slot.get_word()};
      checksum += compute_checksum(change);
      changes_.push_back(change);
    }
    if (!change_slots(checksum)) return false;
    std::ignore = on_progress();
  }
  return true;
}

// A compare-exchange that fails has lost to a commit or to another cleaner, which unlinked the
// object too.
bool SegmentCleaner::change_slots(std::uint64_t checksum) {
  while (!changes_.empty()) {
    std::optional<SectionGuard> section(std::in_place, sections_, std::source_location::current());
    if (RACKPOOL_MUTANT(clean_outside_section)) section.reset();
    if (!check_claim() || sum_checksums(changes_) != checksum) return false;
    if (RACKPOOL_MUTANT(clean_replaced_object)) {
      for (WordOperation& change : changes_)
        change = {change.kind, change.offset, change.operand, port_.load_word(change.offset)};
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
  // Each searching cleaner may claim a segment that `sample` still shows as free.
  const std::uint32_t searching_count = claims_.searching_count++;
  const bool is_only_claim =
      searching_count == 0 && claims_.bound_count == (has_claimed_free_ ? 1 : 0);
  SegmentSample sample = table_.load_sample(runtime_.get_random());
  const std::uint64_t spare_count = std::ranges::count_if(sample, &SegmentState::is_spare);
  destination_ = table_.open_segment(sample, kDestinationLabel, min_bytes,
                                     is_only_claim || spare_count > searching_count + 1);
  const bool is_free_segment = get_destination_bytes() == layout_.geometry.get_segment_bytes();
  if (is_free_segment && !std::exchange(has_claimed_free_, true)) ++claims_.bound_count;
  --claims_.searching_count;
  outcome_.needs_destination = !destination_;
  return has_destination();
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
