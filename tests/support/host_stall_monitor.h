// Decides whether a fence can be the fault of a virtual machine's host. Starvation by the machine's
// own threads is no steal time, and so excuses no fence.
#pragma once

#include <algorithm>
#include <atomic>
#include <iostream>
#include <mutex>
#include <thread>

#include "core/base/runtime.h"
#include "qualification/load/steal_monitor.h"

namespace rackpool {

// When a node noticed its first fence. It may lie in memory that processes share.
class FenceTime {
 public:
  // The result is a JoinOptions::on_event.
  [[nodiscard]] auto make_event_handler() {
    time_ = TimePoint::max();
    return [this](const auto& event) {
      if (event.kind == decltype(event.kind)::fenced) time_ = get_time();
    };
  }

  // Returns the current time if the node has noticed none yet.
  [[nodiscard]] TimePoint get_time() const {
    return std::min(time_.load(), std::chrono::steady_clock::now());
  }

 private:
  std::atomic<TimePoint> time_;
};

class HostStallMonitor {
 public:
  explicit HostStallMonitor(Duration renew_deadline)
      : renew_deadline_(renew_deadline),
        thread_([this](const std::stop_token& stop_token) { record_stalls(stop_token); }) {}

  // Whether the host had stopped a core for long enough to get a healthy node fenced, at
  // `fence_time` or at most `renew_deadline` before it. Prints each such excuse.
  [[nodiscard]] bool is_fence_excused(TimePoint fence_time) const {
    for (int index = 0; index < 2; ++index) sample_count_.wait(sample_count_.load());
    const std::lock_guard lock(mutex_);
    const bool is_excused = std::ranges::any_of(stalls_, [&](const Stall& stall) {
      return stall.start_time <= fence_time && fence_time <= stall.end_time + renew_deadline_;
    });
    if (is_excused) std::cout << "A fence is excused by the steal time of its interval.\n";
    return is_excused;
  }

 private:
  struct Stall {
    TimePoint start_time;
    TimePoint end_time;
  };

  void record_stalls(const std::stop_token& stop_token) {
    for (StealMonitor monitor(renew_deadline_); !stop_token.stop_requested();) {
      const TimePoint now = std::chrono::steady_clock::now();
      if (const auto duration = monitor.add_sample(now.time_since_epoch(), read_steal_times())) {
        const std::lock_guard lock(mutex_);
        stalls_.push_back({now - *duration, now});
      }
      ++sample_count_;
      sample_count_.notify_all();
      std::this_thread::sleep_for(StealMonitor::kSampleInterval);
    }
  }

  const Duration renew_deadline_;
  mutable std::mutex mutex_;
  std::vector<Stall> stalls_;
  std::atomic<unsigned> sample_count_ = 0;
  std::jthread thread_;
};

}  // namespace rackpool
