// The thread that returns the segments of revoked incarnations, and damaged ones, to normal use,
// and recounts the tenants' usage. Only allocations may wait for it. It starts only once it has
// work.
#pragma once

#include "core/base/on_demand_worker.h"
#include "core/membership/signal_board.h"
#include "core/recovery/index_audit.h"
#include "core/recovery/rollback.h"

namespace rackpool {

class AuditJob {
 public:
  // All run on the job's thread.
  struct Callbacks {
    std::function<void()> on_rollback_needed;
    DueSegmentHandler on_segments_due;
    // This node has taken over a segment that still needs a grace period.
    std::function<void(const Segment&)> on_segment_retired;
    std::function<void(const BoundDestination&)> on_cleaning_interrupted;
    // As TenantRecount::run_step.
    std::function<Duration()> continue_recount;
  };

  AuditJob(Port& port, const Layout& layout, Runtime& runtime, SegmentTable& table,
           SectionTable& sections, const SignalBoard& signals, const DamageReporter& damage);

  // Must precede the first request.
  void connect(Callbacks callbacks) { callbacks_ = std::move(callbacks); }
  void stop() { worker_.stop(); }
  // After `stop`: the work that this job had taken on and has not finished.
  [[nodiscard]] PendingRecoveryWork get_pending_work() const;

  // Thread-safe. `segments` also repairs malformed permission words.
  void request_work(PendingRecoveryWork pending_work);
  // Thread-safe. The segment table has unscanned segments, or a recount may be due.
  void wake() { worker_.wake(); }
  // Whether the last `wake` met the process's thread limit, and must be repeated.
  [[nodiscard]] bool lacks_thread() const { return worker_.lacks_thread(); }

 private:
  Duration run_step();
  // Returns the segments that have no valid owner and that this node may take over.
  std::vector<Segment> list_orphans(const RecoveryState& state);
  void take_over_segments();
  Duration continue_audit();

  Port& port_;
  const Layout& layout_;
  Runtime& runtime_;
  SegmentTable& table_;
  SectionTable& sections_;
  const SignalBoard& signals_;
  const DamageReporter& damage_;
  Callbacks callbacks_;
  std::atomic<bool> needs_takeover_{false};
  std::atomic<bool> needs_audit_{false};

  // The job's thread only.
  // When to look again at segments that are quarantined, if there are any.
  std::optional<TimePoint> quarantine_time_;
  std::optional<IndexAudit> audit_;
  // Until when the audit waits for other nodes to seal, while it still does.
  std::optional<TimePoint> sealing_deadline_;
  bool is_scan_complete_ = false;
  // Whether `audit_` holds unscanned segments.
  bool holds_segments_ = false;
  TimePoint next_audit_time_{};
  OnDemandWorker worker_;
};

}  // namespace rackpool
