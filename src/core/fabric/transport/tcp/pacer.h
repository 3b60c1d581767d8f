// Delay-based congestion control for a link over a network. A read section takes up to a dozen
// round trips, which must end within the lease, so under overload threads queue here and not in the
// network. See journal/decisions/slow-networks.md.
#pragma once

#include <atomic>

#include "core/base/runtime.h"

namespace rackpool {

// Thread-safe.
class Pacer {
 public:
  // `node_count` nodes share the network.
  Pacer(Runtime& runtime, std::uint64_t node_count) : runtime_(runtime), node_count_(node_count) {}

  // Records by how much a small round trip exceeded the link's shortest.
  void record_delay(Duration delay);
  // As in Link.
  void wait_for_admission(Duration timeout);
  [[nodiscard]] Duration get_renewal_cost() const;
  // Ends all pauses soon, and prevents further ones.
  void stop_pacing() { is_stopped_.store(true); }

 private:
  [[nodiscard]] Duration compute_pause() const;

  Runtime& runtime_;
  const std::uint64_t node_count_;
  // A moving average of the recorded delays.
  std::atomic<Duration> queueing_delay_{};
  std::atomic<std::uint64_t> waiter_count_{0};
  std::atomic<bool> is_stopped_{false};
};

}  // namespace rackpool
