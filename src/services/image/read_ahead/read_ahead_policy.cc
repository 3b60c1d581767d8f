#include "services/image/read_ahead/read_ahead_policy.h"

#include <algorithm>
#include <utility>

namespace rackpool::image {
namespace {

constexpr double kMaxSampleCount = 256;
// A failover or a pause of the process says nothing about the next round trip.
constexpr double kMaxDurationOverMean = 8;
// One thread receives, verifies and copies at most about 2 GB/s.
constexpr double kMinNsPerByte = 0.5;
// While the sizes vary less than this, half of each duration is assumed to be fixed. The result is
// then their mean, and the predictions make them vary.
constexpr double kPriorBytesDeviation = 8 << 10;

constexpr std::size_t kMaxCreditBytes = 32 << 20;
constexpr std::size_t kMaxFirstWindowBytes = 2 << 20;
constexpr std::size_t kMaxWindowBytes = 4 << 20;
constexpr std::size_t kMaxNeighbourBytes = 128 << 10;

}  // namespace

void BandwidthDelayEstimator::record_round_trip(std::size_t byte_count, Duration duration) {
  double duration_ns = std::max(1.0, static_cast<double>(duration.count()));
  const double bytes = std::max(1.0, static_cast<double>(byte_count));
  const std::scoped_lock lock(mutex_);
  if (sample_count_ != 0) {
    duration_ns = std::min(
        duration_ns, kMaxDurationOverMean * mean_duration_ns_ * std::max(1.0, bytes / mean_bytes_));
  }
  sample_count_ = std::min(sample_count_ + 1, kMaxSampleCount);
  const double weight = 1 / sample_count_;
  const double bytes_deviation = bytes - mean_bytes_;
  const double duration_deviation = duration_ns - mean_duration_ns_;
  mean_bytes_ += weight * bytes_deviation;
  mean_duration_ns_ += weight * duration_deviation;
  bytes_variance_ = (1 - weight) * (bytes_variance_ + weight * bytes_deviation * bytes_deviation);
  covariance_ = (1 - weight) * (covariance_ + weight * bytes_deviation * duration_deviation);
}

std::size_t BandwidthDelayEstimator::get_bytes() const {
  const std::scoped_lock lock(mutex_);
  if (fixed_bytes_ != 0 || sample_count_ == 0) return fixed_bytes_;
  constexpr double kPriorVariance = kPriorBytesDeviation * kPriorBytesDeviation;
  const double prior_ns_per_byte = mean_duration_ns_ / mean_bytes_ / 2;
  const double ns_per_byte =
      std::max(kMinNsPerByte, (covariance_ + kPriorVariance * prior_ns_per_byte) /
                                  (bytes_variance_ + kPriorVariance));
  return static_cast<std::size_t>(
      std::clamp(mean_duration_ns_ / ns_per_byte - mean_bytes_, 0.0, double{kMaxBytes}));
}

void ReadAheadPolicy::add_credit(std::size_t byte_count) {
  const std::scoped_lock lock(mutex_);
  credit_bytes_ = std::min(credit_bytes_ + byte_count, kMaxCreditBytes);
}

void ReadAheadPolicy::spend_credit(std::size_t byte_count) {
  const std::scoped_lock lock(mutex_);
  credit_bytes_ -= std::min(credit_bytes_, byte_count);
}

void ReadAheadPolicy::record_saved_round_trip(std::size_t link_bytes) {
  add_credit(link_bytes / 2);
}

void ReadAheadPolicy::record_miss(std::size_t link_bytes) {
  add_credit(link_bytes / kMissCreditDivisor);
}

std::size_t ReadAheadPolicy::choose_window_bytes(PageRange missed, std::size_t link_bytes) const {
  const std::scoped_lock lock(mutex_);
  const auto window = std::ranges::find_if(windows_, [&](const Window& earlier) {
    return earlier.bytes != 0 && earlier.pages.layer_index == missed.layer_index &&
           earlier.pages.begin <= missed.begin && missed.begin <= earlier.pages.end;
  });
  if (window != windows_.end()) {
    // Another thread is still loading that window.
    if (missed.end < window->pages.end) return 0;
    return std::min({2 * window->bytes, 2 * link_bytes, kMaxWindowBytes, credit_bytes_});
  }
  const std::size_t bytes = std::min(link_bytes / 2, kMaxFirstWindowBytes);
  // A part of a first window would seldom save a round trip, so the credit accumulates instead.
  return bytes <= credit_bytes_ ? bytes : 0;
}

void ReadAheadPolicy::record_window(PageRange loaded, std::size_t window_bytes) {
  const std::scoped_lock lock(mutex_);
  std::shift_right(windows_.begin(), windows_.end(), 1);
  windows_.front() = {loaded, window_bytes};
}

std::size_t ReadAheadPolicy::choose_neighbour_bytes(std::size_t link_bytes) const {
  const std::scoped_lock lock(mutex_);
  return std::min({link_bytes / 4, kMaxNeighbourBytes, credit_bytes_});
}

}  // namespace rackpool::image
