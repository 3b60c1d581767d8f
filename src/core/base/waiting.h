// Bounded waits for code outside the simulated layers, which wait through a Runtime instead.
#pragma once

#include <poll.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cerrno>
#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "core/base/file_descriptor.h"
#include "rackpool/types.h"

namespace rackpool {

// Returns early after a request on `stop_token`.
inline void sleep_unless_stopped(Duration duration, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
}

// Returns whether `descriptor` became readable within `timeout`.
[[nodiscard]] inline bool wait_until_readable(const FileDescriptor& descriptor, Duration timeout) {
  pollfd entry{.fd = descriptor.get(), .events = POLLIN};
  const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  return TEMP_FAILURE_RETRY(::poll(&entry, 1, std::max<int>(timeout_ms, 0))) > 0;
}

// Returns a descriptor that becomes readable when the process has ended.
[[nodiscard]] inline FileDescriptor open_process(pid_t pid) {
  return FileDescriptor(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
}

}  // namespace rackpool
