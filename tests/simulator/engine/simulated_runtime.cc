#include "simulator/engine/simulated_runtime.h"

#include "core/base/hash.h"

namespace rackpool::simulation {
namespace {

// Schedule points use their line number as their site, so these differ from them.
constexpr std::uint32_t kWaitSite = 100'000;
constexpr std::uint32_t kWakeupSite = 100'001;

class SimulatedThread final : public Thread {
 public:
  SimulatedThread(Scheduler& scheduler, const Task& task) : scheduler_(scheduler), task_(task) {}
  ~SimulatedThread() override { scheduler_.join_task(task_); }

 private:
  Scheduler& scheduler_;
  const Task& task_;
};

}  // namespace

SimulatedRuntime::SimulatedRuntime(Scheduler& scheduler, Process& process, std::uint64_t seed)
    : scheduler_(scheduler),
      process_(process),
      random_(seed),
      virtual_base_(scheduler.get_time()),
      boot_id_(mix_bits(seed) | 1) {
  // A machine that has just booted has a clock near zero.
  if (random_.draw_percent(75)) clock_base_ += random_.draw_duration(std::chrono::hours(100'000));
}

TimePoint SimulatedRuntime::get_time() {
  return clock_base_ + (scheduler_.get_time() - virtual_base_) * clock_percent_ / 100;
}

Duration SimulatedRuntime::get_processor_time() {
  if (!processor_model_) return {};
  return std::chrono::duration_cast<Duration>(scheduler_.get_time() * processor_model_->used_share);
}

double SimulatedRuntime::measure_processor_share(Duration duration) {
  if (!processor_model_) return 1;
  sleep_for(duration);
  const std::vector<double>& shares = processor_model_->available_shares;
  return shares[measurement_count_++ % shares.size()];
}

std::unique_ptr<Thread> SimulatedRuntime::start_thread(const char* name, ThreadPriority,
                                                       std::function<void()> body) {
  return std::make_unique<SimulatedThread>(scheduler_,
                                           scheduler_.start_task(process_, name, std::move(body)));
}

void SimulatedRuntime::wait(const std::atomic<std::uint32_t>& word, std::uint32_t expected,
                            Duration timeout) {
  scheduler_.take_step(kWaitSite);
  if (timeout <= Duration::zero() || word.load() != expected) return;
  if (processor_model_ && timeout < Duration::max() / 2) timeout += processor_model_->lateness;
  scheduler_.wait_on(&word, convert_timeout(timeout));
  scheduler_.take_step(kWakeupSite);
}

void SimulatedRuntime::sleep_for(Duration duration) {
  scheduler_.sleep_for(convert_timeout(duration));
  scheduler_.take_step(kWakeupSite);
}

void SimulatedRuntime::set_clock_rate(std::int64_t percent) {
  clock_base_ = get_time();
  virtual_base_ = scheduler_.get_time();
  clock_percent_ = percent;
}

Duration SimulatedRuntime::convert_timeout(Duration timeout) const {
  if (clock_percent_ == 0 || timeout > Duration::max() / 200) return timeout;
  return timeout * 100 / clock_percent_ + Duration(1);
}

}  // namespace rackpool::simulation
