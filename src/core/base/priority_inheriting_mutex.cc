#include "core/base/priority_inheriting_mutex.h"

#include <linux/futex.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <tuple>

#include "core/base/errors.h"

namespace rackpool {
namespace {

// A few microseconds, which is less than a sleep and a wake-up cost.
constexpr int kSpinCount = 100;
// A sleeper can be given real-time priority meanwhile, and notices that after this timeout.
constexpr timespec kSleepTimeout{.tv_sec = 0, .tv_nsec = 20'000'000};

constinit std::atomic<int> blocked_real_time_thread_count{0};

}  // namespace

bool has_blocked_real_time_thread() { return blocked_real_time_thread_count.load() != 0; }

bool has_real_time_priority() {
  sched_param parameters{};
  return sched_getparam(0, &parameters) == 0 && parameters.sched_priority > 0;
}

void PriorityInheritingMutex::lock_contended() {
  if (try_lock_spinning()) return;
  while (!try_lock_sleeping(nullptr)) {
  }
}

bool PriorityInheritingMutex::try_lock_for(std::chrono::nanoseconds timeout) {
  using namespace std::chrono;
  if (try_lock_spinning()) return true;
  const auto end_time = steady_clock::now() + timeout;
  const nanoseconds system_time = system_clock::now().time_since_epoch() + timeout;
  const timespec deadline{.tv_sec = system_time / 1s, .tv_nsec = (system_time % 1s).count()};
  while (!try_lock_sleeping(&deadline)) {
    if (steady_clock::now() < end_time) continue;
    // This thread may have consumed the wake-up that another sleeper needs.
    may_have_sleepers_.store(1);
    return try_lock();
  }
  return true;
}

bool PriorityInheritingMutex::try_lock_spinning() {
  for (int attempt = 0; attempt < kSpinCount; ++attempt) {
    if (owner_.load(std::memory_order_relaxed) == 0 && try_lock()) return true;
#ifdef __x86_64__
    __builtin_ia32_pause();
#endif
  }
  return false;
}

bool PriorityInheritingMutex::try_lock_sleeping(const timespec* deadline) {
  // A woken thread sets it again, so that its `unlock` wakes the next sleeper.
  may_have_sleepers_.store(1);
  if (try_lock()) return true;
  const auto try_lock_with_inheritance = [&] {
    if (syscall(SYS_futex, &owner_, FUTEX_LOCK_PI_PRIVATE, 0, deadline) != 0) return false;
    // Acquires the previous holder's stores.
    std::ignore = owner_.load();
    return true;
  };
  if (has_real_time_priority()) {
    ++blocked_real_time_thread_count;
    const bool is_locked = try_lock_with_inheritance();
    --blocked_real_time_thread_count;
    if (is_locked || errno == ETIMEDOUT) return is_locked;
  }
  return syscall(SYS_futex, &may_have_sleepers_, FUTEX_WAIT_PRIVATE, 1, &kSleepTimeout) != 0 &&
         errno == ETIMEDOUT && has_blocked_real_time_thread() && try_lock_with_inheritance();
}

void PriorityInheritingMutex::transfer_to_real_time_waiter() {
  // Releases this thread's stores, which the failed compare-and-swap did not.
  owner_.fetch_or(0);
  const bool is_released = syscall(SYS_futex, &owner_, FUTEX_UNLOCK_PI_PRIVATE) == 0;
  RACKPOOL_ASSERT(is_released);
}

void PriorityInheritingMutex::wake_sleeper() {
  if (may_have_sleepers_.exchange(0) != 0) {
    syscall(SYS_futex, &may_have_sleepers_, FUTEX_WAKE_PRIVATE, 1);
  }
}

}  // namespace rackpool
