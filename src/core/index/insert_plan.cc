#include "core/index/insert_plan.h"

namespace rackpool {

std::array<std::size_t, 2 * kMaxLevelCount> InsertPlan::list_first_slots(std::uint64_t hash) const {
  std::array<std::size_t, 2 * kMaxLevelCount> slots{};
  auto* slot = slots.begin();
  for (std::size_t level = 0; level < level_count_; ++level) {
    for (const std::uint64_t position : select_level_positions(*levels_, level, hash))
      *slot++ = (levels_->get_first_bucket(level) + position) * kWordsPerLine;
  }
  return slots;
}

// Cuckoo hashing with a random walk. The same keys in the same order give the same plan, so a
// repeated import continues that of the first.
void InsertPlan::add_key(std::uint64_t hash) {
  constexpr std::uint64_t kMaxMoveCount = 10'000;
  const std::size_t bucket_count = 2 * level_count_;
  if (is_full_ || find_bucket(hash)) return;
  for (std::uint64_t move_count = 0; move_count < kMaxMoveCount; ++move_count) {
    const std::array first_slots = list_first_slots(hash);
    // Buckets fill from their first slot, so this order finds the emptiest one.
    const auto get_slot = [&](std::size_t rank) -> std::uint64_t& {
      return hashes_[first_slots[rank % bucket_count] + rank / bucket_count];
    };
    for (std::size_t rank = 0; rank < bucket_count * kWordsPerLine; ++rank) {
      if (get_slot(rank) != 0) continue;
      get_slot(rank) = hash;
      return;
    }
    std::swap(hash, get_slot(mix_bits(hash + move_count) % (bucket_count * kWordsPerLine)));
  }
  is_full_ = true;
}

std::optional<std::size_t> InsertPlan::find_bucket(std::uint64_t hash) const {
  const std::array first_slots = list_first_slots(hash);
  for (std::size_t bucket = 0; bucket < 2 * level_count_; ++bucket) {
    const auto slots = std::span(hashes_).subspan(first_slots[bucket], kWordsPerLine);
    if (std::ranges::find(slots, hash) != slots.end()) return bucket;
  }
  return std::nullopt;
}

}  // namespace rackpool
