#include "core/membership/lease_timing.h"

#include <algorithm>
#include <bit>

#include "core/base/simulation.h"

namespace rackpool {
namespace {

// A larger rack renews less often, in one round trip, at the price of a longer grace period. Two
// round trips in each tick of 16 ms are 8,000 a second at this size.
constexpr std::uint64_t kMaxImmediateRenewalNodeCount = 64;
// About this many nodes of such a rack still renew on each tick. Without them, each failure of the
// ticker would stop all fences for up to two renewal intervals.
constexpr double kStandbyTickerCount = 8;
// A waiter for a lock may exceed its timeout by this much.
constexpr Duration kMaxLockExtension = std::chrono::seconds(6);

// The time between a missed deadline and the promised fence.
Duration compute_slack(const PoolParameters& parameters) {
  return std::min(parameters.lease_duration - parameters.renew_deadline, parameters.renew_deadline);
}

}  // namespace

bool is_large_rack(std::uint64_t node_count) { return node_count > kMaxImmediateRenewalNodeCount; }

LeaseTiming compute_lease_timing(const Layout& layout, bool has_network_latency) {
  PoolParameters parameters = layout.parameters;
  parameters.node_count = layout.get_node_count();
  return {parameters, has_network_latency};
}

LeaseTiming::LeaseTiming(const PoolParameters& parameters, bool has_network_latency)
    : parameters(parameters),
      defers_renewal(is_large_rack(parameters.node_count)),
      max_heartbeat_age(parameters.renew_deadline),
      max_lease_age(parameters.renew_deadline),
      max_counted_gap(parameters.renew_deadline / 4),
      boost_age(parameters.renew_deadline / 5),
      // It outlasts every pause that does not get the node fenced, and ends within the lease.
      lock_extension(
          std::min(parameters.renew_deadline + compute_slack(parameters) / 2, kMaxLockExtension)) {
  // A deferred record is at least one interval old when it is stored. Most of the slack stays for
  // the takeover, the revocations and the rollback after many nodes have failed at once.
  if (defers_renewal) max_heartbeat_age += compute_slack(parameters) / 8;
  // A section of a dozen round trips slows down with the network. A deferred lease is never newer
  // than its heartbeat, and a section adds to that age. A node that still renews needs no takeover
  // and only a small rollback, so its sections get half of the slack.
  if (has_network_latency || defers_renewal) max_lease_age += compute_slack(parameters) / 2;
  // Without a standby ticker, a takeover also waits for two renewals.
  min_stall =
      compute_yield_duration({}) + (defers_renewal ? parameters.renew_deadline / 2 : Duration{});
}

// At least four renewals fit in the deadline, so one retransmission does not miss it.
Duration LeaseTiming::compute_renewal_interval(Duration renewal_cost) const {
  if (!defers_renewal) return parameters.tick_interval;
  return std::clamp(renewal_cost * static_cast<std::int64_t>(parameters.node_count),
                    parameters.tick_interval, parameters.renew_deadline / 4);
}

bool LeaseTiming::renews_on_each_tick(double jitter) const {
  if (RACKPOOL_MUTANT(skip_standby_tickers)) return !defers_renewal;
  return !defers_renewal ||
         jitter * static_cast<double>(parameters.node_count) < kStandbyTickerCount;
}

Epoch LeaseTiming::compute_deadline_epoch(Epoch epoch, Duration max_age) const {
  const std::uint64_t tick_count = (max_age + max_counted_gap) / parameters.tick_interval + 2;
  return Epoch{to_integer(epoch) - std::min(to_integer(epoch), tick_count)};
}

Duration LeaseTiming::compute_takeover_delay(Duration iteration_duration, double jitter) const {
  // The ticker makes about twice the round trips of another node, so three periods without a tick
  // suggest a failure. A takeover delays fences, hence the limit. One late tick is normal.
  const Duration period = std::max(parameters.tick_interval, iteration_duration);
  const Duration delay =
      std::max(std::min(3 * period, max_counted_gap / 2), 2 * parameters.tick_interval);
  return std::chrono::duration_cast<Duration>(delay * (1 + jitter / 2));
}

// Another node sees the last tick up to one interval late, and the end of its delay too.
Duration LeaseTiming::compute_yield_duration(Duration iteration_duration) const {
  return compute_takeover_delay(iteration_duration, 1) + 2 * parameters.tick_interval;
}

// From an eighth to a half of the time that is left for the fence, in steps. Each step is half as
// likely as the next later one, so about one node of the rack takes the first.
Duration LeaseTiming::compute_backup_scan_delay(std::uint64_t random) const {
  const Duration remaining =
      parameters.renew_deadline + compute_slack(parameters) - max_heartbeat_age;
  const int step_count = static_cast<int>(std::bit_width(parameters.node_count));
  const int early_step_count = std::min(std::countr_zero(random), step_count);
  return remaining / 2 - (remaining / 2 - remaining / 8) * early_step_count / step_count;
}

}  // namespace rackpool
