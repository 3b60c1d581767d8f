// One incarnation's part in epochs, leases and fencing. There is no master: whichever node ticked
// last keeps ticking, and any other takes over when the ticks stop.
//
// Invariants:
// 1. `safe_epoch` never exceeds the epoch of an open section of an unrevoked incarnation.
// 2. Clocks decide only when to tick and when to fence. Invariant 1 holds for any clock.
#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "base/worker.h"
#include "membership/lease_scan.h"
#include "membership/section_table.h"

namespace rackpool {

struct Attachment {
  std::unique_ptr<Link> link;
  // Read before the port was attached. The first lease counts from it.
  TimePoint time;
};

// Attaches `node_id` with a record that counts from the moment of attachment.
[[nodiscard]] Result<Attachment> attach_node(Fabric& fabric, const Layout& layout, Runtime& runtime,
                                             NodeId node_id, Incarnation predecessor);

class Membership {
 public:
  // All run on the agent or fencer thread, and must not block.
  struct Callbacks {
    // Executes `renewal`, which stores the lease, so that the callee's loads share its round trip.
    std::function<void(std::span<WordOperation> renewal)> on_renewal;
    // Some incarnation may have been revoked without being recovered, and this node is responsible.
    std::function<void()> on_recovery_needed;
    std::function<void(const ExpiredLease&)> on_peer_fenced;
    // Once, when this incarnation finds itself detached.
    std::function<void(const char* reason)> on_detached;
  };

  Membership(Port& port, const Layout& layout, Runtime& runtime, TimePoint attach_time);

  void start(Callbacks callbacks);
  void stop();

  // The following are thread-safe.
  [[nodiscard]] SectionTable& get_sections() { return sections_; }
  [[nodiscard]] const Pacer& get_pacer() const { return pacer_; }
  [[nodiscard]] PoolOffset get_record_offset() const { return record_offset_; }
  [[nodiscard]] bool is_ticker() const { return is_ticker_.load(); }
  // Whether some node lags by more than healthy nodes do, so that no grace period can end.
  [[nodiscard]] bool is_grace_period_stalled() const;
  // Whether a block that was seen unlinked before `epoch` was read may now be reused.
  [[nodiscard]] bool has_grace_period_ended(Epoch epoch) const;
  [[nodiscard]] PoolOffset get_epoch_offset() const { return layout_.epoch; }
  // Reads the epoch from the pool.
  [[nodiscard]] Epoch load_epoch() { return Epoch{port_.load_word(layout_.epoch)}; }

 private:
  [[nodiscard]] WordOperation make_lease_store() const;
  Duration run_agent();
  Duration run_fencer();
  Duration report_detachment(const char* reason);
  // Returns the new epoch if this node ticked.
  std::optional<Epoch> try_tick(Epoch epoch, TimePoint now);
  bool try_claim_backup_scan(std::uint64_t scan_count, TimePoint now);
  void scan_leases(Epoch epoch);

  Port& port_;
  const Layout& layout_;
  Runtime& runtime_;
  Callbacks callbacks_;
  PoolOffset record_offset_;
  Pacer pacer_;
  SectionTable sections_;
  // Written by the agent, read by any thread.
  std::atomic<Epoch> safe_epoch_{};
  std::atomic<bool> is_ticker_{false};

  // Agent thread only.
  EpochHistory history_;
  // Sections are boosted by their age in time, since ticks slow down under overload.
  EpochHistory boost_history_;
  LeaseScanner scanner_;
  Epoch quiescent_epoch_;
  TimePoint renewal_time_;
  std::optional<Epoch> ticked_epoch_;
  std::optional<TimePoint> backup_scan_time_;
  Epoch backup_safe_epoch_{};
  std::uint64_t backup_scan_count_ = 0;
  std::optional<std::uint64_t> recovered_revoked_count_;
  // The wait before a takeover, in percent of a tick.
  std::int64_t takeover_percent_;
  Duration iteration_duration_{};
  bool is_detached_ = false;

  // Written by the agent, taken by the fencer.
  Mutex expired_mutex_;
  std::vector<ExpiredLease> expired_;

  Worker fencer_;
  Worker agent_;
};

}  // namespace rackpool
