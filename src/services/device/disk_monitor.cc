#include "services/device/disk_monitor.h"

namespace rackpool::device {

void DiskMonitor::count_elapsed_time(Duration step) {
  const std::lock_guard lock(mutex_);
  time_ += step;
}

void DiskMonitor::begin_write() {
  const std::lock_guard lock(mutex_);
  write_start_time_ = time_;
}

void DiskMonitor::end_write(const Status& status) {
  const std::lock_guard lock(mutex_);
  if (!status || time_ - success_end_time_ > kMaxHealthyDiskAge)
    recovery_time_ = time_ + kDiskRecoveryDelay;
  last_status_ = status;
  if (!status) return;
  success_start_time_ = write_start_time_;
  success_end_time_ = time_;
}

void DiskMonitor::add_to_report(DeviceReport& report) const {
  const std::lock_guard lock(mutex_);
  if (last_status_ && time_ >= recovery_time_ && time_ - success_start_time_ <= kMaxHealthyDiskAge)
    return;
  report.disk_state =
      time_ - success_end_time_ < kDiskFailureTimeout ? DiskState::suspect : DiskState::failed;
  report.disk_problem =
      last_status_ ? "recent writes have not completed in time" : last_status_.error().message;
}

}  // namespace rackpool::device
