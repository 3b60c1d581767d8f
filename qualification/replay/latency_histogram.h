#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "rackpool/types.h"

namespace rackpool::replay {

// Counts durations in buckets that are at most 1/16 as wide as their lower bound. Not thread-safe.
class LatencyHistogram {
 public:
  void record_latency(Duration latency) {
    const auto nanoseconds = std::clamp<std::uint64_t>(latency.count(), 0, kMaxNanoseconds);
    const int shift = std::max(static_cast<int>(std::bit_width(nanoseconds)), 5) - 5;
    ++counts_[shift * 16 + (nanoseconds >> shift)];
    ++total_count_;
  }

  void merge_histogram(const LatencyHistogram& other) {
    for (std::size_t index = 0; index < counts_.size(); ++index) {
      counts_[index] += other.counts_[index];
    }
    total_count_ += other.total_count_;
  }

  [[nodiscard]] std::uint64_t get_count() const { return total_count_; }

  // Returns the upper bound of the bucket that holds the quantile, or zero if nothing is recorded.
  [[nodiscard]] Duration get_quantile(double quantile) const {
    std::uint64_t count = 0;
    for (std::size_t index = 0; index < counts_.size(); ++index) {
      count += counts_[index];
      if (count == 0 || count < quantile * total_count_) continue;
      const std::size_t shift = std::max<std::size_t>(index / 16, 1) - 1;
      return Duration((index - shift * 16 + 1) << shift);
    }
    return {};
  }

 private:
  static constexpr std::uint64_t kMaxNanoseconds = (std::uint64_t{1} << 35) - 1;

  std::array<std::uint32_t, 512> counts_{};
  std::uint64_t total_count_ = 0;
};

}  // namespace rackpool::replay
