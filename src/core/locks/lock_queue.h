#pragma once

#include <array>
#include <list>
#include <map>

#include "core/base/runtime.h"

namespace rackpool {

// Queues a node's threads that wait for the same lock, so that only the first polls the pool.
// A new arrival may try the lock ahead of the queue, which saves a hot lock one thread switch per
// acquisition, unless the first waiter is starving. Thread-safe.
class LockQueue {
 public:
  // A thread's position in the queue of one lock, from construction to destruction.
  class Waiter {
   public:
    Waiter(LockQueue& queue, std::uint64_t name_hash);
    Waiter(const Waiter&) = delete;
    ~Waiter();

    [[nodiscard]] bool is_first() const { return is_first_.load(); }
    // Notified when the waiter becomes the first, and when this node releases the lock.
    [[nodiscard]] EventCount& get_event() { return event_; }
    // Makes new arrivals queue until this waiter is destroyed.
    void mark_starving();
    [[nodiscard]] bool is_starving() const { return is_starving_; }

   private:
    friend class LockQueue;
    LockQueue& queue_;
    std::uint64_t name_hash_;
    std::list<Waiter*>::iterator position_;
    std::atomic<bool> is_first_{false};
    bool is_starving_ = false;
    EventCount event_;
  };

  explicit LockQueue(Runtime& runtime) : runtime_(runtime) {}

  void notify_release(std::uint64_t name_hash);
  // Whether this node has released the lock within `period`, and has been retaking it for `period`
  // without a look at its LockReservation. Other locks can influence the result.
  [[nodiscard]] bool is_reservation_check_due(std::uint64_t name_hash, Duration period);
  void record_reservation_check(std::uint64_t name_hash);
  // The number of locks that have a waiter, each of which is polled.
  [[nodiscard]] std::size_t count_polled_locks();
  // May also return true because of another lock.
  [[nodiscard]] bool has_starving_waiter(std::uint64_t name_hash) {
    return get_starving_count(name_hash).load(std::memory_order_relaxed) != 0;
  }

 private:
  struct UseTimes {
    std::atomic<TimePoint> release_time{TimePoint::min()};
    std::atomic<TimePoint> reservation_check_time{TimePoint::min()};
  };

  UseTimes& get_use_times(std::uint64_t name_hash) {
    return use_times_[name_hash % use_times_.size()];
  }
  std::atomic<std::uint32_t>& get_starving_count(std::uint64_t name_hash) {
    return starving_counts_[name_hash % starving_counts_.size()];
  }

  std::array<std::atomic<std::uint32_t>, 256> starving_counts_{};
  std::array<UseTimes, 256> use_times_;
  Runtime& runtime_;
  Mutex mutex_;
  // No list is empty.
  std::map<std::uint64_t, std::list<Waiter*>> waiters_;
};

}  // namespace rackpool
