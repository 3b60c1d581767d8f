#include "membership/pacer.h"

#include <algorithm>
#include <cmath>

namespace rackpool {
namespace {

using namespace std::chrono_literals;

// Nothing slows down below this queueing delay.
constexpr Duration kToleratedDelay = 5ms;
// At this delay a rack of kLargeRackThreadCount threads or more has its longest pause.
constexpr Duration kSaturatedDelay = 25ms;
constexpr Duration kMaxPause = 4s;
constexpr std::uint64_t kLargeRackThreadCount = 2048;

// Returns 0 at kToleratedDelay and 1 at kSaturatedDelay, up to `limit`.
double compute_congestion(Duration delay, double limit) {
  return std::clamp(1.0 * (delay - kToleratedDelay) / (kSaturatedDelay - kToleratedDelay), 0.0,
                    limit);
}

}  // namespace

// The pause grows with the cube of the excess delay, and with the number of threads that can cause
// one. A slow link in a small rack is thus hardly throttled.
Duration Pacer::compute_pause() const {
  const double congestion = compute_congestion(port_.get_queueing_delay(), 2);
  const std::uint64_t thread_count =
      std::min(parameters_.node_count * (session_count_.load() + 1), kLargeRackThreadCount);
  const double share =
      std::pow(congestion, 3) * static_cast<double>(thread_count) / kLargeRackThreadCount;
  return std::chrono::duration_cast<Duration>(kMaxPause * std::min(share, 1.0));
}

// It sleeps in growing steps, so that a short delay causes no long pause. The random share keeps
// threads that began to pause together from resuming together.
void Pacer::sleep_while_congested(Duration timeout) const {
  if (port_.get_queueing_delay() <= kToleratedDelay) return;
  const auto percent = static_cast<std::int64_t>(50 + runtime_.get_random() % 50);
  for (Duration elapsed{};;) {
    const Duration remaining = std::min(compute_pause() * percent / 100, timeout) - elapsed;
    if (remaining <= Duration{}) return;
    const Duration step = std::min(remaining, std::max(elapsed, kToleratedDelay) * percent / 100);
    runtime_.sleep_for(step);
    elapsed += step;
  }
}

}  // namespace rackpool
