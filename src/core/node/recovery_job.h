// The thread that rolls revoked incarnations back. That has a deadline, so it takes few round trips
// for any number of them, and leaves all other work to the AuditJob.
#pragma once

#include "core/base/worker.h"
#include "core/quota/tenant_table.h"
#include "core/recovery/rollback.h"

namespace rackpool {

class RecoveryJob {
 public:
  // Both run on the job's thread.
  struct Callbacks {
    // Receives the work that has no deadline.
    std::function<void(PendingRecoveryWork)> on_work_pending;
    std::function<void(std::size_t segment_count)> on_rolled_back;
  };

  RecoveryJob(Port& port, const Layout& layout, Runtime& runtime, SegmentTable& table,
              TenantTable& tenants, SectionTable& sections);

  void start(Callbacks callbacks);
  void stop() { worker_.stop(); }

  // Thread-safe. Some incarnation may have been revoked without being rolled back.
  void request_recovery();

 private:
  void roll_back_incarnations();

  Port& port_;
  const Layout& layout_;
  Runtime& runtime_;
  SegmentTable& table_;
  TenantTable& tenants_;
  SectionStack sections_;
  Callbacks callbacks_;
  std::atomic<bool> is_requested_{false};
  Worker worker_;
};

}  // namespace rackpool
