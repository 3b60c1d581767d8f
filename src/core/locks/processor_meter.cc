#include "core/locks/processor_meter.h"

#include <algorithm>
#include <mutex>
#include <utility>

namespace rackpool {

ProcessorMeter::Sample& ProcessorMeter::Sample::operator+=(const Sample& other) {
  elapsed += other.elapsed;
  credit += other.credit;
  processor_time += other.processor_time;
  lateness += other.lateness;
  return *this;
}

// With a higher priority than a loader's, the thread would not be starved with it.
void ProcessorMeter::start() {
  if (has_started_) return;
  worker_.start("pool-load-meter", ThreadPriority::normal, [this] { return run_step(); });
  has_started_ = true;
}

ProcessorMeter::Sample ProcessorMeter::take_sample() {
  const std::lock_guard lock(mutex_);
  if (std::exchange(is_paused_, false)) worker_.wake();
  return std::exchange(sample_, {});
}

void ProcessorMeter::pause() {
  const std::lock_guard lock(mutex_);
  is_paused_ = true;
  sample_ = {};
  step_time_.reset();
}

// The credit is `elapsed` times the square of the share in which the thread was not late: a
// scheduler delays a thread that mostly sleeps less than a loader. The process's own processor time
// is a lower bound, because a load that occupies all cores delays this thread too.
Duration ProcessorMeter::run_step() {
  const Duration processor_time = runtime_.get_processor_time();
  const TimePoint now = runtime_.get_time();
  const std::lock_guard lock(mutex_);
  if (is_paused_) return Worker::kUntilWoken;
  const Duration used_time = processor_time - std::exchange(processor_time_, processor_time);
  if (const auto previous_time = std::exchange(step_time_, now)) {
    const Duration elapsed = now - *previous_time;
    const auto credit = std::chrono::duration_cast<Duration>(
        1.0 * interval_ / std::max(elapsed, interval_) * interval_);
    sample_ += {elapsed, std::min(elapsed, std::max(credit, used_time)), used_time,
                std::max(elapsed - interval_, Duration{})};
  }
  return interval_;
}

}  // namespace rackpool
