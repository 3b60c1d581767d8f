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
  using WordPair = std::uint64_t __attribute__((vector_size(2 * kWordBytes)));
  const std::uint64_t first_line = to_integer(layout.data_begin) / kLineBytes;
  const std::uint64_t last_line = first_line + layout.get_data_bytes() / kLineBytes - 1;
  const std::uint64_t first_empty_word = layout.get_empty_word(bucket);
  const std::uint64_t position_mask = layout.index.empty_word == 0 ? 0 : kAllOnes;
  // Each condition is a sign bit, because SSE2 cannot compare words.
  WordPair is_unsettled{};
  for (std::size_t position = 0; position < kWordsPerLine; position += 2) {
    const WordPair pair{words[position], words[position + 1]};
    const WordPair position_bits{get_position_bits(PoolOffset{position * kWordBytes}),
                                 get_position_bits(PoolOffset{(position + 1) * kWordBytes})};
    const WordPair difference = pair ^ first_empty_word ^ (position_bits & position_mask);
    const WordPair line = pair & ((std::uint64_t{1} << Slot::kClassShift) - 1);
    const WordPair is_used = difference | -difference;
    const WordPair is_outside = (line - first_line) | (last_line - line);
    const WordPair is_tentative = pair << std::countl_zero(Slot::kTentativeBit);
    const WordPair lacks_fingerprint = (pair >> 48) - 1;
    is_unsettled |= is_used & (is_outside | is_tentative | lacks_fingerprint);
  }
  return (is_unsettled[0] | is_unsettled[1]) >> 63 == 0;
}

// Whether `bucket`, which holds `words`, has a malformed slot.
[[nodiscard]] bool is_bucket_damaged(const Layout& layout, PoolOffset bucket, BucketWords words);

// For a key of `kind` that is in none of `words`, the slots of its buckets `lines`. Returns a
// bucket in which it may have had a slot that is now malformed. For a page that is an eviction.
[[nodiscard]] std::optional<PoolOffset> find_lost_bucket(const Layout& layout, ObjectKind kind,
                                                         KeyLines lines, KeyWords words);

[[nodiscard]] tl::unexpected<Error> make_loss_error(const Port& port);

}  // namespace rackpool
