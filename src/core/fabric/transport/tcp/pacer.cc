#include "core/fabric/transport/tcp/pacer.h"

#include <algorithm>
#include <cmath>

namespace rackpool {
namespace {

using namespace std::chrono_literals;

// Nothing slows down below this queueing delay.
constexpr Duration kToleratedDelay = 5ms;
// At this delay a rack of kLargeRackThreadCount threads or more has its longest pause.
constexpr Duration kSaturatedDelay = 15ms;
constexpr Duration kMaxPause = 4s;
constexpr std::uint64_t kLargeRackThreadCount = 2048;
constexpr std::uint64_t kMinTransferBytes = std::uint64_t{128} << 10;
// A node's own bytes explain as much delay as they take at 4 Gbit/s. On a slower or a shared link,
// the rest of the delay is paced.
constexpr Duration kOwnDelayPerByte = 2ns;
// A round trip that has waited behind a transfer ends within this time after it.
constexpr Duration kPeakDuration = 100ms;

}  // namespace

Pacer::Transfer::Transfer(Pacer& pacer, std::uint64_t byte_count)
    : pacer_(pacer), byte_count_(byte_count < kMinTransferBytes ? 0 : byte_count) {
  if (byte_count_ != 0) pacer_.transfer_bytes_ += byte_count_;
}

Pacer::Transfer::~Transfer() {
  if (byte_count_ == 0) return;
  const std::uint64_t total_bytes = pacer_.transfer_bytes_.fetch_sub(byte_count_);
  if (total_bytes < pacer_.get_peak_bytes()) return;
  pacer_.peak_bytes_.store(total_bytes);
  pacer_.peak_expiry_time_.store(pacer_.runtime_.get_time() + kPeakDuration);
}

std::uint64_t Pacer::get_peak_bytes() const {
  const std::uint64_t peak_bytes = peak_bytes_.load();
  const bool is_recent = peak_bytes != 0 && runtime_.get_time() < peak_expiry_time_.load();
  return std::max(transfer_bytes_.load(), is_recent ? peak_bytes : 0);
}

// One retransmission or preemption raises the average by a few milliseconds only. It falls more
// slowly than it rises, so that paused threads do not all resume when the queue first empties.
// Concurrent updates may overwrite each other.
void Pacer::record_delay(Duration delay) {
  const Duration average = queueing_delay_.load();
  const Duration own_delay = static_cast<std::int64_t>(get_peak_bytes()) * kOwnDelayPerByte;
  const Duration sample = std::clamp(delay - own_delay, Duration{}, 2 * average + 20ms);
  queueing_delay_.store(average + (sample - average) / (sample > average ? 4 : 16));
}

// A renewal is two packets into the pool's machine, so renewals take at most 8,000 packets/s. At
// kSaturatedDelay, the renewal cost rises from 250 us to 5.25 ms, which only delays reuse.
Duration Pacer::get_renewal_cost() const {
  return 250us + std::max(queueing_delay_.load() - kToleratedDelay, Duration{}) / 2;
}

// The pause grows with the cube of the excess delay, and with the number of threads that can cause
// one. A slow link in a small rack is thus hardly throttled.
Duration Pacer::compute_pause() const {
  if (is_stopped_.load()) return {};
  const double congestion = std::clamp(
      1.0 * (queueing_delay_.load() - kToleratedDelay) / (kSaturatedDelay - kToleratedDelay), 0.0,
      2.0);
  // The other nodes presumably have as many waiting threads, and one that is running.
  const std::uint64_t thread_count =
      std::min(node_count_ * (waiter_count_.load() + 1), kLargeRackThreadCount);
  const double share =
      std::pow(congestion, 3) * static_cast<double>(thread_count) / kLargeRackThreadCount;
  return std::chrono::duration_cast<Duration>(kMaxPause * std::min(share, 1.0));
}

// It sleeps in growing steps, so that a short delay causes no long pause. The random share keeps
// threads that began to pause together from resuming together.
void Pacer::wait_for_admission(Duration timeout) {
  if (queueing_delay_.load() <= kToleratedDelay) return;
  ++waiter_count_;
  const auto percent = static_cast<std::int64_t>(50 + runtime_.get_random() % 50);
  for (Duration elapsed{};;) {
    const Duration remaining = std::min(compute_pause() * percent / 100, timeout) - elapsed;
    if (remaining <= Duration{}) break;
    const Duration step = std::min(remaining, std::max(elapsed, kToleratedDelay) * percent / 100);
    runtime_.sleep_for(step);
    elapsed += step;
  }
  --waiter_count_;
}

}  // namespace rackpool
