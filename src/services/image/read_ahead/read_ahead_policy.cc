#include "services/image/read_ahead/read_ahead_policy.h"

#include <algorithm>
#include <utility>

namespace rackpool::image {
namespace {

constexpr std::size_t kSamplesPerPeriod = 128;
constexpr std::size_t kMaxCreditBytes = 32 << 20;
constexpr std::size_t kMaxCreditBytesPerSavedRoundTrip = 512 << 10;
constexpr std::size_t kMaxFirstWindowBytes = 512 << 10;
constexpr std::size_t kMaxNeighbourBytes = 128 << 10;

}  // namespace

void BandwidthDelayEstimator::record_round_trip(std::size_t byte_count, Duration duration) {
  duration = std::max(duration, Duration(1));
  const std::scoped_lock lock(mutex_);
  if (current_.sample_count == kSamplesPerPeriod) previous_ = std::exchange(current_, {});
  ++current_.sample_count;
  current_.min_duration = std::min(current_.min_duration, duration);
  current_.max_bytes_per_ns =
      std::max(current_.max_bytes_per_ns,
               static_cast<double>(byte_count) / static_cast<double>(duration.count()));
}

// A transfer of the true product reaches half of the link's rate. Smaller ones raise the result
// towards it, and larger ones to at most twice as much.
std::size_t BandwidthDelayEstimator::get_bytes() const {
  const std::scoped_lock lock(mutex_);
  const Duration duration = std::min(current_.min_duration, previous_.min_duration);
  const double rate = std::max(current_.max_bytes_per_ns, previous_.max_bytes_per_ns);
  return static_cast<std::size_t>(std::clamp(2 * rate * static_cast<double>(duration.count()),
                                             static_cast<double>(min_bytes_), double{kMaxBytes}));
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
  add_credit(std::min(link_bytes, kMaxCreditBytesPerSavedRoundTrip));
}

void ReadAheadPolicy::record_miss(std::size_t link_bytes) {
  add_credit(std::min(link_bytes / 8, kMaxCreditBytesPerMiss));
}

std::size_t ReadAheadPolicy::choose_window_bytes(PageRange missed, std::size_t link_bytes) const {
  const std::scoped_lock lock(mutex_);
  std::size_t bytes = std::min(link_bytes, kMaxFirstWindowBytes);
  const auto window = std::ranges::find_if(windows_, [&](const Window& earlier) {
    return earlier.bytes != 0 && earlier.pages.layer_index == missed.layer_index &&
           earlier.pages.begin <= missed.begin && missed.begin <= earlier.pages.end;
  });
  if (window != windows_.end()) {
    // Another thread is still loading that window.
    if (missed.end < window->pages.end) return 0;
    bytes = std::min(2 * window->bytes, 2 * link_bytes);
    return std::min(bytes, credit_bytes_);
  }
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
  return std::min({link_bytes, kMaxNeighbourBytes, credit_bytes_});
}

}  // namespace rackpool::image
