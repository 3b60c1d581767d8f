// An incarnation's background work: one thread reclaims, seals, evacuates and evicts, and another
// recovers fenced incarnations, so that a long index scan delays no reuse.
#pragma once

#include "base/worker.h"
#include "recovery/adoption.h"
#include "recovery/evacuator.h"
#include "recovery/hint_inbox.h"

namespace rackpool {

struct Member;

// How often an active node seals idle segments and updates its record's statistics.
[[nodiscard]] Duration get_maintenance_interval(const Layout& layout);

class Maintenance {
 public:
  explicit Maintenance(Member& member);

  void start();
  void stop();

  // The following are thread-safe and do not block.
  // Wakes whichever thread has work. The agent calls it on each tick.
  void poll(std::span<WordOperation> renewal);
  void request_recovery();
  // Makes the reclaimer read the eviction marks of this node's page segments.
  void request_mark_check();
  // Whether some allocation in the rack has waited for a segment within the last lease.
  [[nodiscard]] bool has_recent_pressure() const;
  // In how many epochs the reclaimer has looked for memory under pressure and found no more to do
  // at once.
  [[nodiscard]] std::uint64_t get_pressure_pass_count() const {
    return pressure_pass_count_.load();
  }

 private:
  Duration run_reclaimer();
  void exchange_hints();
  // Makes up for lost hints.
  void request_sweep();
  void install_adopted_segments();
  // Returns whether more can be done at once.
  bool reclaim_under_pressure();
  void run_periodic_maintenance();
  Duration run_recovery();
  void recover_segments();

  Member& member_;
  Duration maintenance_interval_;
  std::uint64_t lease_tick_count_;

  // Reclaimer's thread only.
  HintSender sender_;
  HintInbox inbox_;
  Reclaimer reclaimer_;
  Evacuator evacuator_;
  std::vector<PoolOffset> hints_;
  std::uint64_t seen_recovered_ = 0;
  TimePoint maintenance_time_{};
  TimePoint sweep_time_;
  // Whether blocks were allocated or freed since the last periodic maintenance.
  bool has_heap_changed_ = false;
  // The same since the last report of the tenants' shares.
  bool are_shares_outdated_ = false;
  TimePoint share_report_time_{};
  bool has_exposed_segments_ = false;

  // Agent thread only.
  std::vector<WordOperation> poll_operations_;
  std::uint64_t seen_abandonment_ = 0;
  Epoch pressure_free_epoch_{};

  // Written by the reclaimer's thread, read by the agent and by waiting allocations.
  std::atomic<Epoch> pressure_pass_epoch_{};
  std::atomic<std::uint64_t> pressure_pass_count_{0};
  // NodeStatistics, which the agent stores with its next renewal if the flag is set.
  std::array<std::atomic<std::uint64_t>, kWordsPerLine> statistics_{};
  std::atomic<bool> has_new_statistics_{false};

  // Requests, which any thread sets and the responsible one takes.
  std::atomic<bool> is_mark_check_requested_{false};
  std::atomic<bool> is_recovery_requested_{false};
  std::atomic<bool> is_adoption_requested_{false};
  // Recovery thread only: no scan for abandoned segments alone starts earlier.
  TimePoint next_adoption_time_{};
  // Written by the recovery thread, taken by the reclaimer's.
  Mutex adopted_mutex_;
  std::vector<AdoptedSegment> adopted_;

  Worker reclaimer_worker_;
  Worker recovery_worker_;
};

}  // namespace rackpool
