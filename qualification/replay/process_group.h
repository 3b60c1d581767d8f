#pragma once

#include <csignal>
#include <vector>

#include "qualification/replay/context.h"
#include "services/support/process.h"

namespace rackpool::replay {

// Blocks SIGINT, SIGTERM and SIGHUP while it exists, so that they end a replay in an orderly way.
class SignalGuard {
 public:
  SignalGuard();
  SignalGuard(const SignalGuard&) = delete;
  SignalGuard& operator=(const SignalGuard&) = delete;
  ~SignalGuard();

  // Fails if one of the signals arrives or is pending.
  [[nodiscard]] Status sleep_until(TimePoint deadline) const;
  void restore_mask() const;

 private:
  sigset_t signals_{};
  sigset_t previous_mask_{};
};

// The node processes of a replay. They die with this object, and with this process.
class ProcessGroup {
 public:
  ProcessGroup(Context& context, const SignalGuard& signal_guard);
  ProcessGroup(const ProcessGroup&) = delete;
  ProcessGroup& operator=(const ProcessGroup&) = delete;
  ~ProcessGroup();

  // The node must have no process. Waits for the exit of its killed predecessor.
  [[nodiscard]] Status start_node(std::uint32_t node_index, std::size_t first_start_index);
  // Both do nothing if the node has no process. Neither waits.
  void kill_node(std::uint32_t node_index);
  void signal_node(std::uint32_t node_index, int signal_number);
  [[nodiscard]] bool has_process(std::uint32_t node_index) const;
  // Waits for the exit of the node's killed process, if it has one.
  void reap_node(std::uint32_t node_index);
  // Kills every process and waits for its exit.
  void stop_all_nodes();
  // Returns the CPU time of the current and the reaped processes.
  [[nodiscard]] Duration get_cpu_time() const;
  // Fails if a process has exited that was not killed.
  [[nodiscard]] Status check_processes();

 private:
  struct Process {
    ChildProcess child;
    bool is_killed = false;
  };

  Context& context_;
  const SignalGuard& signal_guard_;
  std::vector<Process> processes_;
};

}  // namespace rackpool::replay
