#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "rackpool/result.h"

namespace rackpool::torture {

// A child process in a process group of its own. The destructor kills and reaps it.
class ChildProcess {
 public:
  // Both output streams are appended to `log_path`. `blocked_signal` starts blocked, unless 0.
  [[nodiscard]] static Result<ChildProcess> spawn(const std::vector<std::string>& arguments,
                                                  const std::filesystem::path& log_path,
                                                  int blocked_signal = 0);

  ChildProcess(ChildProcess&& other) noexcept : pid_(std::exchange(other.pid_, 0)) {}
  ChildProcess& operator=(ChildProcess other) noexcept {
    std::swap(pid_, other.pid_);
    return *this;
  }
  ~ChildProcess();

  void send_signal(int signal, int value = 0) const;
  // Returns the wait status once the process has ended. Call it no more after that.
  [[nodiscard]] std::optional<int> try_reap();

 private:
  explicit ChildProcess(pid_t pid) : pid_(pid) {}
  pid_t pid_;
};

}  // namespace rackpool::torture
