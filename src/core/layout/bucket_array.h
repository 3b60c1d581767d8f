#pragma once

#include <cstdint>

#include "core/fabric/geometry.h"

namespace rackpool {

// With two choices of buckets of 8 slots, the first refusal comes at about 5 keys per bucket, even
// at a billion keys.
inline constexpr std::uint64_t kKeysPerBucket = 4;

[[nodiscard]] constexpr std::uint64_t count_buckets(std::uint64_t capacity) {
  return std::max<std::uint64_t>(2, round_up(capacity, kKeysPerBucket) / kKeysPerBucket);
}

// Contiguous one-line buckets of a hash table.
struct BucketArray {
  PoolOffset offset;
  std::uint64_t bucket_count;
  std::uint64_t empty_word = 0;

  // Returns what `slot` holds while it is empty. Bits 17-36 depend on its position, unless
  // `empty_word` is 0.
  [[nodiscard]] std::uint64_t get_empty_word(PoolOffset slot) const {
    return empty_word ^ (empty_word != 0 ? get_position_bits(slot) : 0);
  }
  [[nodiscard]] PoolOffset get_bucket_offset(std::uint64_t bucket) const {
    return offset + bucket * kLineBytes;
  }
  [[nodiscard]] PoolOffset get_end_offset() const { return get_bucket_offset(bucket_count); }
};

}  // namespace rackpool
