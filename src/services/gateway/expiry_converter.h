// Turns times to live into expiry times, for the writes of one attempt.
#pragma once

#include "core/base/placeholder.h"
#include "core/base/runtime.h"
#include "rackpool/session.h"

namespace rackpool::gateway {

// An attempt may commit this long after its conversion, if `time_to_live` is its shortest. A later
// one converts again, so that a wait for space or a reservation does not shorten a value's life.
[[nodiscard]] inline Duration compute_commit_timeout(Duration time_to_live) {
  return std::clamp<Duration>(time_to_live / 8, std::chrono::milliseconds(5),
                              std::chrono::milliseconds(100));
}
// The timeout of the attempt after a late one is this many times as long.
inline constexpr int kCommitTimeoutFactor = 4;

// It reads the pool's time once, which is a request to the executor.
class ExpiryConverter {
 public:
  // `time_to_live` is positive.
  [[nodiscard]] Result<ExpiryTime> compute_expiry(Session& session, Duration time_to_live) {
    using std::chrono::milliseconds;
    if (!next_time_) next_time_ = session.compute_expiry(milliseconds(1));
    min_time_to_live_ = std::min(min_time_to_live_, time_to_live);
    const auto time_to_live_ms =
        static_cast<std::uint64_t>((time_to_live - Duration(1)) / milliseconds(1));
    return next_time_->map([&](ExpiryTime time) {
      return std::min(ExpiryTime{static_cast<std::uint64_t>(time) + time_to_live_ms},
                      kMaxValueExpiry);
    });
  }
  // Duration::max() before the first conversion.
  [[nodiscard]] Duration get_min_time_to_live() const { return min_time_to_live_; }

 private:
  // The expiry time of a time to live of 1 ms.
  std::optional<Result<ExpiryTime>> next_time_;
  Duration min_time_to_live_ = Duration::max();
};

}  // namespace rackpool::gateway
