#pragma once

#include <list>
#include <map>

#include "base/runtime.h"

namespace rackpool {

// Queues a node's threads that wait for the same lock, so that only the first polls the pool.
// Thread-safe.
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

   private:
    friend class LockQueue;
    LockQueue& queue_;
    std::uint64_t name_hash_;
    std::list<Waiter*>::iterator position_;
    std::atomic<bool> is_first_{false};
    EventCount event_;
  };

  explicit LockQueue(Runtime& runtime) : runtime_(runtime) {}

  void notify_release(std::uint64_t name_hash);

 private:
  Runtime& runtime_;
  Mutex mutex_;
  // No list is empty.
  std::map<std::uint64_t, std::list<Waiter*>> waiters_;
};

}  // namespace rackpool
