// Whether a key that its buckets lack is absent, or its slot was lost.
//
// Only an executor stores into the index, so a slot is judged by its form alone, and a miss takes
// no further round trip. A malformed word, such as the zero of lost memory, is the only evidence of
// the loss. No operation but `erase_damaged_slots` removes it. See
// journal/bugs/lost-index-memory.md.
#pragma once

#include "core/fabric/port.h"
#include "core/index/key_buckets.h"
#include "rackpool/result.h"

namespace rackpool {

// Replaces a damaged word that cannot stay. It is neither empty nor the slot of any key.
inline constexpr Slot kLostSlot{std::uint64_t{1} << 40};

// Whether a writer could have stored `word`, which is no marker, in the slot at `offset`.
[[nodiscard]] inline bool is_well_formed_slot(const Layout& layout, PoolOffset offset,
                                              std::uint64_t word) {
  const Slot slot(word);
  return slot.get_fingerprint() == 0 ? word == layout.get_empty_word(offset)
                                     : slot.is_in_bounds(layout) || slot.is_destroyed();
}

// The fast path of a miss: whether each of `words` is empty, or committed with an offset in the
// segments. It has no branch, because half of all slots are empty at random.
[[nodiscard, gnu::always_inline]] inline bool is_settled_bucket(const Layout& layout,
                                                                PoolOffset bucket,
                                                                BucketWords words) {
  const std::uint64_t data_bytes = layout.get_data_bytes();
  bool is_settled = true;
  for (std::size_t position = 0; position < kWordsPerLine; ++position) {
    const Slot slot(words[position]);
    const bool is_empty = slot.get_word() == layout.get_empty_word(bucket + position * kWordBytes);
    const bool has_fingerprint = slot.get_fingerprint() != 0;
    const bool is_committed = !slot.is_tentative();
    const bool is_in_segments = slot.get_offset() - layout.data_begin < data_bytes;
    is_settled &= is_empty | (has_fingerprint & is_committed & is_in_segments);
  }
  return is_settled;
}

// Whether `bucket`, which holds `words`, has a malformed slot.
[[nodiscard]] bool is_bucket_damaged(const Layout& layout, PoolOffset bucket, BucketWords words);

// For a key of `kind` that is in none of `words`, the slots of its buckets `lines`. Returns a
// bucket in which it may have had a slot that is now malformed. For a page that is an eviction.
[[nodiscard]] std::optional<PoolOffset> find_lost_bucket(const Layout& layout, ObjectKind kind,
                                                         KeyLines lines, KeyWords words);

[[nodiscard]] tl::unexpected<Error> make_loss_error(const Port& port);

}  // namespace rackpool
