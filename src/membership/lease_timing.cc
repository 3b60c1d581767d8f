#include "membership/lease_timing.h"

#include <algorithm>
#include <bit>

namespace rackpool {
namespace {

// A waiter for a lock may exceed its timeout by this much.
constexpr Duration kMaxLockExtension = std::chrono::seconds(6);

// The time between a missed deadline and the promised fence.
Duration compute_slack(const PoolParameters& parameters) {
  return std::min(parameters.lease_duration - parameters.renew_deadline, parameters.renew_deadline);
}

}  // namespace

LeaseTiming::LeaseTiming(const PoolParameters& parameters, Duration renewal_cost)
    : parameters(parameters),
      // At least four renewals fit in the deadline, so one retransmission does not miss it.
      renewal_interval(std::clamp(renewal_cost * static_cast<std::int64_t>(parameters.node_count),
                                  parameters.tick_interval, parameters.renew_deadline / 4)),
      max_record_age(parameters.renew_deadline),
      max_counted_gap(parameters.renew_deadline / 4),
      boost_age(parameters.renew_deadline / 5),
      // It outlasts every pause that does not get the node fenced, and ends within the lease.
      lock_extension(
          std::min(parameters.renew_deadline + compute_slack(parameters) / 2, kMaxLockExtension)) {
  // A deferred record is up to two intervals older than the node's oldest section. The slack pays
  // for that, except for 60% of it, which a takeover, the revocation and the rollback need.
  if (defers_renewal()) {
    max_record_age += std::min(2 * renewal_interval, compute_slack(parameters) * 2 / 5);
  }
}

Duration LeaseTiming::compute_takeover_delay(Duration iteration_duration, double jitter) const {
  // The ticker makes about twice the round trips of another node, so three periods without a tick
  // suggest a failure. A takeover delays fences, hence the limit. One late tick is normal.
  const Duration period = std::max(parameters.tick_interval, iteration_duration);
  const Duration delay =
      std::max(std::min(3 * period, max_counted_gap / 2), 2 * parameters.tick_interval);
  return std::chrono::duration_cast<Duration>(delay * (1 + jitter / 2));
}

// From an eighth to a half of the time that is left for the fence, in steps. Each step is half as
// likely as the next later one, so about one node of the rack takes the first.
Duration LeaseTiming::compute_backup_scan_delay(std::uint64_t random) const {
  const Duration remaining = parameters.renew_deadline + compute_slack(parameters) - max_record_age;
  const int step_count = static_cast<int>(std::bit_width(parameters.node_count));
  const int early_step_count = std::min(std::countr_zero(random), step_count);
  return remaining / 2 - (remaining / 2 - remaining / 8) * early_step_count / step_count;
}

}  // namespace rackpool
