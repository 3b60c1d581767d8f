// One incarnation's part in epochs, leases and fencing. There is no master: whichever node ticked
// last keeps ticking, and any other takes over when the ticks stop.
//
// Invariants:
// 1. `safe_epoch` never exceeds the epoch of an open section of an unrevoked incarnation.
// 2. Clocks decide only when to tick and when to fence. Invariant 1 holds for any clock.
// 3. No single stray store breaks invariant 1. A node adopts the lowest replica of `epoch` and of
//    `safe_epoch`, and starts grace periods at the median replica of `epoch`.
// 4. The agent does not allocate while all nodes are healthy. malloc can wait for a lock that a
//    starved thread holds until the node is fenced.
#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "core/base/priority_boost.h"
#include "core/base/worker.h"
#include "core/membership/backup_scan.h"
#include "core/membership/control_damage.h"
#include "core/membership/lease_scan.h"
#include "core/membership/replicated_counter.h"
#include "core/membership/section_table.h"

namespace rackpool {

struct Attachment {
  // It outlives the attachment.
  const Fabric* fabric;
  std::unique_ptr<Link> link;
  // Read before the port was attached. The first lease counts from it.
  TimePoint time;
  // Of the attaching thread, since no agent renews that lease yet. It began after the fabric's
  // preparations, because handshakes at real-time priority would starve the machine's other nodes.
  std::unique_ptr<ScopedPriorityBoost> boost;
};

// Attaches `node_id` with a record that counts from the moment of attachment.
[[nodiscard]] Result<Attachment> attach_node(Fabric& fabric, const Layout& layout, Runtime& runtime,
                                             NodeId node_id, Incarnation predecessor);

// Fails with `corrupt`, and makes the pool refuse every other node too, if its epoch is below
// `seen_epoch`, which an earlier incarnation of this node adopted.
[[nodiscard]] Status check_pool_history(Link& link, const Layout& layout, Epoch seen_epoch);

[[nodiscard]] tl::unexpected<Error> make_fenced_error(const Port& port);

class Membership {
 public:
  // All run on the agent or fencer thread, and must not block.
  struct Callbacks {
    // Executes `renewal`, which stores the lease, so that the callee's loads share its round trip.
    std::function<void(std::span<WordOperation> renewal)> on_renewal;
    // Some incarnation may have been revoked without being recovered, and this node is responsible.
    std::function<void()> on_recovery_needed;
    // This node has revoked these, and is responsible for their recovery.
    std::function<void(std::span<const ExpiredLease>)> on_peers_fenced;
    // Once, when this incarnation finds itself detached.
    std::function<void(const char* reason)> on_detached;
    // Also runs on the threads that call `load_epoch` or `report_damage`.
    std::function<void(PoolOffset offset, std::string_view subject)> on_damage;
  };

  Membership(Port& port, const Layout& layout, Runtime& runtime, TimePoint attach_time);

  void start(Callbacks callbacks);
  void stop();

  // The following are thread-safe.
  [[nodiscard]] SectionTable& get_sections() { return sections_; }
  [[nodiscard]] PoolOffset get_record_offset() const { return record_offset_; }
  [[nodiscard]] bool is_ticker() const { return is_ticker_.load(); }
  // Whether a read section of this node has been open for `boost_age`.
  [[nodiscard]] bool has_old_section() const { return has_old_section_.load(); }
  // Whether some node lags by more than healthy nodes do, so that no grace period can end.
  [[nodiscard]] bool is_grace_period_stalled() const;
  // Whether a block that was seen unlinked before `epoch` was read may now be reused.
  [[nodiscard]] bool has_grace_period_ended(Epoch epoch) const;
  // Returns an epoch that no node had exceeded before the call, or all-ones if the port is
  // detached.
  [[nodiscard]] Epoch load_epoch();
  [[nodiscard]] LeaseTiming get_timing() const {
    return compute_lease_timing(layout_, port_.has_network_latency());
  }
  // Whether `lock_extension` has passed since the end of `epoch`. A node that has just joined can
  // only count epochs. The agent iterations that start them are at least `tick_interval` apart.
  [[nodiscard]] bool has_lock_extension_ended(Epoch epoch) const {
    const std::uint64_t tick_count = get_timing().lock_extension / layout_.parameters.tick_interval;
    return epoch < extension_deadline_epoch_.load() ||
           count_lag(epoch, sections_.get_node_epoch()) > tick_count + 2;
  }
  // Describes the latest read section that was open for `boost_age`, or returns an empty string
  // unless this incarnation has found itself detached within a lease of that.
  [[nodiscard]] std::string describe_old_section() const;
  // Logs and counts a damaged control word, and records it for `check`.
  void report_damage(ControlWord word, PoolOffset offset);

 private:
  // What the agent loads in each iteration.
  struct Observation {
    bool is_attached = false;
    ReplicaValues safe_epochs;
    Epoch epoch{};
    std::uint64_t backup_scan_count = 0;
  };

  // The oldest section, at the latest time when that was older than `boost_age`.
  struct OldSection {
    SectionTable::OpenSection section;
    TimePoint start_time;
    TimePoint observation_time;
  };

  [[nodiscard]] std::array<WordOperation, 3> make_lease_stores() const;
  // Detaches the port and returns nullopt unless the epoch is valid and at least `seen_epoch`,
  // which this node adopted before `loaded` was read.
  [[nodiscard]] std::optional<ReplicaValues> load_epoch_replicas(
      Epoch seen_epoch, std::optional<ReplicaValues> loaded = {});
  [[nodiscard]] Epoch load_first_epoch();
  Duration run_agent();
  // Adopts the timing of a rack whose node count has grown.
  void update_timing();
  void record_old_section(TimePoint now);
  [[nodiscard]] Observation observe_pool();
  // Returns null if this incarnation may continue.
  [[nodiscard]] const char* find_detachment_reason(const Observation& observation,
                                                   TimePoint now) const;
  Duration report_detachment(const char* reason);
  // Ticks if that is this node's turn, and returns the resulting epoch.
  [[nodiscard]] Epoch advance_epoch(Epoch epoch, TimePoint now);
  void renew_lease(Epoch epoch, TimePoint now);
  void scan_leases(Epoch epoch, const ReplicaValues& safe_epochs);
  void update_safe_epoch(const ReplicaValues& replicas, const LeaseScan& scan);
  [[nodiscard]] Duration compute_agent_delay(TimePoint start, TimePoint previous_renewal_time,
                                             bool is_held_back) const;
  Duration run_fencer();

  Port& port_;
  const Layout& layout_;
  Runtime& runtime_;
  Callbacks callbacks_;
  PoolOffset record_offset_;
  // Agent thread only.
  LeaseTiming timing_;
  const ReplicatedCounter epoch_counter_;
  const ReplicatedCounter safe_epoch_counter_;
  SectionTable sections_;
  // Written by the agent, read by any thread.
  std::atomic<Epoch> safe_epoch_{};
  std::atomic<Epoch> extension_deadline_epoch_{};
  std::atomic<bool> is_ticker_{false};
  std::atomic<bool> has_old_section_{false};

  // Agent thread only. Ages are measured in time, since ticks slow down under overload.
  EpochHistory history_;
  EpochHistory lease_history_;
  EpochHistory boost_history_;
  EpochHistory extension_history_;
  LeaseScanner scanner_;
  BackupScanTimer backup_scan_timer_;
  Epoch quiescent_epoch_;
  TimePoint renewal_time_;
  // Port::get_failover_wait at `renewal_time_`.
  Duration renewal_failover_wait_{};
  std::optional<Epoch> ticked_epoch_;
  // Whether this node ticks despite an overdue section, because no other node took over.
  bool has_yielded_ = false;
  std::optional<std::uint64_t> recovered_revoked_count_;
  // In [0, 1). It spreads the nodes' takeovers.
  double takeover_jitter_;
  Duration iteration_duration_{};
  // Any thread may read these, once `is_detached_` is set.
  std::atomic<bool> is_detached_{false};
  std::optional<OldSection> old_section_;

  // Written by the agent, taken by the fencer.
  Mutex expired_mutex_;
  std::vector<ExpiredLease> expired_;

  Worker fencer_;
  Worker agent_;
};

}  // namespace rackpool
