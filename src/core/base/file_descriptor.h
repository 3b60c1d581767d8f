#pragma once

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

namespace rackpool {

// Owns a file descriptor. A negative number means none.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int number) : number_(number) {}
  FileDescriptor(FileDescriptor&& other) noexcept : number_(other.release()) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~FileDescriptor() {
    if (number_ >= 0) ::close(number_);
  }

  explicit operator bool() const { return number_ >= 0; }
  [[nodiscard]] int get() const { return number_; }
  [[nodiscard]] int release() { return std::exchange(number_, -1); }

 private:
  int number_ = -1;
};

// Raises the soft limit on open descriptors to the hard limit, and enlarges the descriptor table.
// Once a process has a second thread, each doubling of the table blocks every thread that opens a
// descriptor for an RCU grace period, about 20 ms (journal/decisions/start-latency.md).
inline void raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  constexpr rlim_t kTableSize = 4096;
  const FileDescriptor highest(
      ::fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, std::min(kTableSize, limit.rlim_cur) - 1));
}

}  // namespace rackpool
