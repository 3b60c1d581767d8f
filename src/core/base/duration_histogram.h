// A histogram of durations, in the form that Prometheus exports.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>

#include "rackpool/types.h"

namespace rackpool {

// Thread-safe.
class DurationHistogram {
 public:
  void record_duration(Duration duration) {
    const std::uint64_t microseconds = std::max<std::int64_t>(duration.count() - 1, 0) / 1000;
    counts_[std::min<std::size_t>(std::bit_width(microseconds), counts_.size() - 1)].fetch_add(
        1, std::memory_order_relaxed);
    sum_ns_.fetch_add(duration.count(), std::memory_order_relaxed);
  }

  [[nodiscard]] DurationCounts get_counts() const {
    DurationCounts result{.sum = Duration(sum_ns_.load())};
    std::ranges::copy(counts_, result.counts.begin());
    return result;
  }

 private:
  std::array<std::atomic<std::uint64_t>, DurationCounts::kBucketCount> counts_{};
  std::atomic<std::int64_t> sum_ns_{0};
};

}  // namespace rackpool
