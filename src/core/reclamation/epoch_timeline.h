// Converts an age into the epoch that was current then. The age divided by `tick_interval` would
// be too many epochs, because ticks are late whenever the ticker does not get a processor.
#pragma once

#include <algorithm>
#include <deque>

#include "core/base/runtime.h"

namespace rackpool {

// Thread-safe.
class EpochTimeline {
 public:
  explicit EpochTimeline(Duration tick_interval) : tick_interval_(tick_interval) {}

  // Records that `epoch` is current at `now`, and interpolates between the records of recent calls.
  // Before the oldest record, ticks count as punctual.
  [[nodiscard]] std::uint64_t estimate_past_epoch(TimePoint now, std::uint64_t epoch,
                                                  Duration age) {
    const std::lock_guard lock(mutex_);
    if (samples_.empty() || now - samples_.back().time >= kSampleInterval)
      samples_.push_back({now, epoch});
    if (samples_.size() > kMaxSampleCount) samples_.pop_front();
    const TimePoint time = now - std::max(age, Duration{});
    Sample later{now, epoch};
    for (auto earlier = samples_.rbegin(); later.time > time; later = *earlier++) {
      if (earlier == samples_.rend())
        return subtract_ticks(later.epoch, (later.time - time) / tick_interval_);
      if (earlier->time > time) continue;
      const double fraction = 1.0 * (later.time - time) / (later.time - earlier->time);
      const std::uint64_t tick_count = later.epoch - std::min(later.epoch, earlier->epoch);
      return subtract_ticks(later.epoch, static_cast<std::uint64_t>(fraction * tick_count));
    }
    return epoch;
  }

 private:
  // Together they cover ages of at least 6 s.
  static constexpr Duration kSampleInterval = std::chrono::milliseconds(250);
  static constexpr std::size_t kMaxSampleCount = 25;

  struct Sample {
    TimePoint time;
    std::uint64_t epoch;
  };

  static std::uint64_t subtract_ticks(std::uint64_t epoch, std::uint64_t tick_count) {
    return epoch - std::min(epoch, tick_count);
  }

  const Duration tick_interval_;
  Mutex mutex_;
  std::deque<Sample> samples_;
};

}  // namespace rackpool
