#pragma once

#include <array>
#include <cstdint>

#include "qualification/load/random.h"

namespace rackpool {

// Samples ranks with a probability proportional to (rank + 1)^-exponent, in constant time from a
// 16 KiB alias table. The first 64 ranks are exact. Later ranks form buckets that are at most 1/32
// as wide as their first rank, each with its exact share, and are uniform within a bucket.
class ZipfSampler {
 public:
  // `rank_count` is from 1 to 2^32.
  ZipfSampler(std::uint64_t rank_count, double exponent);

  [[nodiscard]] std::uint64_t sample_rank(Random& random) const {
    const std::uint64_t bits = random.draw_bits();
    const std::uint32_t column = bits % kBucketCount;
    const bool is_alias = static_cast<std::uint32_t>(bits) > buckets_[column].threshold;
    // Arithmetic instead of a branch, which would be unpredictable.
    const Bucket& bucket = buckets_[column ^ ((column ^ buckets_[column].alias) & -is_alias)];
    return bucket.first_rank + ((bits >> 32) * bucket.width >> 32);
  }

 private:
  static constexpr std::uint32_t kBucketCount = 1024;

  struct Bucket {
    std::uint32_t threshold = UINT32_MAX;
    std::uint32_t alias = 0;
    std::uint32_t first_rank = 0;
    std::uint32_t width = 0;
  };

  std::array<Bucket, kBucketCount> buckets_;
};

}  // namespace rackpool
