// The thread that rolls revoked incarnations back, and audits the index in the time between.
#pragma once

#include "base/worker.h"
#include "recovery/index_audit.h"
#include "recovery/rollback.h"

namespace rackpool {

struct Member;

class RecoveryJob {
 public:
  explicit RecoveryJob(Member& member);

  void start();
  void stop() { worker_.stop(); }
  // After `stop`: the work that this job had taken on and has not finished.
  [[nodiscard]] Leftovers get_leftovers() const;

  // Thread-safe. Some incarnation may have been revoked without being recovered.
  void request_recovery();
  // Thread-safe. Some permission word is malformed.
  void request_repair();
  // Thread-safe. The segment table has unscanned segments.
  void wake() { worker_.wake(); }

 private:
  Duration run_step();
  void recover_incarnations();
  void take_over_segment(Segment segment);
  Duration continue_audit();

  Member& member_;
  std::atomic<bool> is_requested_{false};
  std::atomic<bool> is_repair_requested_{false};
  // When to look again at segments that are quarantined, if there are any.
  std::optional<TimePoint> quarantine_time_;
  bool needs_audit_ = false;
  std::optional<IndexAudit> audit_;
  // Until when the audit waits for other nodes to seal, while it still does.
  std::optional<TimePoint> sealing_deadline_;
  TimePoint next_audit_time_{};
  Worker worker_;
};

}  // namespace rackpool
