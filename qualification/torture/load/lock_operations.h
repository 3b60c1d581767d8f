// Random calls on locks.
#pragma once

#include <functional>

#include "qualification/torture/load/recording_session.h"

namespace rackpool::torture {

class LockOperations {
 public:
  explicit LockOperations(RecordingSession& session) : session_(session) {}

  // Acquires one of a few contended locks, calls `critical_section`, and releases the lock.
  void run_contended_lock(const std::function<void()>& critical_section);
  // Acquires the sentinel lock of the current incarnation, and keeps it.
  void acquire_sentinel();
  // Checks and releases the sentinel lock, if it is held or was lost.
  void release_sentinel();
  // Acquires and releases the sentinel lock of a revoked incarnation.
  void probe_sentinel(Incarnation incarnation);

 private:
  struct HeldLock {
    Lock lock;
    Record acquisition;
  };
  [[nodiscard]] std::optional<HeldLock> acquire_lock(LockKind kind, std::uint64_t subject,
                                                     Duration timeout);
  void release_lock(HeldLock& held);

  RecordingSession& session_;
  std::optional<HeldLock> sentinel_;
};

}  // namespace rackpool::torture
