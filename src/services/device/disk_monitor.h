// Decides whether a device can save a shard map, which a failover needs from each surviving copy.
#pragma once

#include <mutex>

#include "services/device/device_report.h"

namespace rackpool::device {

inline constexpr Duration kDiskProbeInterval = std::chrono::milliseconds(400);
// A disk is healthy while a write that began within this time has succeeded, and none has failed
// since.
inline constexpr Duration kMaxHealthyDiskAge = std::chrono::seconds(1);
// A disk has failed once no write has succeeded for this long. Devices that share it have ceased to
// be healthy by then, so none takes over from another.
inline constexpr Duration kDiskFailureTimeout = std::chrono::seconds(2);
// After a failed or late write, the other devices that share the disk recover within this time.
inline constexpr Duration kDiskRecoveryDelay = 3 * kDiskProbeInterval;

// One thread brackets its writes with `begin_write` and `end_write`. Thread-safe.
class DiskMonitor {
 public:
  // The caller omits time during which this process did not run.
  void count_elapsed_time(Duration step);
  void begin_write();
  void end_write(const Status& status);
  // Sets `disk_state` and `disk_problem`.
  void add_to_report(DeviceReport& report) const;

 private:
  mutable std::mutex mutex_;
  // The sum of all steps. The next three are earlier values of it.
  Duration time_{};
  Duration write_start_time_{};
  Duration success_start_time_{};
  Duration success_end_time_{};
  Duration recovery_time_{};
  Status last_status_;
};

}  // namespace rackpool::device
