// The buckets of a key in all levels of the index: a pair for each level, in order. Their slots are
// numbered from 0, and a PositionMask has a bit for each.
#pragma once

#include "core/fabric/port.h"
#include "core/index/slot.h"

namespace rackpool {

inline constexpr std::size_t kMaxKeySlotCount = kMaxLevelCount * kPairSlotCount;
using PositionMask = std::uint64_t;
static_assert(kMaxKeySlotCount <= 64);
using KeyLines = std::span<const PoolOffset>;
using KeyWords = std::span<const std::uint64_t>;

// Each level has its own hash, so that keys which collide in one are spread in the next.
[[nodiscard]] inline std::array<std::uint64_t, 2> select_level_positions(const IndexLevels& levels,
                                                                         std::size_t level,
                                                                         std::uint64_t hash) {
  return BucketPair::select_positions(levels.get_bucket_count(level),
                                      hash * (1 + level * 0xd6e8feb86659fd92));
}

[[nodiscard]] inline BucketPair select_level_pair(const IndexLevels& levels, std::size_t level,
                                                  std::uint64_t hash) {
  const auto [first, second] = select_level_positions(levels, level, hash);
  return {{levels.get_bucket_offset(level, first), levels.get_bucket_offset(level, second)}};
}

// Stores the key's buckets in the first `level_count` levels at `lines`.
[[gnu::always_inline]] inline void list_key_lines(const Layout& layout, const Probe& probe,
                                                  std::size_t level_count, PoolOffset* lines) {
  std::ranges::copy(probe.buckets.lines, lines);
  for (std::size_t level = 1; level < level_count; ++level)
    std::ranges::copy(select_level_pair(*layout.levels, level, probe.hash).lines,
                      &lines[2 * level]);
}

[[nodiscard, gnu::always_inline]] inline PositionMask match_key_tag(KeyWords words,
                                                                    std::uint32_t tag) {
  PositionMask matches = match_tag(words.first<kPairSlotCount>(), tag);
  for (std::size_t first = kPairSlotCount; first < words.size(); first += kPairSlotCount)
    matches |= PositionMask{match_tag(words.subspan(first).first<kPairSlotCount>(), tag)} << first;
  return matches;
}

// One key's buckets in the levels that are known at its construction, with room for their words.
class KeyBuckets {
 public:
  KeyBuckets(const Layout& layout, const Probe& probe)
      : level_count_(layout.levels->get_level_count()) {
    list_key_lines(layout, probe, level_count_, lines_.data());
  }

  [[nodiscard]] KeyLines get_lines() const { return {lines_.data(), 2 * level_count_}; }
  [[nodiscard]] std::span<std::uint64_t> get_words() {
    return {words_.data(), level_count_ * kPairSlotCount};
  }
  [[nodiscard]] PoolOffset get_slot_offset(std::size_t position) const {
    return rackpool::get_slot_offset(lines_, position);
  }
  KeyWords load_words(Port& port) {
    port.load_word_lines(get_lines(), get_words());
    return get_words();
  }

 private:
  std::size_t level_count_;
  std::array<PoolOffset, 2 * kMaxLevelCount> lines_;
  std::array<std::uint64_t, kMaxKeySlotCount> words_;
};

// Whether the key of `probe` may use the slot at `offset`.
[[nodiscard]] inline bool is_slot_of_key(const Layout& layout, const Probe& probe,
                                         PoolOffset offset) {
  if (probe.buckets.contains(offset)) return true;
  for (std::size_t level = layout.levels->get_level_count(); --level != 0;) {
    if (select_level_pair(*layout.levels, level, probe.hash).contains(offset)) return true;
  }
  return false;
}

}  // namespace rackpool
