// Temporary real-time priority for a thread that others wait for. Each call does nothing where the
// process may not use real-time priorities, and in the simulator.
#pragma once

#include <sys/types.h>

namespace rackpool {

#ifdef RACKPOOL_SIMULATION

// Not 0, which means that a lock has no holder.
[[nodiscard]] inline pid_t get_current_thread_id() { return 1; }
[[nodiscard]] inline bool has_default_priority(pid_t) { return false; }
inline void set_priority_boost(pid_t, bool) {}

#else

// Zero until `load_current_thread_id` has run on this thread, in this process.
inline constinit thread_local pid_t cached_thread_id = 0;
pid_t load_current_thread_id();

[[nodiscard]] inline pid_t get_current_thread_id() {
  return cached_thread_id != 0 ? cached_thread_id : load_current_thread_id();
}
// Whether the thread has the default scheduling policy, which ending a boost restores.
[[nodiscard]] bool has_default_priority(pid_t thread_id);
void set_priority_boost(pid_t thread_id, bool is_boosted);

#endif

// Boosts the calling thread until the end of the scope.
class ScopedPriorityBoost {
 public:
  ScopedPriorityBoost() {
    if (is_boosted_) set_priority_boost(get_current_thread_id(), true);
  }
  ScopedPriorityBoost(const ScopedPriorityBoost&) = delete;
  ~ScopedPriorityBoost() {
    if (is_boosted_) set_priority_boost(get_current_thread_id(), false);
  }

 private:
  bool is_boosted_ = has_default_priority(get_current_thread_id());
};

}  // namespace rackpool
