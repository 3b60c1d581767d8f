// Temporary real-time priority for a thread that others wait for. Each call does nothing where the
// process may not use real-time priorities, and in the simulator.
#pragma once

#include <sys/types.h>

#include <optional>

namespace rackpool {

#ifdef RACKPOOL_SIMULATION

// Not 0, which means that a lock has no holder.
[[nodiscard]] inline pid_t get_current_thread_id() { return 1; }
[[nodiscard]] inline std::optional<int> get_time_sharing_policy(pid_t) { return std::nullopt; }
inline void begin_priority_boost(pid_t, int) {}
inline void end_priority_boost(pid_t, int) {}

#else

// Zero until `load_current_thread_id` has run on this thread, in this process.
inline constinit thread_local pid_t cached_thread_id = 0;
pid_t load_current_thread_id();

[[nodiscard]] inline pid_t get_current_thread_id() {
  return cached_thread_id != 0 ? cached_thread_id : load_current_thread_id();
}
// The thread's scheduling policy with its flags, if it is SCHED_OTHER, SCHED_BATCH or SCHED_IDLE.
// Only such a thread needs a boost.
[[nodiscard]] std::optional<int> get_time_sharing_policy(pid_t thread_id);
// `policy` is what `get_time_sharing_policy` returned before the boost.
void begin_priority_boost(pid_t thread_id, int policy);
void end_priority_boost(pid_t thread_id, int policy);

#endif

// Boosts the calling thread until the end of the scope.
class ScopedPriorityBoost {
 public:
  ScopedPriorityBoost() {
    if (policy_) begin_priority_boost(get_current_thread_id(), *policy_);
  }
  ScopedPriorityBoost(const ScopedPriorityBoost&) = delete;
  ~ScopedPriorityBoost() {
    if (policy_) end_priority_boost(get_current_thread_id(), *policy_);
  }

 private:
  std::optional<int> policy_ = get_time_sharing_policy(get_current_thread_id());
};

}  // namespace rackpool
