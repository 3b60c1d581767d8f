#include "cli/supervisor.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <fstream>
#include <iostream>
#include <optional>

#include "base/errors.h"
#include "base/file_descriptor.h"
#include "rack/process.h"

namespace rackpool::cli {
namespace {

// The shell's conventions.
constexpr int kCannotExecuteExitCode = 126;
constexpr int kNoSuchProgramExitCode = 127;
constexpr int kSignalExitCodeBase = 128;

// Forks a child that gets `signal_number` when this process dies.
Result<pid_t> fork_with_death_signal(int signal_number) {
  const pid_t parent_pid = ::getpid();
  const pid_t pid = ::fork();
  if (pid < 0) return make_system_error("cannot start the command");
  if (pid > 0) return pid;
  ::prctl(PR_SET_PDEATHSIG, signal_number);
  if (::getppid() != parent_pid) ::_exit(EXIT_FAILURE);
  return 0;
}

[[noreturn]] void execute_command(const std::vector<std::string>& arguments) {
  ::execvp(arguments[0].c_str(), rack::make_argument_vector(arguments).data());
  const Error error = make_system_error("cannot run " + arguments[0]).value();
  std::cerr << "rackpool: " << error.message << '\n';
  ::_exit(error.code == ErrorCode::not_found ? kNoSuchProgramExitCode : kCannotExecuteExitCode);
}

// Waits for one signal and passes it on to `child_pid`. Returns whether it asks for termination.
bool forward_signal(int signal_descriptor, pid_t child_pid) {
  signalfd_siginfo signal{};
  if (::read(signal_descriptor, &signal, sizeof signal) != sizeof signal) return false;
  if (signal.ssi_signo == SIGCHLD) return false;
  // The terminal signals the whole process group, so the child has had those signals already.
  if (signal.ssi_code != SI_KERNEL) ::kill(child_pid, static_cast<int>(signal.ssi_signo));
  return true;
}

// Reaps exited children, and returns the exit code of `child_pid` if it is among them.
std::optional<int> reap_children(pid_t child_pid) {
  int status = 0;
  for (pid_t pid = 0; (pid = ::waitpid(-1, &status, WNOHANG)) > 0;) {
    if (pid != child_pid) continue;
    return WIFEXITED(status) ? WEXITSTATUS(status) : kSignalExitCodeBase + WTERMSIG(status);
  }
  return std::nullopt;
}

// A subreaper inherits the children of each process that it kills. A child's pid cannot be reused
// before it is reaped, so no other process is signalled.
void kill_descendants() {
  while (true) {
    std::vector<pid_t> child_pids;
    std::ifstream children("/proc/thread-self/children");
    for (pid_t pid = 0; children >> pid;) child_pids.push_back(pid);
    if (child_pids.empty()) return;
    for (const pid_t pid : child_pids) ::kill(pid, SIGKILL);
    for (const pid_t pid : child_pids) ::waitpid(pid, nullptr, 0);
  }
}

int wait_for_command(pid_t command_pid, pid_t parent_pid, int signal_descriptor,
                     const RunCondition& condition) {
  const auto timeout_ms = static_cast<int>(condition.poll_timeout / std::chrono::milliseconds(1));
  bool is_terminating = false;
  std::optional<int> exit_code;
  while (!exit_code && ::getppid() == parent_pid) {
    std::array<pollfd, 2> sources{{{signal_descriptor, POLLIN}, {condition.descriptor, POLLIN}}};
    const bool has_timed_out = ::poll(sources.data(), sources.size(), timeout_ms) == 0;
    if ((has_timed_out || sources[1].revents != 0) && !condition.is_met(!has_timed_out)) break;
    if (sources[0].revents == 0) continue;
    is_terminating |= forward_signal(signal_descriptor, command_pid);
    exit_code = reap_children(command_pid);
  }
  if (!exit_code || is_terminating || *exit_code > kSignalExitCodeBase) kill_descendants();
  return exit_code.value_or(kSignalExitCodeBase + SIGKILL);
}

}  // namespace

Result<int> supervise_command(const std::vector<std::string>& arguments,
                              const RunCondition& condition) {
  sigset_t signals;
  sigset_t previous_mask;
  ::sigemptyset(&signals);
  for (const int number : {SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM}) {
    ::sigaddset(&signals, number);
  }
  ::signal(SIGCHLD, SIG_DFL);
  ::sigprocmask(SIG_BLOCK, &signals, &previous_mask);
  const FileDescriptor signal_descriptor(::signalfd(-1, &signals, SFD_CLOEXEC));
  if (!signal_descriptor) return make_system_error("cannot create a signalfd");

  const pid_t parent_pid = ::getpid();
  RACKPOOL_ASSIGN(supervisor_pid, fork_with_death_signal(SIGCHLD));
  while (supervisor_pid != 0) {
    forward_signal(signal_descriptor.get(), supervisor_pid);
    if (const std::optional<int> exit_code = reap_children(supervisor_pid)) ::_exit(*exit_code);
  }

  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  RACKPOOL_ASSIGN(command_pid, fork_with_death_signal(SIGKILL));
  if (command_pid == 0) {
    ::sigprocmask(SIG_SETMASK, &previous_mask, nullptr);
    execute_command(arguments);
  }
  return wait_for_command(command_pid, parent_pid, signal_descriptor.get(), condition);
}

}  // namespace rackpool::cli
