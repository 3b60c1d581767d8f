// Starts and ends a writer process without any effect on the application's own children.
//
// The executable file is a part of the library, so nothing needs to be installed. After `exec`, a
// child always raises SIGCHLD and is visible to `wait`. So an intermediate child, which does
// neither, starts the process and exits, and the nearest subreaper or init adopts it.
#pragma once

#include "core/base/process_local.h"
#include "core/fabric/mapped/writer_protocol.h"

namespace rackpool::writer {

// For each step before the attach, when no lease runs yet.
inline constexpr Duration kStartTimeout = std::chrono::seconds(10);

// Thread-safe. The process also ends when this process exits or calls `exec`.
class ProcessHandle {
 public:
  // Returns once the process serves its queues.
  [[nodiscard]] static Result<ProcessHandle> launch_process(const StartRequest& request);

  [[nodiscard]] pid_t get_thread_id(std::size_t queue_index) const {
    return thread_ids_[queue_index];
  }
  // Returns whether the process has exited within `timeout`.
  [[nodiscard]] bool wait_for_exit(Duration timeout) const;
  // Sends SIGKILL, and does not wait.
  void kill_process() const;

 private:
  [[nodiscard]] static Result<ProcessHandle> launch_executable(const StartRequest& request,
                                                               Bytes contents);

  ProcessLocalDescriptor socket_;
  ProcessLocalDescriptor process_;
  std::array<pid_t, kQueueCount> thread_ids_{};
};

// The error of a call during which the process has exited.
[[nodiscard]] tl::unexpected<Error> make_exit_error();

}  // namespace rackpool::writer
