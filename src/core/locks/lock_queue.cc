#include "core/locks/lock_queue.h"

#include <utility>

namespace rackpool {

LockQueue::Waiter::Waiter(LockQueue& queue, std::uint64_t name_hash)
    : queue_(queue), name_hash_(name_hash), event_(queue.runtime_) {
  const std::lock_guard lock(queue_.mutex_);
  std::list<Waiter*>& waiters = queue_.waiters_[name_hash_];
  is_first_.store(waiters.empty());
  position_ = waiters.insert(waiters.end(), this);
}

void LockQueue::Waiter::mark_starving() {
  if (!std::exchange(is_starving_, true)) ++queue_.get_starving_count(name_hash_);
}

LockQueue::Waiter::~Waiter() {
  if (is_starving_) --queue_.get_starving_count(name_hash_);
  const std::lock_guard lock(queue_.mutex_);
  const auto entry = queue_.waiters_.find(name_hash_);
  std::list<Waiter*>& waiters = entry->second;
  waiters.erase(position_);
  if (waiters.empty()) {
    queue_.waiters_.erase(entry);
  } else if (is_first()) {
    waiters.front()->is_first_.store(true);
    waiters.front()->event_.notify_all();
  }
}

bool LockQueue::is_reservation_check_due(std::uint64_t name_hash, Duration period) {
  UseTimes& times = get_use_times(name_hash);
  const TimePoint now = runtime_.get_time();
  if (times.release_time.load(std::memory_order_relaxed) > now - period)
    return times.reservation_check_time.load(std::memory_order_relaxed) <= now - period;
  times.reservation_check_time.store(now, std::memory_order_relaxed);
  return false;
}

void LockQueue::record_reservation_check(std::uint64_t name_hash) {
  get_use_times(name_hash).reservation_check_time.store(runtime_.get_time(),
                                                        std::memory_order_relaxed);
}

void LockQueue::notify_release(std::uint64_t name_hash) {
  get_use_times(name_hash).release_time.store(runtime_.get_time(), std::memory_order_relaxed);
  const std::lock_guard lock(mutex_);
  const auto entry = waiters_.find(name_hash);
  if (entry != waiters_.end()) entry->second.front()->event_.notify_all();
}

std::size_t LockQueue::count_polled_locks() {
  const std::lock_guard lock(mutex_);
  return waiters_.size();
}

}  // namespace rackpool
