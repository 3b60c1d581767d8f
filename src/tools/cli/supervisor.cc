#include "tools/cli/supervisor.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <array>

#include "core/base/errors.h"
#include "core/base/priority_boost.h"
#include "tools/cli/process_tree.h"

namespace rackpool::cli {
namespace {

sigset_t make_signal_set(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int number : signal_numbers) ::sigaddset(&signals, number);
  return signals;
}

// Waits for one signal and passes it on to `child_pid`. Returns whether it asks for termination.
bool forward_signal(int signal_descriptor, std::optional<pid_t> child_pid) {
  signalfd_siginfo signal{};
  if (::read(signal_descriptor, &signal, sizeof signal) != sizeof signal) return false;
  if (signal.ssi_signo == SIGCHLD) return false;
  // The terminal signals the whole process group, so the child has had those signals already.
  if (child_pid && signal.ssi_code != SI_KERNEL)
    ::kill(*child_pid, static_cast<int>(signal.ssi_signo));
  return true;
}

// Returns only if a signal has killed the supervisor.
tl::unexpected<Error> exit_with_supervisor(pid_t supervisor_pid, int signal_descriptor) {
  int status = 0;
  while (::waitpid(supervisor_pid, &status, WNOHANG) == 0)
    forward_signal(signal_descriptor, supervisor_pid);
  if (WIFEXITED(status)) ::_exit(WEXITSTATUS(status));
  return make_error(ErrorCode::fenced,
                    "its supervising process was killed, or stopped for too long");
}

// Returns true if the command has exited by itself and its descendants are released.
bool wait_for_command(ProcessTree& processes, LockLease& lease, pid_t parent_pid,
                      int signal_descriptor) {
  bool is_terminating = false;
  while (::getppid() == parent_pid && lease.renew()) {
    std::array<pollfd, 2> sources{{{signal_descriptor, POLLIN}, {lease.get_descriptor(), POLLIN}}};
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(lease.get_renewal_delay());
    ::poll(sources.data(), sources.size(), std::max<int>(timeout.count(), 0));
    if (sources[0].revents == 0) continue;
    is_terminating |= forward_signal(signal_descriptor, processes.get_command_pid());
    processes.handle_events();
    const std::optional<int> exit_code = processes.get_exit_code();
    if (!exit_code) continue;
    if (is_terminating || *exit_code > kSignalExitCodeBase) return false;
    if (processes.try_release()) return true;
  }
  return false;
}

}  // namespace

Result<int> supervise_command(const std::vector<std::string>& arguments, LockLease& lease,
                              bool is_traced) {
  const sigset_t signals = make_signal_set({SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM});
  sigset_t previous_mask;
  ::signal(SIGCHLD, SIG_DFL);
  ::sigprocmask(SIG_BLOCK, &signals, &previous_mask);
  const FileDescriptor signal_descriptor(::signalfd(-1, &signals, SFD_CLOEXEC));
  if (!signal_descriptor) return make_system_error("cannot create a signalfd");

  const pid_t parent_pid = ::getpid();
  const pid_t supervisor_pid = ::fork();
  if (supervisor_pid < 0) return make_system_error("cannot start the command");
  if (supervisor_pid > 0) return exit_with_supervisor(supervisor_pid, signal_descriptor.get());
  ::prctl(PR_SET_PDEATHSIG, SIGCHLD);
  // A command that job control has stopped keeps its lock.
  const sigset_t ignored_signals = make_signal_set({SIGTSTP, SIGTTIN, SIGTTOU, SIGPIPE});
  ::sigprocmask(SIG_BLOCK, &ignored_signals, nullptr);

  RACKPOOL_ASSIGN(processes, ProcessTree::create(arguments, previous_mask, is_traced));
  const ScopedPriorityBoost boost;
  RACKPOOL_TRY(lease.start());
  if (::getppid() == parent_pid) processes.start_command();
  if (!wait_for_command(processes, lease, parent_pid, signal_descriptor.get()))
    processes.kill_all();
  if (const Status status = lease.release(); !status)
    return make_error(ErrorCode::fenced, status.error().describe());
  return processes.get_exit_code().value_or(kSignalExitCodeBase + SIGKILL);
}

}  // namespace rackpool::cli
