#include "core/index/bucket_check.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "core/heap/block.h"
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

// Returns those of `positions` in `bucket`, all committed and in bounds, for which
// `has_invalid_reference` would return false after two loads. It takes two round trips for all.
std::uint32_t confirm_references(Port& port, const Layout& layout, PoolOffset bucket,
                                 BucketWords words, std::uint32_t positions) {
  if (positions == 0) return 0;
  std::array<PrefixBuffer, kWordsPerLine> buffers;
  boost::container::static_vector<CachedLoad, kWordsPerLine> loads;
  for (std::uint32_t remaining = positions; remaining != 0; remaining &= remaining - 1) {
    const Slot slot(words[std::countr_zero(remaining)]);
    RACKPOOL_EVENT(block_referenced, to_integer(slot.get_offset()), slot.get_block_bytes());
    const std::size_t size = std::min<std::size_t>(kMaxPrefixBytes, slot.get_block_bytes());
    loads.push_back({slot.get_offset(), {buffers[loads.size()].data(), size}, true});
  }
  port.load_batch({loads.data(), loads.size()});

  boost::container::static_vector<PoolOffset, kPairSlotCount> lines;
  std::uint32_t confirmed = 0;
  for (const CachedLoad& load : loads) {
    const int position = std::countr_zero(std::exchange(positions, positions & (positions - 1)));
    const auto object = identify_object(layout, Slot(words[position]), load.output);
    if (!object || !object->probe.buckets.contains(bucket)) continue;
    confirmed |= 1U << position;
    const auto [first, second] = object->probe.buckets.lines;
    lines.insert(lines.end(), {bucket, first == bucket ? second : first});
  }
  if (confirmed == 0) return 0;
  std::array<std::uint64_t, kPairSlotCount * kWordsPerLine> pairs;
  port.load_word_lines({lines.data(), lines.size()}, {pairs.data(), lines.size() * kWordsPerLine});
  const std::uint64_t* pair_words = pairs.data();
  for (std::uint32_t remaining = confirmed; remaining != 0; remaining &= remaining - 1) {
    const int position = std::countr_zero(remaining);
    const Slot slot(words[position]);
    const PairWords pair(std::exchange(pair_words, pair_words + kPairSlotCount), kPairSlotCount);
    if ((match_tag(pair, slot.get_tag()) & ~(1U << position)) != 0 ||
        std::ranges::count(pair, make_lost_page_word(slot)) != 0)
      confirmed &= ~(1U << position);
  }
  return confirmed;
}

// Gives `update` the word that it has found, and keeps its difference.
void rebase_update(WordOperation& update) {
  update.kind = WordOperation::Kind::compare_exchange;
  update.operand ^= update.expected ^ update.result;
  update.expected = update.result;
}

// Leaves one of `updates` for each word, because only one compare-exchange on it can succeed.
void merge_updates(std::vector<WordOperation>& updates) {
  std::ranges::sort(updates, {}, &WordOperation::offset);
  std::size_t count = 0;
  for (const WordOperation update : updates) {
    if (count != 0 && updates[count - 1].offset == update.offset) {
      updates[count - 1].operand ^= update.operand ^ update.expected;
    } else {
      updates[count++] = update;
    }
  }
  updates.resize(count);
}

}  // namespace

bool is_bucket_damaged(Port& port, const Layout& layout, PoolOffset bucket, BucketWords words,
                       std::uint32_t suspect_positions) {
  std::uint32_t committed_positions = 0;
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
    if (!slot.is_tentative()) {
      committed_positions |= 1U << position;
    } else if (has_invalid_reference(port, layout, offset, slot)) {
      return true;
    }
  }
  for (std::uint32_t positions =
           committed_positions &
           ~confirm_references(port, layout, bucket, words, committed_positions);
       positions != 0; positions &= positions - 1) {
    const int position = std::countr_zero(positions);
    if (has_invalid_reference(port, layout, bucket + position * kWordBytes, Slot(words[position])))
      return true;
  }
  return false;
}

void ChecksumUpdater::add_change(PoolOffset offset, Slot slot) {
  const std::size_t position = to_integer(offset) % kLineBytes / kWordBytes;
  if (!port_.exposes_control_words() || slot.get_kind() != ObjectKind::value ||
      position == kChecksumPosition)
    return;
  updates_.push_back({.offset = offset + (kChecksumPosition - position) * kWordBytes,
                      .operand = std::uint64_t{slot.get_fingerprint()} << 1});
}

// An update applies a difference. Concurrent updates therefore commute, and none of them makes the
// checksum agree with a damaged bucket.
void ChecksumUpdater::execute_updates() {
  constexpr int kMaxRoundTripCount = 8;
  for (int count = 0; !updates_.empty() && (count < kMaxRoundTripCount || port_.is_direct());
       ++count) {
    port_.execute_unordered(updates_);
    std::erase_if(updates_, [this](const WordOperation& update) {
      return (update.is_atomic() && update.result == update.expected) ||
             !is_free_slot(layout_, update.offset, update.result);
    });
    std::ranges::for_each(updates_, rebase_update);
    if (count != 0) merge_updates(updates_);
  }
  updates_.clear();
}

bool has_invalid_reference(Port& port, const Layout& layout, PoolOffset offset, Slot slot) {
  PrefixBuffer buffer;
  const Bytes prefix = load_any_prefix(port, layout, slot, buffer);
  const std::optional<IdentifiedObject> object =
      identify_object(layout, to_reference(slot), prefix);
  const bool is_in_bucket = object && object->probe.buckets.contains(offset);
  if (!slot.is_tentative())
    return !is_in_bucket || is_duplicate_slot(port, layout, object->probe, offset, slot);
  // A native node that is detached during an insert still discards its object, but leaves its slot.
  const bool is_discarded = parse_filler_size(slot.get_offset(), prefix.data()) != 0;
  if ((is_in_bucket || is_discarded) && !was_closed_after(port, layout, slot.get_offset()))
    return false;
  // No read section protects the block of a tentative slot that has been cleared.
  return port.load_word(offset) == slot.get_word();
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
