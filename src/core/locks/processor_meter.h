// Measures how much of the time this process can run, from the lateness of a thread that only
// sleeps. A thread that also waits for the pool could not tell a stop from a slow round trip.
#pragma once

#include <optional>

#include "core/base/worker.h"

namespace rackpool {

// Thread-safe, except for `start` and `stop`.
class ProcessorMeter {
 public:
  // Sums over the thread's sleeps.
  struct Sample {
    Duration elapsed{};
    // The part of `elapsed` in which a load could have run.
    Duration credit{};
    Duration processor_time{};
    // Of the thread's wake-ups.
    Duration lateness{};

    Sample& operator+=(const Sample& other);
  };

  ProcessorMeter(Runtime& runtime, Duration interval)
      : runtime_(runtime), interval_(interval), worker_(runtime) {}

  // Starts the thread, paused, unless it runs. Throws std::system_error at the thread limit.
  void start();
  void stop() { worker_.stop(); }
  // Returns the sums since the previous call, and ends a pause.
  [[nodiscard]] Sample take_sample();
  void pause();

 private:
  Duration run_step();

  Runtime& runtime_;
  const Duration interval_;
  bool has_started_ = false;

  Mutex mutex_;
  bool is_paused_ = true;
  Sample sample_;
  // Both are of the previous step.
  std::optional<TimePoint> step_time_;
  Duration processor_time_{};
  Worker worker_;
};

}  // namespace rackpool
