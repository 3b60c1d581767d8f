// The words of the index, and the two buckets that a key has in a level.
#pragma once

#include <emmintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "core/base/hash.h"
#include "core/heap/block.h"
#include "core/layout/layout.h"

namespace rackpool {

// Bits 0-37: line number. 38-45: size class. 46: kind. 47: tentative. 48-63: fingerprint, which is
// never zero. An empty slot holds Layout::get_empty_word. Any other word without a fingerprint is
// damage, and is never overwritten.
class Slot {
 public:
  static constexpr int kClassShift = 38;
  static constexpr int kTagShift = 46;
  static constexpr std::uint64_t kTentativeBit = std::uint64_t{1} << 47;
  // A tentative slot has this invalid size class, so that no flipped bit makes a saved one
  // tentative.
  static constexpr SizeClass kTentativeClass{191};
  static constexpr std::uint32_t kTentativeTag = kTentativeBit >> kTagShift;
  // A transaction's marker is a tentative slot of a value with a size class of at least 192.
  static constexpr std::uint64_t kMarkerBits = kTentativeBit | std::uint64_t{192} << kClassShift;
  static constexpr std::uint64_t kRangeMask = (std::uint64_t{1} << kTagShift) - 1;
  static_assert(std::uint64_t{1} << kClassShift == (std::uint64_t{1} << kOffsetBits) / kLineBytes);

  constexpr Slot() = default;
  constexpr explicit Slot(std::uint64_t word) : word_(word) {}
  // `tag` is bits 46-63.
  constexpr Slot(std::uint32_t tag, PoolOffset offset, SizeClass size_class)
      : word_(std::uint64_t{tag} << kTagShift |
              std::uint64_t{to_integer(size_class)} << kClassShift |
              to_integer(offset) / kLineBytes) {}

  [[nodiscard]] constexpr std::uint64_t get_word() const { return word_; }
  [[nodiscard]] constexpr bool is_empty() const { return get_tag() == 0; }
  [[nodiscard]] constexpr bool is_tentative() const { return (word_ & kTentativeBit) != 0; }
  [[nodiscard]] constexpr bool is_marker() const {
    return (word_ & kMarkerBits) == kMarkerBits && get_kind() == ObjectKind::value &&
           get_fingerprint() != 0;
  }
  [[nodiscard]] constexpr bool is_committed() const { return !is_empty() && !is_tentative(); }
  [[nodiscard]] constexpr std::uint32_t get_tag() const { return word_ >> kTagShift; }
  [[nodiscard]] constexpr std::uint32_t get_committed_tag() const {
    return (word_ & ~kTentativeBit) >> kTagShift;
  }
  [[nodiscard]] constexpr std::uint16_t get_fingerprint() const { return word_ >> 48; }
  [[nodiscard]] constexpr Slot to_tentative() const {
    return Slot(Slot(get_tag(), get_offset(), kTentativeClass).word_ | kTentativeBit);
  }
  // Replaces a value whose header is destroyed, so that its segment can be reused while its key
  // keeps reading as corrupt.
  [[nodiscard]] constexpr Slot to_destroyed() const {
    return {get_tag(), PoolOffset{0}, SizeClass{1}};
  }
  [[nodiscard]] constexpr bool is_destroyed() const {
    return get_fingerprint() != 0 && word_ == to_destroyed().word_;
  }
  [[nodiscard]] constexpr ObjectKind get_kind() const {
    return ObjectKind{static_cast<std::uint8_t>(get_tag() & 1)};
  }
  [[nodiscard]] constexpr PoolOffset get_offset() const {
    return PoolOffset{(word_ & ((std::uint64_t{1} << kClassShift) - 1)) * kLineBytes};
  }
  [[nodiscard]] constexpr SizeClass get_size_class() const {
    return SizeClass{static_cast<std::uint8_t>(word_ >> kClassShift)};
  }
  [[nodiscard]] constexpr std::uint32_t get_block_bytes() const {
    return rackpool::get_block_bytes(get_size_class());
  }
  [[nodiscard]] bool is_in_bounds(const Layout& layout) const {
    if (!is_tentative()) return layout.is_in_one_segment(get_offset(), get_block_bytes());
    return get_size_class() == kTentativeClass &&
           layout.is_in_one_segment(get_offset(), kLineBytes);
  }

  friend bool operator==(Slot, Slot) = default;

 private:
  std::uint64_t word_ = 0;
};

[[nodiscard]] inline bool holds_value(const Layout& layout, Slot slot) {
  return slot.is_committed() && slot.get_kind() == ObjectKind::value && slot.is_in_bounds(layout);
}

[[nodiscard]] inline std::uint64_t hash_tenant(const Layout& layout, std::string_view tenant) {
  return hash_text(tenant, layout.parameters.hash_seed);
}

inline constexpr std::size_t kPairSlotCount = 2 * kWordsPerLine;
using BucketWords = std::span<const std::uint64_t, kWordsPerLine>;
using PairWords = std::span<const std::uint64_t, kPairSlotCount>;

// Returns the slot at `position` of the buckets `lines`.
[[nodiscard]] inline PoolOffset get_slot_offset(std::span<const PoolOffset> lines,
                                                std::size_t position) {
  return lines[position / kWordsPerLine] + position % kWordsPerLine * kWordBytes;
}

// Two distinct buckets. Their slots are numbered from 0 to kPairSlotCount - 1.
struct BucketPair {
  std::array<PoolOffset, 2> lines;

  // Uses the high bits of `hash`, whose low bits are left for the fingerprint.
  [[nodiscard]] static std::array<std::uint64_t, 2> select_positions(std::uint64_t bucket_count,
                                                                     std::uint64_t hash) {
    const std::uint64_t first = reduce_to_range(hash, bucket_count);
    const std::uint64_t second = reduce_to_range(hash * 0x9e3779b97f4a7c15, bucket_count - 1);
    return {first, second + (second >= first ? 1 : 0)};
  }
  [[nodiscard]] static BucketPair select(const BucketArray& array, std::uint64_t hash) {
    const auto [first, second] = select_positions(array.bucket_count, hash);
    return {{array.get_bucket_offset(first), array.get_bucket_offset(second)}};
  }

  [[nodiscard]] PoolOffset get_slot_offset(std::size_t position) const {
    return rackpool::get_slot_offset(lines, position);
  }
  [[nodiscard]] bool contains(PoolOffset slot) const {
    return slot - lines[0] < kLineBytes || slot - lines[1] < kLineBytes;
  }
};

// Hashes a sequence of keys, and their tenant only when it changes. The keys must outlive it.
class KeyHasher {
 public:
  KeyHasher(const Layout& layout, ObjectKind kind)
      : seed_(layout.parameters.hash_seed + to_integer(kind)) {}

  [[nodiscard, gnu::always_inline]] std::uint64_t hash_key(const Key& key) {
    if (key.tenant.data() != tenant_data_ || key.tenant.size() != tenant_size_) {
      tenant_data_ = key.tenant.data();
      tenant_size_ = key.tenant.size();
      tenant_hash_ = hash_text(key.tenant, seed_);
    }
    return hash_text(key.name, tenant_hash_);
  }
  // Of the last key. For values, it equals `hash_tenant`.
  [[nodiscard]] std::uint64_t get_tenant_hash() const { return tenant_hash_; }

 private:
  std::uint64_t seed_;
  const char* tenant_data_ = nullptr;
  std::size_t tenant_size_ = SIZE_MAX;
  std::uint64_t tenant_hash_ = 0;
};

// A key with everything that derives from its hash.
struct Probe {
  Probe() = default;
  [[gnu::always_inline]] Probe(const Layout& layout, ObjectKind kind, const Key& key)
      : Probe(layout, kind, key, KeyHasher(layout, kind).hash_key(key)) {}
  [[gnu::always_inline]] Probe(const Layout& layout, ObjectKind kind, const Key& key,
                               std::uint64_t hash)
      : key(key),
        hash(hash),
        buckets(BucketPair::select(layout.index, hash)),
        tag(make_tag(layout, kind, hash)) {}

  [[nodiscard]] static std::uint32_t make_tag(const Layout& layout, ObjectKind kind,
                                              std::uint64_t hash) {
    const auto fingerprint =
        static_cast<std::uint32_t>(hash & ((1U << layout.parameters.fingerprint_bits) - 1));
    return std::max(fingerprint, 1U) << 2 | to_integer(kind);
  }
  [[nodiscard]] ObjectKind get_kind() const {
    return ObjectKind{static_cast<std::uint8_t>(tag & 1)};
  }
  [[nodiscard]] bool has_same_key(const Probe& other) const {
    return hash == other.hash && key.tenant == other.key.tenant && key.name == other.key.name;
  }

  Key key;
  std::uint64_t hash;
  // Of the first level only; see core/index/key_buckets.h.
  BucketPair buckets;
  // Slot::get_tag of a committed slot for this key.
  std::uint32_t tag;
};

// SSE2 is part of every x86-64 processor.
[[nodiscard, gnu::always_inline]] inline __m128i load_four_tags(const std::uint64_t* words) {
  const auto* halves = reinterpret_cast<const float*>(words);
  const __m128 high_halves =
      _mm_shuffle_ps(_mm_loadu_ps(halves), _mm_loadu_ps(halves + 4), _MM_SHUFFLE(3, 1, 3, 1));
  return _mm_srli_epi32(_mm_castps_si128(high_halves), Slot::kTagShift - 32);
}

// Both return a bit for each of `words` whose tag equals `tag`.
[[nodiscard, gnu::always_inline]] inline std::uint32_t match_bucket_tag(BucketWords words,
                                                                        std::uint32_t tag) {
  const __m128i expected = _mm_set1_epi32(static_cast<int>(tag));
  const __m128i matches = _mm_packs_epi32(_mm_cmpeq_epi32(load_four_tags(words.data()), expected),
                                          _mm_cmpeq_epi32(load_four_tags(&words[4]), expected));
  return static_cast<std::uint32_t>(
      _mm_movemask_epi8(_mm_packs_epi16(matches, _mm_setzero_si128())));
}
[[nodiscard, gnu::always_inline]] inline std::uint32_t match_tag(PairWords words,
                                                                 std::uint32_t tag) {
  return match_bucket_tag(words.first<kWordsPerLine>(), tag) |
         match_bucket_tag(words.last<kWordsPerLine>(), tag) << kWordsPerLine;
}

// Returns a bit for each of `words` that is tentative, or whose low half equals that of a slot for
// the block at `offset`.
[[nodiscard]] inline std::uint32_t match_reference(PairWords words, PoolOffset offset) {
  const __m128i expected = _mm_set1_epi32(static_cast<int>(to_integer(offset) / kLineBytes));
  std::uint32_t matches = 0;
  for (std::size_t first = 0; first < kPairSlotCount; first += 4) {
    const auto* halves = reinterpret_cast<const float*>(&words[first]);
    const __m128 low_halves =
        _mm_shuffle_ps(_mm_loadu_ps(halves), _mm_loadu_ps(halves + 4), _MM_SHUFFLE(2, 0, 2, 0));
    const __m128i signs = _mm_or_si128(_mm_cmpeq_epi32(_mm_castps_si128(low_halves), expected),
                                       _mm_slli_epi32(load_four_tags(&words[first]), 30));
    matches |= static_cast<std::uint32_t>(_mm_movemask_ps(_mm_castsi128_ps(signs))) << first;
  }
  return matches;
}

}  // namespace rackpool
