#include "core/index/bucket_check.h"

#include "core/index/object_reader.h"
#include "core/index/transaction_table.h"

namespace rackpool {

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
  // A tentative slot has no size class, so any size is accepted for its object.
  const Slot reference = slot.is_tentative() ? Slot(slot.get_committed_tag(), slot.get_offset(),
                                                    SizeClass{kSizeClassCount - 1})
                                             : slot;
  PrefixBuffer buffer;
  const std::size_t size = std::min(buffer.size(), layout.data_end - slot.get_offset());
  const std::optional<IdentifiedObject> object = identify_object(
      layout, reference, load_prefix(port, reference, std::span(buffer).first(size)));
  if (object && object->probe.buckets.contains(offset)) {
    std::array<std::uint64_t, kPairSlotCount> words;
    port.load_word_lines(object->probe.buckets.lines, words);
    return slot.is_committed() && std::ranges::count(words, slot.get_word()) > 1;
  }
  // No read section protects the block of a tentative slot that has been cleared.
  return !slot.is_tentative() || port.load_word(offset) == slot.get_word();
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
