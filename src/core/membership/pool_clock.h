// A node's access to the pool's time, which decides when values expire. The executor measures it;
// see core/fabric/executor/executor_clock.h.
//
// Invariants:
// 1. An expiry time is a result of the executor from within the call, plus the time to live.
// 2. A value has expired only if a result of the executor has reached its expiry time.
// 3. This node's uptime only decides when to ask, and converts times for display and for exports.
#pragma once

#include <atomic>

#include "core/base/monotonic_count.h"
#include "core/membership/signal_board.h"

namespace rackpool {

[[nodiscard]] ExpiryTime round_time_down(Duration time);

// Thread-safe. A request to the executor fails with `fenced` if the port is detached, and with
// `unavailable` if that executor has no clock.
class PoolClock {
 public:
  // It has been reached even in a pool that has no time yet.
  static constexpr ExpiryTime kPastTime{1};

  // Of the current time, unless an uptime has stopped since the latest request.
  struct Bounds {
    Duration lower;
    Duration upper;
  };

  PoolClock(Port& port, const Layout& layout, Runtime& runtime, SignalBoard& signals)
      : port_(port), layout_(layout), runtime_(runtime), signals_(signals) {}

  [[nodiscard]] static tl::unexpected<Error> make_missing_clock_error();

  // These two take one request.
  [[nodiscard]] Result<Duration> request_time();
  [[nodiscard]] Result<ExpiryTime> compute_expiry(Duration time_to_live);

  // These three take a request if the latest is older than kMaxSampleAge.
  [[nodiscard]] Result<ExpiryTime> estimate_expiry(Duration time_to_live);
  [[nodiscard]] Result<Bounds> estimate_time();
  [[nodiscard]] Duration get_time_to_live(ExpiryTime expiry);
  // It takes no request, so one must have succeeded.
  [[nodiscard]] Bounds get_bounds() const;

  // Returns a time that the pool has reached. It takes a request unless that changes nothing for
  // the expiry times of `elements`.
  template <typename Range, typename Projection>
  [[nodiscard]] Result<ExpiryTime> confirm_expiries(const Range& elements, Projection get_expiry) {
    const ExpiryTime upper_bound = get_upper_bound();
    ExpiryTime time = ExpiryTime::never;
    for (const auto& element : elements) {
      if (get_expiry(element) <= upper_bound) time = std::max(time, get_expiry(element));
    }
    return confirm_time(time);
  }
  // Once it is true on this node, it stays true. It is nullopt if the executor has no clock. Any
  // other failed request detaches the port.
  [[nodiscard]] std::optional<bool> has_expired(ExpiryTime expiry);

 private:
  // A stop of this node's uptime makes values late for at most this long after it.
  static constexpr Duration kMaxSampleAge = std::chrono::milliseconds(500);

  // It is the largest time if the latest request is older than kMaxSampleAge.
  [[nodiscard]] ExpiryTime get_upper_bound() const;
  // Returns a time that the pool has reached. It takes a request unless `time` is known as one.
  [[nodiscard]] Result<ExpiryTime> confirm_time(ExpiryTime time);
  // Also announces the value to the sweep.
  [[nodiscard]] ExpiryTime add_time_to_live(Duration time, Duration time_to_live);

  Port& port_;
  const Layout& layout_;
  Runtime& runtime_;
  SignalBoard& signals_;

  MonotonicCount confirmed_time_{to_integer(kPastTime)};
  // From the uptime to the bounds, by any recent request. They are stored before the deadline.
  std::atomic<Duration> lower_offset_{};
  std::atomic<Duration> upper_offset_{};
  std::atomic<Duration> sample_deadline_{};
  std::atomic<Duration> next_signal_time_{};
};

}  // namespace rackpool
