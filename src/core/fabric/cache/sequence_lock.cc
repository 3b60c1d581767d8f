#include "core/fabric/cache/sequence_lock.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>
#include <ctime>
#include <mutex>

#include "core/base/runtime.h"

namespace rackpool {
namespace {

// A holder copies at most 4 KiB, so a longer wait means that it was preempted.
constexpr int kSpinCount = 200;
constexpr std::chrono::microseconds kStoreBufferDelay(20);
// Ends the sleep of a thread that was given real-time priority meanwhile, or that `unlock` missed.
constexpr timespec kSleepTimeout{.tv_sec = 0, .tv_nsec = 5'000'000};

}  // namespace

void SequenceLock::acquire_contended(pid_t thread_id) {
  for (int attempt = 0; holder_.load(std::memory_order_relaxed) != 0 || !try_acquire(thread_id);
       ++attempt) {
    if (attempt >= kSpinCount) {
      // Checked each time, because a read section can be boosted during its wait.
      const bool may_be_real_time =
          has_real_time_priority() || (attempt > kSpinCount && has_blocked_real_time_thread());
      may_be_real_time ? wait_with_inheritance() : sleep_until_unlocked();
    }
#ifdef __x86_64__
    __builtin_ia32_pause();
#endif
  }
}

void SequenceLock::sleep_until_unlocked() {
  const std::uint32_t sequence = sequence_.load();
  may_have_sleepers_.store(1);
  if (holder_.load() != 0)
    syscall(SYS_futex, &sequence_, FUTEX_WAIT_PRIVATE, sequence, &kSleepTimeout);
}

void SequenceLock::wait_with_inheritance() {
  const std::scoped_lock lock(waiter_mutex_);
  const pid_t holder = holder_.load();
  if (holder == 0) return;
  inheritance_futex_.store(holder);
  // `unlock` has no fence, so it can miss that store while its own is still in the store buffer.
  // The sleep outlasts any store buffer. Should it not, the futex's timeout ends the wait.
  get_system_runtime().sleep_for(kStoreBufferDelay);
  if (holder_.load() == holder) {
    timespec deadline{};
    clock_gettime(CLOCK_REALTIME, &deadline);
    ++deadline.tv_sec;
    if (syscall(SYS_futex, &inheritance_futex_, FUTEX_LOCK_PI_PRIVATE, 0, &deadline) == 0) {
      syscall(SYS_futex, &inheritance_futex_, FUTEX_UNLOCK_PI_PRIVATE);
    }
  }
  inheritance_futex_.store(0);
}

// The sleepers come first, because the loss of an inherited priority can preempt this thread.
void SequenceLock::wake_waiters() {
  if (may_have_sleepers_.exchange(0) != 0)
    syscall(SYS_futex, &sequence_, FUTEX_WAKE_PRIVATE, INT_MAX);
  if ((inheritance_futex_.load() & FUTEX_TID_MASK) != get_current_thread_id()) return;
  // Fails harmlessly if the waiter has reset the futex since.
  syscall(SYS_futex, &inheritance_futex_, FUTEX_UNLOCK_PI_PRIVATE);
}

}  // namespace rackpool
