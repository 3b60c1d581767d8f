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
  // Declares that the calling thread has `byte_count` bytes in flight. The queue that a node's
  // large transfers build pauses none of its calls, because SectionByteBudget bounds it.
  class Transfer {
   public:
    Transfer(Pacer& pacer, std::uint64_t byte_count);
    Transfer(const Transfer&) = delete;
    ~Transfer();

   private:
    Pacer& pacer_;
    // Zero for a small transfer.
    const std::uint64_t byte_count_;
  };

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
  // Returns the most bytes that Transfers have had in flight lately.
  [[nodiscard]] std::uint64_t get_peak_bytes() const;

  Runtime& runtime_;
  const std::uint64_t node_count_;
  // A moving average of the recorded delays.
  std::atomic<Duration> queueing_delay_{};
  std::atomic<std::uint64_t> transfer_bytes_{0};
  // The largest `transfer_bytes_` at the end of a Transfer, until `peak_expiry_time_`.
  std::atomic<std::uint64_t> peak_bytes_{0};
  std::atomic<TimePoint> peak_expiry_time_{TimePoint::min()};
  std::atomic<std::uint64_t> waiter_count_{0};
  std::atomic<bool> is_stopped_{false};
};

}  // namespace rackpool
