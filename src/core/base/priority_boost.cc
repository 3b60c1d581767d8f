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

bool has_default_priority(pid_t thread_id) { return sched_getscheduler(thread_id) == SCHED_OTHER; }

// The thread's nice value is kept across both changes.
void set_priority_boost(pid_t thread_id, bool is_boosted) {
  const sched_param parameters{.sched_priority = is_boosted ? 1 : 0};
  sched_setscheduler(thread_id, is_boosted ? SCHED_RR : SCHED_OTHER, &parameters);
}

}  // namespace rackpool

#endif
