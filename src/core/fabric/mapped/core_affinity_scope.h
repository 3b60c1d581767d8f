#pragma once

#include <sched.h>

namespace rackpool::writer {

// Restricts the thread `thread_id`, or the calling one if that is 0, to `core_index`, and then
// restores its affinity. Has no effect if the thread may not run on that core.
class CoreAffinityScope {
 public:
  CoreAffinityScope(pid_t thread_id, int core_index) : thread_id_(thread_id) {
    cpu_set_t cores{};
    CPU_SET(core_index, &cores);
    is_restricted_ = sched_getaffinity(thread_id, sizeof previous_cores_, &previous_cores_) == 0 &&
                     CPU_ISSET(core_index, &previous_cores_) &&
                     sched_setaffinity(thread_id, sizeof cores, &cores) == 0;
  }
  CoreAffinityScope(const CoreAffinityScope&) = delete;
  ~CoreAffinityScope() {
    if (is_restricted_) sched_setaffinity(thread_id_, sizeof previous_cores_, &previous_cores_);
  }

 private:
  pid_t thread_id_;
  cpu_set_t previous_cores_{};
  bool is_restricted_ = false;
};

}  // namespace rackpool::writer
