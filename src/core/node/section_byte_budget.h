// How many bytes one of a node's read sections may transfer over a network. A section is judged by
// its duration, so the limit follows the durations of the latest ones.
#pragma once

#include <atomic>

#include "core/base/runtime.h"

namespace rackpool {

// Thread-safe. Concurrent updates may overwrite each other.
class SectionByteBudget {
 public:
  static constexpr std::size_t kMinBytes = std::size_t{256} << 10;
  static constexpr std::size_t kInitialBytes = std::size_t{1} << 20;
  static constexpr std::size_t kMaxBytes = std::size_t{8} << 20;

  explicit SectionByteBudget(Duration renew_deadline) : renew_deadline_(renew_deadline) {}

  // The result is at most kInitialBytes once no section has confirmed it for `renew_deadline`,
  // because other nodes may have taken the network's capacity since.
  [[nodiscard]] std::size_t get_bytes(TimePoint now) const;
  // Records a section that ended at `end_time`. It doubles the budget if it transferred at least
  // half of it in under `renew_deadline`/16, halves it if it took over `renew_deadline`/8, and
  // adds a quarter in between. Up to `renew_deadline`/4, the budget keeps the size that a recent
  // section has transferred in time: the delay is then a stalled device's, not that of the bytes.
  void record_section(std::size_t byte_count, TimePoint start_time, TimePoint end_time);

 private:
  const Duration renew_deadline_;
  std::atomic<std::size_t> bytes_{kInitialBytes};
  // What a section has transferred within `renew_deadline`/8, until `confirmation_expiry_time_`.
  std::atomic<std::size_t> confirmed_bytes_{0};
  std::atomic<TimePoint> confirmation_expiry_time_{TimePoint::min()};
  std::atomic<TimePoint> change_time_{TimePoint::min()};
  std::atomic<TimePoint> decrease_time_{TimePoint::min()};
  std::atomic<TimePoint> expiry_time_{TimePoint::min()};
};

}  // namespace rackpool
