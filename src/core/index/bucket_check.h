// Whether a key that its buckets lack is absent, or its slot was overwritten.
//
// A slot has no spare bits, so a word that has the form of a slot can be verified only through the
// object that it references. To save a miss those loads, the last slot of a bucket holds, while it
// is empty, a checksum of the fingerprints of the bucket's values. The checksum is advisory: a
// writer updates it after its commit, and a mismatch only makes a miss verify the objects.
// The damaged word is thus the only evidence of the loss, so no operation removes a word that may
// have replaced another key's slot. See journal/decisions/lost-index-memory.md.
#pragma once

#include <vector>

#include "core/fabric/port.h"
#include "core/index/slot.h"
#include "rackpool/result.h"

namespace rackpool {

inline constexpr std::size_t kChecksumPosition = kWordsPerLine - 1;
inline constexpr std::uint64_t kChecksumMask = std::uint64_t{0xffff} << 1;

// Replaces a damaged word that cannot stay. It is neither empty nor the slot of any key.
inline constexpr Slot kLostSlot{std::uint64_t{1} << 40};

// As kLostSlot, and keeps the line number of `page`, so that it is evidence against no other page.
[[nodiscard]] constexpr std::uint64_t make_lost_page_word(Slot page) {
  return kLostSlot.get_word() | to_integer(page.get_offset()) / kLineBytes;
}

// Whether `word` is the undamaged empty word of the slot at `offset`. Only such a slot is reused.
[[nodiscard]] inline bool is_free_slot(const Layout& layout, PoolOffset offset,
                                       std::uint64_t word) {
  const bool has_checksum = to_integer(offset) % kLineBytes == kChecksumPosition * kWordBytes;
  return ((word ^ layout.get_empty_word(offset)) & ~(has_checksum ? kChecksumMask : 0)) == 0;
}

// Whether a writer could have stored `word` in the slot at `offset`, to judge by its form alone.
[[nodiscard]] inline bool is_well_formed_slot(const Layout& layout, PoolOffset offset,
                                              std::uint64_t word) {
  const Slot slot(word);
  return slot.get_fingerprint() == 0 ? is_free_slot(layout, offset, word)
                                     : slot.is_in_bounds(layout) || slot.is_destroyed();
}

// Returns the checksum bits, which the bucket's last slot holds XORed into its empty word.
// They are the XOR of the fingerprints of its committed values, so any change of one slot's
// fingerprint, kind or tentative bit changes them.
[[nodiscard]] inline std::uint64_t compute_bucket_checksum(BucketWords words) {
  const auto select_values = [&](std::size_t first) {
    const __m128i tags = load_four_tags(&words[first]);
    return _mm_and_si128(tags, _mm_cmpeq_epi32(_mm_slli_epi32(tags, 30), _mm_setzero_si128()));
  };
  const auto halves = std::bit_cast<std::array<std::uint64_t, 2>>(
      _mm_xor_si128(select_values(0), select_values(4)));
  const std::uint64_t tags = halves[0] ^ halves[1];
  return static_cast<std::uint32_t>(tags ^ tags >> 32) >> 1;
}

[[nodiscard]] inline bool has_valid_checksum(const Layout& layout, PoolOffset bucket,
                                             BucketWords words) {
  return (words[kChecksumPosition] ^ compute_bucket_checksum(words)) ==
         layout.get_empty_word(bucket + kChecksumPosition * kWordBytes);
}

// Collects the changes of checksums, and applies them in the round trips of one.
class ChecksumUpdater {
 public:
  ChecksumUpdater(Port& port, const Layout& layout) : port_(port), layout_(layout) {}

  void reserve_scratch(std::size_t change_count) { updates_.reserve(change_count); }
  // Call it after inserting or erasing the committed `slot` at `offset`.
  void add_change(PoolOffset offset, Slot slot);
  // Unless the port is direct, it abandons an update that keeps losing to other writers.
  void apply_changes() {
    if (!updates_.empty()) execute_updates();
  }

 private:
  void execute_updates();

  Port& port_;
  const Layout& layout_;
  // Each applies the difference between its `expected` and its `operand`.
  std::vector<WordOperation> updates_;
};

// Whether the well-formed, non-empty `slot` at `offset` references no object that belongs there,
// or one of the same key as another slot.
[[nodiscard]] bool has_invalid_reference(Port& port, const Layout& layout, PoolOffset offset,
                                         Slot slot);

// Whether no inserter can have written the tentative `slot` at `offset`, which is no marker.
[[nodiscard]] bool is_stray_tentative_slot(Port& port, const Layout& layout, PoolOffset offset,
                                           Slot slot);

// Whether the damaged slot at `offset` may have held a value with another tag than that of `slot`.
[[nodiscard]] bool may_hide_value(Port& port, const Layout& layout, PoolOffset offset, Slot slot);

// Whether a value's slot in `bucket`, which holds `words`, may have been overwritten. The slots in
// the bit mask `suspect_positions` are verified even if the checksum is valid.
[[nodiscard]] bool is_bucket_damaged(Port& port, const Layout& layout, PoolOffset bucket,
                                     BucketWords words, std::uint32_t suspect_positions = 0);

// Whether the key of `probe`, which its buckets `words` lack, may have had a slot that is now
// damaged. For a page that is an eviction. Call it in the read section that loaded `words`.
[[nodiscard]] bool may_be_lost(Port& port, const Layout& layout, const Probe& probe,
                               PairWords words);

[[nodiscard]] tl::unexpected<Error> make_loss_error();

}  // namespace rackpool
