#include "core/fabric/link_faults.h"

#include "core/base/errors.h"
#include "core/base/running_time.h"

namespace rackpool {
namespace {

constexpr Duration kMaxDelay = std::chrono::hours(1);
// An atomic occupies its line for this fraction of a round trip: the device's own memory access.
constexpr int kAtomicsPerRoundTrip = 4;
// How often a stalled operation checks for the heal.
constexpr Duration kStallPollInterval = std::chrono::milliseconds(1);
// A sleep overshoots by about this much, so shorter waits spin.
constexpr Duration kMaxSpinDuration = std::chrono::microseconds(50);

}  // namespace

Status FaultState::apply_fault(LinkFault fault, Duration amount) {
  switch (fault) {
    case LinkFault::stall:
      word |= kStalled;
      return {};
    case LinkFault::cut:
      word |= kCut;
      return {};
    case LinkFault::heal:
      word = 0;
      return {};
    case LinkFault::delay: {
      if (amount < Duration::zero() || amount > kMaxDelay) {
        return make_error(ErrorCode::invalid_argument,
                          concatenate("delay of ", amount.count(), " ns is not between 0 and 1 h"));
      }
      const std::uint64_t delay_bits = static_cast<std::uint64_t>(amount.count()) << kDelayShift;
      word = word % (1U << kDelayShift) | delay_bits;
      return {};
    }
  }
  return make_error(ErrorCode::invalid_argument,
                    concatenate("unknown link fault ", to_integer(fault)));
}

Status FaultState::check_attachable(NodeId node_id) const {
  if (!is_cut() && !is_stalled()) return {};
  return make_error(ErrorCode::unavailable, concatenate("the link of node ", to_integer(node_id),
                                                        is_cut() ? " is cut" : " is stalled"));
}

bool wait_for_faults(Runtime& runtime, TimePoint arrival, Duration timeout,
                     const std::function<std::uint64_t()>& load_faults) {
  RunningTime waited(runtime);
  while (true) {
    const TimePoint now = waited.advance();
    const FaultState faults{load_faults()};
    const Duration remaining =
        faults.is_stalled() ? kStallPollInterval : arrival + faults.get_delay() - now;
    if (faults.is_cut()) return false;
    if (remaining <= Duration::zero()) return true;
    if (timeout > Duration::zero() && waited.get_duration() >= timeout) return false;
    if (remaining > kMaxSpinDuration) runtime.sleep_for(std::min(remaining, kStallPollInterval));
  }
}

TimePoint LineQueues::reserve_round_trip(const Geometry& geometry,
                                         std::span<const WordOperation> operations, TimePoint now) {
  const Duration latency(geometry.round_trip_latency_ns);
  if (latency == Duration::zero()) return now;
  TimePoint last_start = now;
  for (const WordOperation& operation : operations) {
    if (!operation.is_atomic()) continue;
    const std::uint64_t line = to_integer(operation.offset) / kLineBytes;
    Queue& queue = queues_[line * 0x9e3779b97f4a7c15 >> (64 - kQueueBits)];
    queue.atomic_count.fetch_add(1, std::memory_order_relaxed);
    TimePoint idle_time = queue.idle_time.load();
    TimePoint start;
    do {
      // A time far ahead was written before the machine, and with it the clock, restarted.
      start = idle_time - now > std::chrono::seconds(1) ? now : std::max(idle_time, now);
    } while (
        !queue.idle_time.compare_exchange_weak(idle_time, start + latency / kAtomicsPerRoundTrip));
    last_start = std::max(last_start, start);
  }
  return last_start + latency;
}

std::uint64_t LineQueues::count_busiest_line_atomics() const {
  std::uint64_t busiest = 0;
  for (const Queue& queue : queues_) busiest = std::max(busiest, queue.atomic_count.load());
  return busiest;
}

}  // namespace rackpool
