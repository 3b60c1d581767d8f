#include "simulator/engine/step_policy.h"

#include "simulator/engine/simulated_pool.h"

#include "simulator/engine/spin_timer.h"

namespace rackpool::simulation {
namespace {

// About how many distinct pairs of consecutive sites a run reaches.
constexpr std::uint64_t kTypicalSiteCount = 300;
constexpr std::uint64_t kActivityMultiplier = 0x9e3779b97f4a7c15;
constexpr std::uint64_t kTriggerSamplePeriod = 300;
constexpr std::int64_t kBudgetRefillFactor = 10;

}  // namespace

StepPolicy::StepPolicy(Scheduler& scheduler, Recorder& recorder, const ScheduleOptions& options,
                       std::uint64_t seed)
    : scheduler_(scheduler),
      recorder_(recorder),
      options_(options),
      random_(seed),
      site_salt_(random_.draw_bits()) {
  scheduler.set_step_policy([this](std::uint32_t site) { return draw_step_duration(site); });
}

void StepPolicy::stop_preemptions() {
  options_.preemption_period = 0;
  scheduler_.sleep_for(last_preemption_end_ - scheduler_.get_time());
}

const Task* StepPolicy::wait_for_step(const Trigger& trigger, Duration timeout,
                                      Duration preemption) {
  Waiter waiter{&trigger, preemption};
  waiters_.push_back(&waiter);
  scheduler_.wait_on(&waiter, timeout);
  std::erase(waiters_, &waiter);
  return waiter.accepted_task;
}

bool StepPolicy::sample_step(std::uint64_t visit_count, std::uint64_t period) {
  const std::uint64_t step_count = scheduler_.get_step_count();
  const std::uint64_t limit = std::max(visit_count * period * kTypicalSiteCount, 4 * step_count);
  return random_.draw_below(limit) < step_count;
}

Duration StepPolicy::draw_step_duration(std::uint32_t site) {
  record_step_for_spin_timer();
  if (scheduler_.get_step_count() > options_.max_step_count) {
    recorder_.report_violation("liveness", "the run exceeded ", options_.max_step_count, " steps");
  }
  Duration mean = options_.round_trip / ((site & kRoundTripSite) != 0 ? 1 : 16);
  if (random_.draw_percent(options_.slow_step_percent)) mean = 4 * options_.round_trip;
  Duration duration = Duration(1) + random_.draw_duration(2 * mean);
  const Task& task = scheduler_.get_current_task();
  if (task.process->node_index < 0) return duration;

  const std::uint64_t hash = mix_bits((site_salt_ + task.activity * kActivityMultiplier) ^ site ^
                                      std::uint64_t{task.previous_site} << 32);
  const std::uint64_t visit_count = ++visit_counts_[hash % visit_counts_.size()];
  for (Waiter* waiter : waiters_) {
    if (waiter->accepted_task != nullptr ||
        !(*waiter->trigger)(task, site, sample_step(visit_count, kTriggerSamplePeriod))) {
      continue;
    }
    waiter->accepted_task = &task;
    scheduler_.wake_all(waiter);
    if (waiter->preemption == Duration::zero() || options_.preemption_period == 0) continue;
    duration += waiter->preemption;
    last_preemption_end_ = std::max(last_preemption_end_, scheduler_.get_time() + duration);
  }
  if (options_.preemption_period == 0 || (hash >> 32) % options_.site_selectivity != 0 ||
      !sample_step(visit_count, options_.preemption_period / options_.site_selectivity)) {
    return duration;
  }
  return duration + draw_preemption(task.process->node_index);
}

Duration StepPolicy::draw_preemption(std::size_t node_index) {
  const Duration preemption =
      random_.draw_percent(40)
          ? random_.draw_duration(options_.max_preemption)
          : random_.draw_logarithmic(options_.round_trip, options_.max_preemption);
  if (options_.preemption_budget != Duration::zero()) {
    budget_refill_times_.resize(std::max(budget_refill_times_.size(), node_index + 1));
    const Duration now = scheduler_.get_time();
    const Duration refill_time =
        std::max(budget_refill_times_[node_index], now) + kBudgetRefillFactor * preemption;
    if (refill_time - now > kBudgetRefillFactor * options_.preemption_budget) return {};
    budget_refill_times_[node_index] = refill_time;
  }
  last_preemption_end_ = std::max(last_preemption_end_, scheduler_.get_time() + preemption);
  RACKPOOL_COUNT_CASE("schedule.preemption");
  RACKPOOL_TRACE(recorder_, "preempted for ", format_duration(preemption));
  return preemption;
}

}  // namespace rackpool::simulation
