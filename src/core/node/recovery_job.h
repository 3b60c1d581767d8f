// The thread that rolls revoked incarnations back. That has a deadline, so it takes few round trips
// for any number of them, and leaves all other work to the AuditJob.
#pragma once

#include "core/base/worker.h"

namespace rackpool {

struct Member;

class RecoveryJob {
 public:
  explicit RecoveryJob(Member& member);

  void start();
  void stop() { worker_.stop(); }

  // Thread-safe. Some incarnation may have been revoked without being rolled back.
  void request_recovery();

 private:
  void roll_back_incarnations();

  Member& member_;
  std::atomic<bool> is_requested_{false};
  Worker worker_;
};

}  // namespace rackpool
