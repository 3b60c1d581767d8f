// Processes that outlive the command that started them. Each holds a POSIX record lock on its lock
// file from before its exec until its death. The kernel names the holder of that lock, so no pid
// is ever stored, and a reused pid is never signalled.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/base/file_descriptor.h"
#include "core/base/runtime.h"
#include "rackpool/result.h"
#include "services/daemon/layout.h"
#include "services/support/process.h"

namespace rackpool::rack {

// Refers to one process through a pidfd.
class Process {
 public:
  explicit Process(pid_t pid);

  // Returns nullopt if no process holds the lock of `layout`.
  [[nodiscard]] static Result<std::optional<Process>> find_lock_holder(
      const daemon::ProcessLayout& layout);
  // Starts `arguments` in a session of its own, with its output appended to the log file. Fails
  // with `conflict` if another process holds the lock.
  [[nodiscard]] static Result<Process> spawn_detached(const daemon::ProcessLayout& layout,
                                                      const std::vector<std::string>& arguments);

  // Succeeds if the process has already exited.
  [[nodiscard]] Status send_signal(int signal_number) const;
  // Returns whether the process has exited by `deadline`. Reaps it if it is a child of the caller.
  [[nodiscard]] bool wait_for_exit(TimePoint deadline) const;
  // Returns whether the pid is still in use, which includes an unreaped zombie.
  [[nodiscard]] bool has_pid() const;
  [[nodiscard]] std::vector<Process> list_children() const;
  // Returns whether every thread is stopped.
  [[nodiscard]] bool is_stopped() const;

 private:
  pid_t pid_;
  FileDescriptor descriptor_;
};

// Sends SIGSTOP to each thread of process `pid`. A signal to the process wakes only one thread, and
// until that one gets a processor, the real-time threads keep renewing the node's lease.
void stop_all_threads(pid_t pid);
// Sends SIGSTOP in that way, and any other signal to the process. Does nothing without a child.
void signal_child(const ChildProcess& child, int signal_number);

// Returns the holder of the lock of `layout`, for display only.
[[nodiscard]] std::optional<pid_t> find_process_id(const daemon::ProcessLayout& layout);

// Fails with `conflict` if a process holds the lock of `layout`. The error calls it `name`.
[[nodiscard]] Status check_not_running(const daemon::ProcessLayout& layout, std::string_view name);

// Records that the process of `layout` is stopped on purpose, until its next start. The record is
// the size of the lock file, so it needs no free space.
void record_stop_request(const daemon::ProcessLayout& layout);
// Whether the process of `layout` has ended without such a record.
[[nodiscard]] bool has_process_died(const daemon::ProcessLayout& layout);
// A stop request that also records that another node id has replaced the one of `layout`.
void retire_process(const daemon::ProcessLayout& layout);
[[nodiscard]] bool is_process_retired(const daemon::ProcessLayout& layout);

// Takes the lock of `layout` and executes `arguments` in this process. Returns only on failure.
[[nodiscard]] Status replace_this_process(const daemon::ProcessLayout& layout,
                                          const std::vector<std::string>& arguments);

// Returns the null-terminated `argv` of exec, which points into `arguments`.
[[nodiscard]] std::vector<char*> make_argument_vector(const std::vector<std::string>& arguments);

// Returns the path of the program `name`, which is installed beside the running one.
[[nodiscard]] std::filesystem::path get_sibling_program(std::string_view name);

}  // namespace rackpool::rack
