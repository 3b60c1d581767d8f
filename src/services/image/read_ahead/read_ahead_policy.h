// How many bytes a miss may load beyond its own (journal/decisions/misses.md).
#pragma once

#include <array>
#include <mutex>
#include <optional>

#include "core/base/runtime.h"

namespace rackpool::image {

// Estimates the bytes that the link transfers in the fixed time of one round trip. Loading that
// many more is worthwhile if it saves one. It fits a line to the durations of recent round trips:
// their best values would overrate a link that is shaped by a token bucket, and underrate the wait
// for a busy device. Thread-safe.
class BandwidthDelayEstimator {
 public:
  static constexpr std::size_t kMaxBytes = 8 << 20;

  // A test sets `fixed_bytes`, which is then the result whatever the durations are.
  explicit BandwidthDelayEstimator(std::size_t fixed_bytes = 0) : fixed_bytes_(fixed_bytes) {}

  void record_round_trip(std::size_t byte_count, Duration duration);
  // Zero before the first round trip.
  [[nodiscard]] std::size_t get_bytes() const;

 private:
  const std::size_t fixed_bytes_;
  mutable std::mutex mutex_;
  // Exponentially weighted, with `sample_count_` as the inverse weight of the latest sample.
  double sample_count_ = 0;
  double mean_bytes_ = 0;
  double mean_duration_ns_ = 0;
  double bytes_variance_ = 0;
  double covariance_ = 0;
};

// What the predictions for one chain have cost and saved. Predictions spend a credit of bytes,
// which grows much with each round trip that they save and little with each miss. So those for an
// image that is read sparsely soon cost only a fraction of each miss. `link_bytes` is the result of
// BandwidthDelayEstimator. Thread-safe.
class ReadAheadPolicy {
 public:
  static constexpr std::size_t kInitialCreditBytes = 4 << 20;
  // A miss earns this fraction of `link_bytes`, and a saved round trip half.
  static constexpr std::size_t kMissCreditDivisor = 32;

  // Consecutive pages of one file.
  struct PageRange {
    std::uint32_t layer_index = 0;
    std::uint32_t begin = 0;
    std::uint32_t end = 0;
  };

  void record_saved_round_trip(std::size_t link_bytes);
  void record_miss(std::size_t link_bytes);
  // Returns how many bytes to load after the `missed` pages: twice as many as before, if they
  // follow a recent window. The caller then passes all pages that it loads to `record_window`.
  [[nodiscard]] std::size_t choose_window_bytes(PageRange missed, std::size_t link_bytes) const;
  void record_window(PageRange loaded, std::size_t window_bytes);
  // Returns how many bytes of other small files to load with a small file.
  [[nodiscard]] std::size_t choose_neighbour_bytes(std::size_t link_bytes) const;
  void spend_credit(std::size_t byte_count);

 private:
  struct Window {
    PageRange pages;
    std::size_t bytes = 0;
  };

  void add_credit(std::size_t byte_count);

  mutable std::mutex mutex_;
  std::size_t credit_bytes_ = kInitialCreditBytes;
  // Latest first.
  std::array<Window, 16> windows_;
};

}  // namespace rackpool::image
