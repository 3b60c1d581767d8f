// Lets any process of a host see that the host's pool process hangs with a claim, and kill it.
//
// While the pool process may hold a claim, it holds a POSIX record lock on a progress file, and
// extends the locked range with each step. The kernel reports that range with its owner's pid, so
// neither side does any I/O.
#pragma once

#include "core/base/file_descriptor.h"
#include "services/hosts/host_pins.h"

namespace rackpool::hosts {

// The process must close no other descriptor of the file, because that would release the lock.
class ProgressReporter {
 public:
  explicit ProgressReporter(const FileDescriptor& progress_file) : file_(progress_file) {}

  void report_progress();
  // This process does not count as hung until its next `report_progress`.
  void suspend_detection() const;

 private:
  const FileDescriptor& file_;
  off_t step_count_ = 0;
};

// Each poll adds at most one poll interval to a stall, so a freeze of the whole host adds little.
class HangDetector {
 public:
  explicit HangDetector(HostPins pool) : pool_(std::move(pool)) {}

  // Kills the pool process if it has stalled for a third of the lease and a standby is waiting.
  // Returns whether it did so.
  [[nodiscard]] bool poll_progress(const FileDescriptor& progress_file);
  // A caller may poll more often, and less often unless `is_stalled`.
  [[nodiscard]] Duration get_poll_interval() const {
    return pool_.get_lease_duration() / 3 / kPollsPerTimeout;
  }
  [[nodiscard]] bool is_stalled() const { return stall_duration_ > Duration::zero(); }

 private:
  static constexpr int kPollsPerTimeout = 16;

  HostPins pool_;
  // The lock's owner and length.
  std::pair<pid_t, off_t> progress_;
  std::uint64_t standby_heartbeat_ = 0;
  TimePoint poll_time_;
  Duration stall_duration_{};
};

}  // namespace rackpool::hosts
