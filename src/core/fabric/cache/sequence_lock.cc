#include "core/fabric/cache/sequence_lock.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>
#include <mutex>

#include "core/base/runtime.h"

namespace rackpool {
namespace {

// A holder copies at most 4 KiB, so a longer wait means that it was preempted.
constexpr int kSpinCount = 200;
constexpr std::chrono::microseconds kPollInterval(20);

}  // namespace

void SequenceLock::acquire_contended(pid_t thread_id) {
  for (int attempt = 0; holder_.load(std::memory_order_relaxed) != 0 || !try_acquire(thread_id);
       ++attempt) {
    if (attempt >= kSpinCount) {
      // Checked each time, because a read section can be boosted during its wait.
      has_real_time_priority() ? wait_with_inheritance()
                               : get_system_runtime().sleep_for(kPollInterval);
    }
#ifdef __x86_64__
    __builtin_ia32_pause();
#endif
  }
}

void SequenceLock::wait_with_inheritance() {
  const std::scoped_lock lock(waiter_mutex_);
  const pid_t holder = holder_.load();
  if (holder == 0) return;
  inheritance_futex_.store(holder);
  // `unlock` has no fence, so it can miss that store while its own is still in the store buffer.
  // The sleep outlasts any store buffer. Should it not, the futex's timeout ends the wait.
  get_system_runtime().sleep_for(kPollInterval);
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

void SequenceLock::end_inheritance() {
  if ((inheritance_futex_.load() & FUTEX_TID_MASK) != get_current_thread_id()) return;
  // Fails harmlessly if the waiter has reset the futex since.
  syscall(SYS_futex, &inheritance_futex_, FUTEX_UNLOCK_PI_PRIVATE);
}

}  // namespace rackpool
