// A spin lock with a sequence number that lets readers validate an unlocked read.
//
// Its holder inherits the priority of a real-time waiter until it unlocks. Unlike
// PriorityInheritingMutex it unlocks with plain stores, because a second atomic instruction slows
// batched lookups by 7% (journal/bugs/torture-findings.md). Invariants:
//
// 1. `holder_` alone provides mutual exclusion. `inheritance_futex_` affects only priorities.
// 2. The kernel keeps an inherited priority apart from the thread's own, and removes it when the
//    wait ends. It is therefore independent of `end_priority_boost`, and cannot be left behind.
#pragma once

#include <atomic>
#include <cstdint>

#include "core/base/priority_inheriting_mutex.h"
#include "core/fabric/device.h"

namespace rackpool {

class SequenceLock {
 public:
  void lock() { lock(get_current_thread_id()); }
  // `thread_id` is the caller's. A batch reads it once, since thread-local storage costs a call.
  void lock(pid_t thread_id) {
    if (!try_acquire(thread_id)) [[unlikely]] {
      acquire_contended(thread_id);
    }
    sequence_.store(sequence_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
    order_stores();  // The odd sequence, then the holder's stores.
  }
  void unlock() {
    sequence_.store(sequence_.load(std::memory_order_relaxed) + 1, std::memory_order_release);
    holder_.store(0, std::memory_order_release);
    // The store, then the loads, in program order only. See `wait_with_inheritance`.
    std::atomic_signal_fence(std::memory_order_seq_cst);
    if ((inheritance_futex_.load(std::memory_order_relaxed) |
         may_have_sleepers_.load(std::memory_order_relaxed)) != 0) [[unlikely]] {
      wake_waiters();
    }
  }
  // Odd means locked.
  [[nodiscard]] std::uint32_t get_sequence() const {
    return sequence_.load(std::memory_order_acquire);
  }

 private:
  [[nodiscard]] bool try_acquire(pid_t thread_id) {
    pid_t expected = 0;
    return holder_.compare_exchange_strong(expected, thread_id, std::memory_order_acquire);
  }
  [[gnu::cold]] void acquire_contended(pid_t thread_id);
  // Raises the current holder's priority to the caller's until it unlocks. May return early.
  void wait_with_inheritance();
  // The wait of a thread of normal priority. May return early.
  void sleep_until_unlocked();
  [[gnu::cold]] void wake_waiters();

  // The holder's thread id, or 0.
  std::atomic<pid_t> holder_{0};
  // Written by the holder.
  std::atomic<std::uint32_t> sequence_{0};
  // A priority-inheriting futex that a waiter locks on the holder's behalf, and the holder unlocks.
  std::atomic<pid_t> inheritance_futex_{0};
  // Set by each waiter of normal priority, and cleared by the `unlock` that wakes them.
  std::atomic<int> may_have_sleepers_{0};
  // Admits one real-time waiter at a time to `inheritance_futex_`.
  PriorityInheritingMutex waiter_mutex_;
};

}  // namespace rackpool
