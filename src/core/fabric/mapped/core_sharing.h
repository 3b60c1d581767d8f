// Linux wakes a real-time thread on another core, and then rebalances the cores. For the renewals
// of 1,000 nodes, those interrupts can saturate a virtual machine. See
// journal/bugs/renewals-saturated-a-large-rack.md.
#pragma once

#include "core/base/priority_boost.h"
#include "core/base/worker.h"
#include "core/fabric/mapped/core_affinity_scope.h"

namespace rackpool::writer {

// Runs a writer's thread on the core of the thread that wakes it. One thread uses it at a time.
class CoreSharing {
 public:
  // Throws if it cannot start its thread.
  explicit CoreSharing(pid_t writer_id) : writer_id_(writer_id) {
    // A real-time thread leaves an occupied core, and its next sleep pulls a released thread over.
    watchdog_.start("pool-affinity", ThreadPriority::recovery, [this] {
      release_threads();
      return kWatchdogInterval;
    });
  }

  // The writer has the higher priority, so it responds or blocks before the scopes end.
  template <typename Function>
  void run_on_current_core(Function wake_writer) {
    caller_id_.store(get_current_thread_id());
    {
      const int core_index = sched_getcpu();
      const CoreAffinityScope caller_scope(0, core_index);
      const CoreAffinityScope writer_scope(writer_id_, core_index);
      wake_writer();
    }
    caller_id_.store(0);
  }

  // Thread-safe.
  void stop_watchdog() { watchdog_.request_stop(); }

 private:
  static constexpr Duration kWatchdogInterval = std::chrono::milliseconds(250);

  // Otherwise a thread of a higher priority that preempts them would stop the node's renewals.
  void release_threads() const {
    const pid_t caller_id = caller_id_.load();
    cpu_set_t cores;
    if (caller_id == 0 || sched_getaffinity(0, sizeof cores, &cores) != 0) return;
    for (const pid_t thread_id : {writer_id_, caller_id})
      sched_setaffinity(thread_id, sizeof cores, &cores);
  }

  pid_t writer_id_;
  // Not 0 during `run_on_current_core`.
  std::atomic<pid_t> caller_id_{0};
  Worker watchdog_{get_system_runtime()};
};

}  // namespace rackpool::writer
