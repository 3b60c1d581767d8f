// A command and all of its descendants.
//
// This process traces them with PTRACE_O_EXITKILL, so the kernel kills them when it dies, whatever
// sessions or process groups they have created. It is also their subreaper.
#pragma once

#include <csignal>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/base/file_descriptor.h"
#include "rackpool/result.h"

namespace rackpool::cli {

// The shell's exit code for a command that a signal ended is this plus the signal's number.
inline constexpr int kSignalExitCodeBase = 128;

// Also counts traced processes and zombies. The process must have one thread.
[[nodiscard]] bool has_children();

// The process must have one thread and no other children.
class ProcessTree {
 public:
  // Creates the command's process, which waits for `start_command`. It gets `signal_mask`.
  [[nodiscard]] static Result<ProcessTree> create(const std::vector<std::string>& arguments,
                                                  const sigset_t& signal_mask);

  void start_command();
  // Empty once the command has ended.
  [[nodiscard]] std::optional<pid_t> get_command_pid() const {
    return exit_code_ ? std::nullopt : std::optional(command_pid_);
  }
  // Empty until `handle_events` has seen the command end.
  [[nodiscard]] std::optional<int> get_exit_code() const { return exit_code_; }
  // Whether a signal has ended the command, which can also exit with a code above 128 by itself.
  [[nodiscard]] bool was_command_signalled() const { return was_command_signalled_; }
  // Call it after each SIGCHLD: a traced process waits for it at each fork, exec, exit and signal.
  void handle_events();
  // Stops tracing, so that the processes outlive this one. Returns whether that is complete, and
  // must otherwise be repeated after `handle_events`.
  [[nodiscard]] bool try_release();
  // Returns when none of the processes exists.
  void kill_all();

 private:
  ProcessTree(pid_t command_pid, FileDescriptor start_pipe)
      : command_pid_(command_pid), start_pipe_(std::move(start_pipe)) {}
  // Returns whether there was an event. `options` are for waitpid.
  bool handle_event(int options);
  void resume_thread(pid_t thread_id, int status);
  void interrupt_threads();

  pid_t command_pid_;
  FileDescriptor start_pipe_;
  std::optional<int> exit_code_;
  bool was_command_signalled_ = false;
  // A superset of the traced threads.
  std::set<pid_t> thread_ids_;
  bool is_releasing_ = false;
};

}  // namespace rackpool::cli
