#include "core/base/priority_boost.h"

#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#ifndef RACKPOOL_SIMULATION

namespace rackpool {

pid_t load_current_thread_id() {
  [[maybe_unused]] static const int kRegistration =
      pthread_atfork(nullptr, nullptr, [] { cached_thread_id = 0; });
  return cached_thread_id = gettid();
}

std::optional<int> get_time_sharing_policy(pid_t thread_id) {
  const int policy = sched_getscheduler(thread_id);
  const int kind = policy & ~SCHED_RESET_ON_FORK;
  if (kind != SCHED_OTHER && kind != SCHED_BATCH && kind != SCHED_IDLE) return std::nullopt;
  return policy;
}

// The thread's nice value is kept across both changes.
void begin_priority_boost(pid_t thread_id, int policy) {
  const sched_param parameters{.sched_priority = 1};
  sched_setscheduler(thread_id, SCHED_RR | (policy & SCHED_RESET_ON_FORK), &parameters);
}

void end_priority_boost(pid_t thread_id, int policy) {
  const sched_param parameters{};
  sched_setscheduler(thread_id, policy, &parameters);
}

}  // namespace rackpool

#endif
