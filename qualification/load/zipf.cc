#include "qualification/load/zipf.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <vector>

namespace rackpool {

ZipfSampler::ZipfSampler(std::uint64_t rank_count, double exponent) {
  std::vector<double> weights(kBucketCount);
  for (std::uint64_t rank = 0, index = 0; rank < rank_count; ++index) {
    const std::uint64_t width =
        std::clamp<std::uint64_t>(std::bit_floor(rank) / 32, 1, rank_count - rank);
    buckets_.at(index).first_rank = rank;
    buckets_[index].width = width;
    weights[index] = width * std::pow(rank + (width + 1) / 2.0, -exponent);
    rank += width;
  }

  // Vose's alias method. A column that is left over keeps its whole probability.
  const double scale = kBucketCount / std::reduce(weights.begin(), weights.end());
  std::vector<std::uint32_t> small_columns;
  std::vector<std::uint32_t> large_columns;
  for (std::uint32_t column = 0; column < kBucketCount; ++column) {
    weights[column] *= scale;
    (weights[column] < 1 ? small_columns : large_columns).push_back(column);
  }
  while (!small_columns.empty() && !large_columns.empty()) {
    const std::uint32_t small = small_columns.back();
    const std::uint32_t large = large_columns.back();
    small_columns.pop_back();
    buckets_[small].threshold = std::max(weights[small], 0.0) * UINT32_MAX;
    buckets_[small].alias = large;
    weights[large] -= 1 - weights[small];
    if (weights[large] < 1) {
      large_columns.pop_back();
      small_columns.push_back(large);
    }
  }
}

}  // namespace rackpool
