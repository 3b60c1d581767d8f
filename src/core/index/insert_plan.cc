#include "core/index/insert_plan.h"

namespace rackpool {

// Cuckoo hashing with a random walk. The same keys in the same order give the same plan, so a
// repeated import continues that of the first.
void InsertPlan::add_key(std::uint64_t hash) {
  constexpr std::uint64_t kMaxMoveCount = 10'000;
  if (is_full_ || find_bucket(hash)) return;
  for (std::uint64_t move_count = 0; move_count < kMaxMoveCount; ++move_count) {
    const BucketPair buckets = BucketPair::select(index_, hash);
    // Buckets fill from their first slot, so this order finds the emptier one.
    const auto get_slot = [&](std::size_t rank) -> std::uint64_t& {
      return hashes_[get_first_position(buckets.lines[rank % 2]) + rank / 2];
    };
    for (std::size_t rank = 0; rank < kPairSlotCount; ++rank) {
      if (get_slot(rank) != 0) continue;
      get_slot(rank) = hash;
      return;
    }
    std::swap(hash, get_slot(mix_bits(hash + move_count) % kPairSlotCount));
  }
  is_full_ = true;
}

std::optional<std::size_t> InsertPlan::find_bucket(std::uint64_t hash) const {
  const BucketPair buckets = BucketPair::select(index_, hash);
  for (std::size_t bucket = 0; bucket < buckets.lines.size(); ++bucket) {
    const auto slots =
        std::span(hashes_).subspan(get_first_position(buckets.lines[bucket]), kWordsPerLine);
    if (std::ranges::find(slots, hash) != slots.end()) return bucket;
  }
  return std::nullopt;
}

}  // namespace rackpool
