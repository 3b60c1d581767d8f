// Injected link faults and the latency profile.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <span>

#include "core/base/runtime.h"
#include "core/fabric/operations.h"
#include "rackpool/pool.h"

namespace rackpool {

// One port's faults, which outlast its incarnations. PortLine holds them.
struct FaultState {
  static constexpr std::uint64_t kStalled = 1;
  static constexpr std::uint64_t kCut = 2;
  static constexpr int kDelayShift = 8;

  // The flags, below the delay in nanoseconds. Zero means that nothing is active.
  std::uint64_t word = 0;

  [[nodiscard]] bool is_stalled() const { return (word & kStalled) != 0; }
  [[nodiscard]] bool is_cut() const { return (word & kCut) != 0; }
  [[nodiscard]] Duration get_delay() const { return Duration(word >> kDelayShift); }

  // Whether an attach must remove the delay. A new application gets any free id, so it must not
  // inherit the delay of an earlier one, which could exceed its lease.
  [[nodiscard]] bool has_inherited_delay(NodeId node_id, Incarnation predecessor,
                                         std::uint64_t node_count) const {
    return get_delay() != Duration::zero() && predecessor == Incarnation::none &&
           to_integer(node_id) >= node_count;
  }

  [[nodiscard]] Status apply_fault(LinkFault fault, Duration amount);
  // Fails with `unavailable` while the link is cut or stalled.
  [[nodiscard]] Status check_attachable(NodeId node_id) const;
};

// Waits until `arrival` plus the link's delay, and while the link is stalled. `load_faults` returns
// the current word of its FaultState. Returns false if the link is cut, or after a non-zero
// `timeout`.
[[nodiscard]] bool wait_for_faults(Runtime& runtime, TimePoint arrival, Duration timeout,
                                   const std::function<std::uint64_t()>& load_faults);

// The latency profile's model of the device's atomic engine, which serves one atomic per line at a
// time. Lines share a queue when their hashes collide. It lies in the pool file and starts as
// zeros. Thread-safe.
class LineQueues {
 public:
  // Returns when a batch that is issued at `now` completes. Without the profile, that is `now`.
  [[nodiscard]] TimePoint reserve_round_trip(const Geometry& geometry,
                                             std::span<const WordOperation> operations,
                                             TimePoint now);
  [[nodiscard]] std::uint64_t count_busiest_line_atomics() const;

 private:
  static constexpr int kQueueBits = 16;

  struct Queue {
    std::atomic<TimePoint> idle_time;
    std::atomic<std::uint64_t> atomic_count;
  };
  std::array<Queue, std::size_t{1} << kQueueBits> queues_;
};

}  // namespace rackpool
