// Draws the duration of each step. Most races need a thread to stop between two particular steps,
// so besides jitter the policy inserts long preemptions, and gives each site about the same number
// of them however rarely it is reached.
#pragma once

#include <array>

#include "simulator/engine/random.h"
#include "simulator/engine/recorder.h"

namespace rackpool::simulation {

struct ScheduleOptions {
  // The mean duration of a round trip. Any other step takes a sixteenth of that.
  Duration round_trip{};
  // The share of steps that take several round trips, which reorders concurrent operations.
  std::uint64_t slow_step_percent = 0;
  // About how many steps pass between preemptions. 0 turns them off.
  std::uint64_t preemption_period = 0;
  Duration max_preemption{};
  // Preemptions concentrate on one in this many sites.
  std::uint64_t site_selectivity = 1;
  // If non-zero, a node's threads are preempted for at most this long at once, and for a tenth of
  // the time overall, so that the node stays healthy.
  Duration preemption_budget{};
  // A run that takes more steps is a livelock.
  std::uint64_t max_step_count = 30'000'000;
};

class StepPolicy {
 public:
  // Decides whether a fault is injected at the step that `task` is about to take. `is_sampled` is
  // true for a sample of the steps in which every site is about equally frequent.
  using Trigger = std::function<bool(const Task& task, std::uint32_t site, bool is_sampled)>;

  StepPolicy(Scheduler& scheduler, Recorder& recorder, const ScheduleOptions& options,
             std::uint64_t seed);

  // Returns when no task is preempted any more.
  void stop_preemptions();
  // Blocks until `trigger` accepts a step of a node's task, and returns that task before it
  // continues. Returns null after `timeout`. The step takes `preemption` longer.
  const Task* wait_for_step(const Trigger& trigger, Duration timeout, Duration preemption = {});

 private:
  struct Waiter {
    const Trigger* trigger;
    Duration preemption;
    const Task* accepted_task = nullptr;
  };

  Duration draw_step_duration(std::uint32_t site);
  // Returns true about once in `period` steps, inversely to the frequency of the step's site.
  bool sample_step(std::uint64_t visit_count, std::uint64_t period);
  Duration draw_preemption(std::size_t node_index);

  Scheduler& scheduler_;
  Recorder& recorder_;
  ScheduleOptions options_;
  Random random_;
  std::uint64_t site_salt_;
  // By hash of a site and its predecessor in the same task.
  std::array<std::uint32_t, 4096> visit_counts_{};
  // By node: when its preemption budget will be full again.
  std::vector<Duration> budget_refill_times_;
  Duration last_preemption_end_{};
  std::vector<Waiter*> waiters_;
};

}  // namespace rackpool::simulation
