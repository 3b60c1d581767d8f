// Starts the executor of a `file` pool without any effect on the application's own children.
//
// The executable file is a part of the library, so nothing needs to be installed, and it is linked
// statically, so the root directory needs no libraries. After `exec`, a child always raises SIGCHLD
// and is visible to `wait`. So an intermediate child, which does neither, starts the process and
// exits, and the nearest subreaper or init adopts it.
#pragma once

#include <array>

#include "core/base/process_local.h"
#include "rackpool/types.h"

namespace rackpool {

// Linux keeps 15 characters of a process's name.
inline constexpr const char* kExecutorName = "rackpool-exec";

// The message on the executor's standard input, which is a socket.
struct ExecutorStartResponse {
  enum class Outcome {
    // Also if the pool has another executor.
    started,
    // `text` is the error's message.
    failed,
    // `text` names the system call that failed with `error_number`.
    not_executed,
  };
  Outcome outcome = Outcome::started;
  ErrorCode error_code{};
  int error_number = 0;
  std::array<char, 4096> text{};
};

// One thread uses it at a time. Its executors outlive it.
class ExecutorLauncher {
 public:
  ExecutorLauncher() = default;
  ExecutorLauncher(const ExecutorLauncher&) = delete;
  ~ExecutorLauncher() { reap_process({}); }

  // Returns once the executor serves `pool_file`, an absolute path, or has ended, or after
  // `timeout`. Fails if it could not start or has refused the file.
  [[nodiscard]] Status launch_executor(const std::filesystem::path& pool_file, Duration timeout);
  // Waits for at most `timeout` until the latest executor has exited, and reaps it if this process
  // has adopted it, as a subreaper or init.
  void reap_process(Duration timeout);

 private:
  ProcessLocalDescriptor process_;
};

}  // namespace rackpool
