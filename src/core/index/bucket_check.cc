#include "core/index/bucket_check.h"

#include <algorithm>

#include "core/heap/segment_state.h"
#include "core/index/object_reader.h"
#include "core/index/transaction_table.h"

namespace rackpool {
namespace {

// A tentative slot has no size class, so any size is accepted for its object.
Slot to_reference(Slot slot) {
  if (!slot.is_tentative()) return slot;
  return {slot.get_committed_tag(), slot.get_offset(), SizeClass{kSizeClassCount - 1}};
}

Bytes load_any_prefix(Port& port, const Layout& layout, Slot slot, PrefixBuffer& buffer) {
  const std::size_t size = std::min(buffer.size(), layout.data_end - slot.get_offset());
  return load_prefix(port, to_reference(slot), std::span(buffer).first(size));
}

// Whether the segment of `block` has been closed since its allocation, which ends all its inserts.
bool was_closed_after(Port& port, const Layout& layout, PoolOffset block) {
  const SegmentId id = layout.get_segment_id(block);
  const auto summary = std::bit_cast<SegmentSummary>(
      port.load_word(layout.segment_words + to_integer(id) * sizeof(SegmentWords) +
                     offsetof(SegmentWords, summary)));
  const auto permission =
      Permission::decode(port.load_word(layout.geometry.get_permission_offset(id)));
  const std::uint64_t closed_bytes = summary.sealed_count * kSealBytes;
  return block - layout.get_segment_offset(id) < closed_bytes &&
         closed_bytes <= permission.sealed_bytes;
}

// Whether `slot` at `offset` is or was one of two slots of the key of `probe`. A cleaner replaces
// both slots of such a page with `lost_word`, one after the other, and possibly during this call.
bool is_duplicate_slot(Port& port, const Layout& layout, const Probe& probe, PoolOffset offset,
                       Slot slot) {
  std::array<std::uint64_t, kPairSlotCount> words;
  port.load_word_lines(probe.buckets.lines, words);
  const std::uint64_t lost_word = make_lost_page_word(slot);
  if (std::ranges::count(words, lost_word) != 0 && slot.get_kind() == ObjectKind::page) return true;
  PrefixBuffer buffer;
  for (std::uint32_t matches = match_tag(words, probe.tag); matches != 0; matches &= matches - 1) {
    const int position = std::countr_zero(matches);
    const Slot other(words[position]);
    if (probe.buckets.get_slot_offset(position) != offset && other.is_in_bounds(layout) &&
        match_object(probe, other, load_prefix(port, other, buffer))) {
      // The slot may have been cleared since it was loaded.
      const Slot current(port.load_word(offset));
      return current == slot || current.get_word() == lost_word;
    }
  }
  return false;
}

}  // namespace

bool is_bucket_damaged(Port& port, const Layout& layout, PoolOffset bucket, BucketWords words,
                       std::uint32_t suspect_positions) {
  for (std::uint32_t positions = has_valid_checksum(layout, bucket, words) ? suspect_positions
                                                                           : 0xff;
       positions != 0; positions &= positions - 1) {
    const int position = std::countr_zero(positions);
    const PoolOffset offset = bucket + position * kWordBytes;
    const Slot slot(words[position]);
    if (slot.is_marker()) {
      if (TransactionTable(port, layout).is_damaged_marker(offset, slot)) return true;
      continue;
    }
    if (!is_well_formed_slot(layout, offset, slot.get_word())) return true;
    if (slot.is_empty() || slot.is_destroyed() || !port.exposes_control_words()) continue;
    if (has_invalid_reference(port, layout, offset, slot)) return true;
  }
  return false;
}

// The update applies a difference. Concurrent updates therefore commute, and none of them makes the
// checksum agree with a damaged bucket.
void update_bucket_checksum(Port& port, const Layout& layout, PoolOffset offset, Slot slot) {
  const std::size_t position = to_integer(offset) % kLineBytes / kWordBytes;
  const std::uint64_t term = std::uint64_t{slot.get_fingerprint()} << 1;
  if (!port.exposes_control_words() || slot.get_kind() != ObjectKind::value ||
      position == kChecksumPosition)
    return;
  const PoolOffset last_slot = offset + (kChecksumPosition - position) * kWordBytes;
  for (std::uint64_t word = port.load_word(last_slot); is_free_slot(layout, last_slot, word);) {
    const std::uint64_t seen = port.compare_exchange(last_slot, word, word ^ term);
    if (seen == word) return;
    word = seen;
  }
}

bool has_invalid_reference(Port& port, const Layout& layout, PoolOffset offset, Slot slot) {
  PrefixBuffer buffer;
  const std::optional<IdentifiedObject> object =
      identify_object(layout, to_reference(slot), load_any_prefix(port, layout, slot, buffer));
  if (object && object->probe.buckets.contains(offset)) {
    if (!slot.is_tentative()) return is_duplicate_slot(port, layout, object->probe, offset, slot);
    if (!was_closed_after(port, layout, slot.get_offset())) return false;
  }
  // No read section protects the block of a tentative slot that has been cleared.
  return !slot.is_tentative() || port.load_word(offset) == slot.get_word();
}

bool is_stray_tentative_slot(Port& port, const Layout& layout, PoolOffset offset, Slot slot) {
  if (!slot.is_in_bounds(layout)) return true;
  if (!port.exposes_control_words()) return false;
  PrefixBuffer buffer;
  const std::optional<Probe> probe = parse_key(layout, ObjectKind::value, slot.get_offset(),
                                               load_any_prefix(port, layout, slot, buffer));
  const bool is_other_key =
      probe && (probe->tag != slot.get_committed_tag() || !probe->buckets.contains(offset));
  return (is_other_key || was_closed_after(port, layout, slot.get_offset())) &&
         port.load_word(offset) == slot.get_word();
}

bool may_hide_value(Port& port, const Layout& layout, PoolOffset offset, Slot slot) {
  if (!port.exposes_control_words()) return false;
  const PoolOffset bucket{to_integer(offset) / kLineBytes * kLineBytes};
  std::array<std::uint64_t, kWordsPerLine> words;
  port.load_words(bucket, words);
  words[(offset - bucket) / kWordBytes] = slot.get_word();
  return !has_valid_checksum(layout, bucket, words);
}

bool may_be_lost(Port& port, const Layout& layout, const Probe& probe, PairWords words) {
  if (probe.get_kind() != ObjectKind::value) return false;
  // A slot with the key's own fingerprint can be redirected without changing the checksum.
  const std::uint32_t collisions = match_tag(words, probe.tag);
  return is_bucket_damaged(port, layout, probe.buckets.lines[0], words.first<kWordsPerLine>(),
                           collisions & 0xff) ||
         is_bucket_damaged(port, layout, probe.buckets.lines[1], words.last<kWordsPerLine>(),
                           collisions >> kWordsPerLine);
}

tl::unexpected<Error> make_loss_error() {
  return make_error(ErrorCode::corrupt,
                    "the part of the index that holds this key was overwritten or has lost its "
                    "memory; publish the key without a condition, or create a new pool");
}

}  // namespace rackpool
