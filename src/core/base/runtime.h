// The only source of time, threads, blocking and randomness for the core library, so that the
// simulator can replace them all. Core code uses no thread_local and no std::thread.
#pragma once

#include <pthread.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>

#include "core/base/priority_inheriting_mutex.h"
#include "core/base/simulation.h"
#include "rackpool/types.h"

namespace rackpool {

using TimePoint = std::chrono::steady_clock::time_point;

// Returns `start + duration`, saturating at TimePoint::max().
[[nodiscard]] inline TimePoint add_saturating(TimePoint start, Duration duration) {
  return duration >= TimePoint::max() - start ? TimePoint::max() : start + duration;
}

// A running thread. The destructor waits for it to return.
class Thread {
 public:
  virtual ~Thread() = default;
};

enum class ThreadPriority {
  normal,
  // The others have deadlines. Each runs ahead of the ones above where the process is permitted to
  // ask for that.
  recovery,
  lease,
  // The thread of an executor, for which every lease thread waits.
  mailbox_server,
  // Must also run while the executor's thread polls on the same core.
  kill_timer,
};

// Thread-safe.
class Runtime {
 public:
  virtual ~Runtime() = default;

  // A monotonic clock, never negative. Clocks of different nodes are unrelated.
  [[nodiscard]] virtual TimePoint get_time() = 0;
  // The same, but it includes suspensions, and processes with the same non-zero boot id share it.
  [[nodiscard]] virtual Duration get_uptime() { return get_time().time_since_epoch(); }
  [[nodiscard]] virtual std::uint64_t get_boot_id() { return 0; }
  // It also differs between host names, since the clones of a virtual machine share a boot id.
  [[nodiscard]] virtual std::uint64_t get_host_boot_id() { return get_boot_id(); }
  // The time since the Unix epoch. It may be wrong, and may jump.
  [[nodiscard]] virtual Duration get_wall_time() { return {}; }
  // The processor time of all threads of the process.
  [[nodiscard]] virtual Duration get_processor_time() { return {}; }
  // Spins for `duration`, and returns the share of one core that the process received, at most 1.
  [[nodiscard]] virtual double measure_processor_share(Duration /*duration*/) { return 1; }
  [[nodiscard]] virtual std::uint64_t get_random() = 0;
  [[nodiscard]] virtual std::unique_ptr<Thread> start_thread(const char* name,
                                                             ThreadPriority priority,
                                                             std::function<void()> body) = 0;
  // Blocks while `word` equals `expected`, for at most `timeout`. May return early.
  virtual void wait(const std::atomic<std::uint32_t>& word, std::uint32_t expected,
                    Duration timeout) = 0;
  virtual void wake_all(const std::atomic<std::uint32_t>& word) = 0;
  virtual void sleep_for(Duration duration) = 0;

  // Returns a duration that is uniform in [0, limit).
  [[nodiscard]] Duration get_random_duration(Duration limit) {
    return Duration(get_random() % std::max<std::uint64_t>(limit.count(), 1));
  }
};

// Whether the system runtime started the calling thread with ThreadPriority::lease.
[[nodiscard]] bool is_lease_thread();

// The operating system's clock and threads.
[[nodiscard]] Runtime& get_system_runtime();

// An event count. A waiter takes a ticket, checks its condition and then waits on the ticket, so
// that no notification after the check is lost. Thread-safe.
class EventCount {
 public:
  explicit EventCount(Runtime& runtime) : runtime_(runtime) {}

  [[nodiscard]] std::uint32_t get_ticket() const { return count_.load(); }

  // May return early.
  void wait(std::uint32_t ticket, Duration timeout) {
    waiter_count_.fetch_add(1);
    runtime_.wait(count_, ticket, timeout);
    waiter_count_.fetch_sub(1);
  }

  void notify_all() {
    count_.fetch_add(1);
    if (waiter_count_.load() != 0) runtime_.wake_all(count_);
  }

 private:
  Runtime& runtime_;
  std::atomic<std::uint32_t> count_{0};
  std::atomic<std::uint32_t> waiter_count_{0};
};

#ifdef RACKPOOL_SIMULATION
// Simulated threads share one system thread, so a std::mutex would deadlock them.
class Mutex {
 public:
  void lock() {
    RACKPOOL_SCHEDULE_POINT(mutex_lock);
    while (!try_lock()) simulation::wait_for_unlock(is_locked_);
  }
  [[nodiscard]] bool try_lock() { return !is_locked_ && (is_locked_ = true); }
  // Every simulated preemption ends, so this needs no timeout.
  [[nodiscard]] bool try_lock_for(Duration /*timeout*/) {
    lock();
    return true;
  }
  void unlock() { is_locked_ = false; }

 private:
  bool is_locked_ = false;
};

using simulation::get_thread_id;
#else
// Read sections and the threads with deadlines share these locks with normal threads.
using Mutex = PriorityInheritingMutex;

[[nodiscard]] inline std::uint64_t get_thread_id() { return pthread_self(); }
#endif

}  // namespace rackpool
