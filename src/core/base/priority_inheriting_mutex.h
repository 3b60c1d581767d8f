// A mutex whose holder runs at the priority of its real-time waiters until it unlocks. The kernel
// keeps that priority apart from the thread's own, so it is independent of `end_priority_boost`.
//
// Only real-time waiters queue on the priority-inheriting futex. The kernel transfers its ownership
// to a waiter that is not running yet, so normal threads would form a convoy there, as they do with
// PTHREAD_PRIO_INHERIT (journal/bugs/torture-findings.md). They sleep on a second futex and retry.
// One whose sleep times out while a real-time thread is blocked queues too, because it may have an
// inherited priority to pass on.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>

#include "core/base/priority_boost.h"

namespace rackpool {

// Whether the calling thread has a real-time priority of its own, as opposed to an inherited one.
[[nodiscard]] bool has_real_time_priority();
// Whether a real-time thread of this process waits for any PriorityInheritingMutex.
[[nodiscard]] bool has_blocked_real_time_thread();

// Unlike std::mutex, it must outlive every call of `unlock`.
class PriorityInheritingMutex {
 public:
  void lock() {
    if (!try_lock()) [[unlikely]] {
      lock_contended();
    }
  }
  // May fail up to 20 ms after `timeout`.
  [[nodiscard]] bool try_lock_for(std::chrono::nanoseconds timeout);
  [[nodiscard]] bool try_lock() {
    pid_t expected = 0;
    return owner_.compare_exchange_strong(expected, get_current_thread_id());
  }
  void unlock() {
    pid_t expected = get_current_thread_id();
    if (!owner_.compare_exchange_strong(expected, 0)) [[unlikely]] {
      transfer_to_real_time_waiter();
    }
    // Ordered after the release. Either this load sees a waiter's store, or its `try_lock` sees 0.
    if (may_have_sleepers_.load() != 0) [[unlikely]] {
      wake_sleeper();
    }
  }

 private:
  void lock_contended();
  // Spins briefly, and returns whether it has acquired the mutex.
  bool try_lock_spinning();
  // Sleeps once, as a real-time thread until `deadline` of CLOCK_REALTIME unless that is null.
  bool try_lock_sleeping(const timespec* deadline);
  void transfer_to_real_time_waiter();
  void wake_sleeper();

  // The holder's thread id or 0. The kernel adds FUTEX_WAITERS while a real-time thread waits.
  std::atomic<pid_t> owner_{0};
  // Set by each waiter, and cleared by the `unlock` that wakes one of them.
  std::atomic<std::uint32_t> may_have_sleepers_{0};
};

}  // namespace rackpool
