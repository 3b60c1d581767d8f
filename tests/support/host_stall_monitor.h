// Decides whether a fence can be the fault of a virtual machine's host. Starvation by the machine's
// own threads is no steal time, and so excuses no fence.
#pragma once

#include <atomic>
#include <thread>

#include "qualification/load/steal_monitor.h"

namespace rackpool {

class HostStallMonitor {
 public:
  explicit HostStallMonitor(Duration renew_deadline)
      : thread_([this, renew_deadline](const std::stop_token& stop_token) {
          for (StealMonitor monitor(renew_deadline); !stop_token.stop_requested();) {
            const Duration time = std::chrono::steady_clock::now().time_since_epoch();
            if (monitor.add_sample(time, read_steal_times())) has_stall_ = true;
            ++sample_count_;
            sample_count_.notify_all();
            std::this_thread::sleep_for(StealMonitor::kSampleInterval);
          }
        }) {}

  // Whether the host has stopped a core for long enough to get a healthy node fenced, between the
  // construction and this call.
  [[nodiscard]] bool has_host_stalled() const {
    for (int index = 0; index < 2; ++index) sample_count_.wait(sample_count_.load());
    return has_stall_;
  }

 private:
  std::atomic<bool> has_stall_ = false;
  std::atomic<unsigned> sample_count_ = 0;
  std::jthread thread_;
};

}  // namespace rackpool
