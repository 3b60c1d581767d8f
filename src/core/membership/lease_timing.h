// Every duration of the lease protocol, derived from the pool's settings. None of them affects the
// safety of reads. The measurements behind them are in journal/decisions/slow-networks.md.
#pragma once

#include "core/base/runtime.h"
#include "core/layout/layout.h"
#include "core/layout/node_record.h"

namespace rackpool {

[[nodiscard]] bool is_large_rack(std::uint64_t node_count);

struct LeaseTiming {
  LeaseTiming(const PoolParameters& parameters, bool has_network_latency);

  // `renewal_cost` is Port::get_renewal_cost.
  [[nodiscard]] Duration compute_renewal_interval(Duration renewal_cost) const;
  // Whether a node with the takeover's `jitter` ignores that interval, to notice a failed ticker.
  [[nodiscard]] bool renews_on_each_tick(double jitter) const;
  // By how much the epochs of two healthy nodes can differ, two renewals apart.
  [[nodiscard]] std::uint64_t get_max_epoch_skew() const {
    return 1 + (defers_renewal ? parameters.renew_deadline / 2 / parameters.tick_interval : 0);
  }
  // The epochs before the result ended more than `max_age` before `epoch` began, because the agent
  // iterations that start epochs are at least `tick_interval` apart. It needs no EpochHistory, and
  // has a margin so that a node with a complete history finds an expiry first.
  [[nodiscard]] Epoch compute_deadline_epoch(Epoch epoch, Duration max_age) const;
  // How long the epoch must stand still before this node ticks. `iteration_duration` is what the
  // round trips of its own last renewal took, and `jitter` is in [0, 1].
  [[nodiscard]] Duration compute_takeover_delay(Duration iteration_duration, double jitter) const;
  // The same for a node that every other node should precede.
  [[nodiscard]] Duration compute_yield_duration(Duration iteration_duration) const;
  // How long this node leaves an expired record to the ticker and to the other nodes.
  [[nodiscard]] Duration compute_backup_scan_delay(std::uint64_t random) const;

  PoolParameters parameters;
  // Whether a renewal is one round trip, which stores the epoch that the previous renewal loaded.
  bool defers_renewal;
  // A node is fenced once its heartbeat or its lease is this old. An open section ages the lease.
  Duration max_heartbeat_age;
  Duration max_lease_age;
  // A longer gap between two ticks counts as this much, so that no healthy node is fenced when the
  // whole rack resumes after a stall.
  Duration max_counted_gap;
  // A tick that is later than this exceeds any takeover, so all nodes were stalled.
  Duration min_stall{};
  // The thread of a section gets real-time priority at this age, long before the section expires.
  Duration boost_age;
  // How long the extension of a lock outlasts its holder's revocation, at most.
  Duration lock_extension;
};

// For the rack's current node count, as far as `layout` knows it.
[[nodiscard]] LeaseTiming compute_lease_timing(const Layout& layout, bool has_network_latency);

}  // namespace rackpool
