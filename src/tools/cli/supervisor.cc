#include "tools/cli/supervisor.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <array>
#include <fstream>

#include "core/base/errors.h"
#include "core/base/priority_boost.h"
#include "services/support/clock.h"
#include "services/support/process.h"
#include "tools/cli/group_signal_detector.h"
#include "tools/cli/process_tree.h"
#include "tools/cli/signal_deduplicator.h"

namespace rackpool::cli {
namespace {

using namespace std::chrono_literals;

// How long the client's exit waits for the release of a thread in uninterruptible sleep.
constexpr Duration kReleaseTimeout = 1s;
constexpr timespec kTracerPollInterval{.tv_nsec = Duration(100ms).count()};

bool is_stop_signal(int number) {
  return number == SIGTSTP || number == SIGTTIN || number == SIGTTOU;
}

// Blocks all signals but `excluded_numbers`, and returns a descriptor that receives them.
Result<FileDescriptor> receive_signals_except(std::initializer_list<int> excluded_numbers) {
  sigset_t signals;
  ::sigfillset(&signals);
  for (const int number : excluded_numbers) ::sigdelset(&signals, number);
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);
  FileDescriptor descriptor(::signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
  if (!descriptor) return make_system_error("cannot create a signalfd");
  return descriptor;
}

// Whether the terminal has sent `signal` to the whole process group, and so to the command too.
bool is_terminal_group_signal(const signalfd_siginfo& signal) {
  const int number = static_cast<int>(signal.ssi_signo);
  // A hangup reaches only the session leader.
  return signal.ssi_code == SI_KERNEL &&
         (number == SIGINT || number == SIGQUIT || number == SIGWINCH ||
          (number == SIGHUP && ::getsid(0) != ::getpid()));
}

// Returns the value of the field `name` in /proc/`pid`/status.
std::string read_status_field(pid_t pid, std::string_view name) {
  std::ifstream file(concatenate("/proc/", std::to_string(pid), "/status"));
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(concatenate(name, ":\t"))) return line.substr(name.size() + 2);
  }
  return {};
}

bool is_process_stopped(pid_t pid) {
  const std::string state = read_status_field(pid, "State");
  return state.starts_with('T') || state.starts_with('t');
}

bool has_tracer() {
  const std::string tracer_pid = read_status_field(::getpid(), "TracerPid");
  return !tracer_pid.empty() && tracer_pid != "0";
}

// Forwards signals to `signal_pipe` until `exit_pipe` is readable. As signals, they could merge
// with the supervisor's own. Returns only if a signal has killed the supervisor.
void exit_with_supervisor(pid_t supervisor_pid, int signal_descriptor, int signal_pipe,
                          int exit_pipe) {
  std::array<pollfd, 2> sources{{{signal_descriptor, POLLIN}, {exit_pipe, POLLIN}}};
  while (sources[1].revents == 0) {
    ::poll(sources.data(), sources.size(), -1);
    for (signalfd_siginfo signal{}; ::read(signal_descriptor, &signal, sizeof signal) > 0;) {
      if (is_terminal_group_signal(signal)) continue;
      std::ignore = ::write(signal_pipe, &signal, sizeof signal);
      // As the kernel does, so that a stopped command handles the hangup.
      if (signal.ssi_signo == SIGHUP && signal.ssi_code == SI_KERNEL) {
        signal.ssi_signo = SIGCONT;
        std::ignore = ::write(signal_pipe, &signal, sizeof signal);
        ::kill(supervisor_pid, SIGCONT);
      }
    }
  }
  if (unsigned char exit_code = 0; ::read(exit_pipe, &exit_code, 1) == 1) ::_exit(exit_code);
  int status = 0;
  if (::waitpid(supervisor_pid, &status, 0) == supervisor_pid && WIFEXITED(status))
    ::_exit(WEXITSTATUS(status));
}

class Supervisor {
 public:
  Supervisor(ProcessTree& processes, pid_t client_pid, int signal_descriptor, int signal_pipe)
      : processes_(processes),
        client_pid_(client_pid),
        signal_descriptor_(signal_descriptor),
        signal_pipe_(signal_pipe) {}

  // Returns true if the command has exited normally.
  bool wait_for_command(LockLease& lease) {
    // A command that job control has stopped keeps its lock.
    const auto is_paused = [this] { return !is_job_stopped_ && is_process_stopped(client_pid_); };
    while (::getppid() == client_pid_ && lease.renew(is_paused)) {
      std::array<pollfd, 3> sources{
          {{signal_descriptor_, POLLIN}, {signal_pipe_, POLLIN}, {lease.get_descriptor(), POLLIN}}};
      const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(lease.get_renewal_delay());
      ::poll(sources.data(), sources.size(), std::max<int>(timeout.count(), 0));
      if (!receive_signals()) continue;
      processes_.handle_events();
      if (const std::optional<int> exit_code = processes_.get_exit_code()) {
        return !processes_.was_command_signalled() && !is_terminating_ &&
               !(is_interrupted_ && *exit_code != 0);
      }
    }
    return false;
  }

 private:
  // Returns whether there was a signal.
  bool receive_signals() {
    signalfd_siginfo client_signal{};
    const bool has_client_signal = ::read(signal_pipe_, &client_signal, sizeof client_signal) > 0;
    // A signal to the group has reached this process before the client, so it is handled first.
    bool has_own_signal = false;
    signalfd_siginfo signal{};
    // The bound keeps a flood of signals from delaying the lease's renewal.
    for (int count = 0; count < NSIG && ::read(signal_descriptor_, &signal, sizeof signal) > 0;
         ++count) {
      has_own_signal = true;
      handle_own_signal(signal);
    }
    if (has_client_signal) handle_client_signal(client_signal);
    return has_client_signal || has_own_signal;
  }

  void handle_own_signal(const signalfd_siginfo& signal) {
    const int number = static_cast<int>(signal.ssi_signo);
    record_signal(number);
    // Job control signals the whole process group.
    if (number == SIGCHLD || number == SIGCONT || is_stop_signal(number)) return;
    const bool is_for_group = group_signal_detector_.consume_group_signal(number);
    if (is_terminal_group_signal(signal)) return;
    if (deduplicator_.add_supervisor_copy({number, signal.ssi_pid}, is_for_group,
                                          get_system_clock().get_time()))
      forward_signal(number);
  }

  void handle_client_signal(const signalfd_siginfo& signal) {
    const int number = static_cast<int>(signal.ssi_signo);
    record_signal(number);
    const std::optional<pid_t> pid = processes_.get_command_pid();
    const bool is_command_in_group = pid && ::getpgid(*pid) == ::getpgrp();
    if (deduplicator_.add_client_copy({number, signal.ssi_pid}, is_command_in_group,
                                      get_system_clock().get_time()))
      forward_signal(number);
  }

  void record_signal(int number) {
    if (!is_signal_ignored(number)) {
      is_terminating_ |= number == SIGTERM;
      is_interrupted_ |= number == SIGHUP || number == SIGINT || number == SIGQUIT;
      is_job_stopped_ |= is_stop_signal(number);
    }
    if (number == SIGCONT) is_job_stopped_ = false;
  }

  void forward_signal(int number) const {
    const std::optional<pid_t> pid = processes_.get_command_pid();
    if (pid && number != SIGPIPE) ::kill(*pid, number);
  }

  ProcessTree& processes_;
  pid_t client_pid_;
  int signal_descriptor_;
  int signal_pipe_;
  GroupSignalDetector group_signal_detector_;
  SignalDeduplicator deduplicator_;
  bool is_job_stopped_ = false;
  bool is_terminating_ = false;
  // Whether a signal has arrived that a command may handle without exiting.
  bool is_interrupted_ = false;
};

// Stops tracing the background processes. A supervisor that is traced itself, as under an outer
// `rackpool lock`, waits for its own release, so that the death of its tracer still kills them.
// Before a long wait it sends `exit_code` to the client, and the call then does not return.
void release_background_processes(ProcessTree& processes, int exit_pipe, unsigned char exit_code) {
  const auto deadline = std::chrono::steady_clock::now() + kReleaseTimeout;
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGCHLD);
  bool has_sent_exit_code = false;
  while (has_children()) {
    const bool is_nested = has_tracer();
    if (!is_nested && processes.try_release()) break;
    if (!has_sent_exit_code && (is_nested || std::chrono::steady_clock::now() >= deadline)) {
      close_descriptors_except({exit_pipe});
      std::ignore = ::chdir("/");
      std::ignore = ::write(exit_pipe, &exit_code, 1);
      has_sent_exit_code = true;
    }
    ::sigtimedwait(&signals, nullptr, &kTracerPollInterval);
    processes.handle_events();
  }
  if (has_sent_exit_code) ::_exit(EXIT_SUCCESS);
}

}  // namespace

Result<int> supervise_command(const std::vector<std::string>& arguments, LockLease& lease) {
  sigset_t previous_mask;
  ::sigprocmask(SIG_BLOCK, nullptr, &previous_mask);
  ::signal(SIGCHLD, SIG_DFL);
  RACKPOOL_ASSIGN(client_signals,
                  receive_signals_except({SIGCHLD, SIGCONT, SIGTSTP, SIGTTIN, SIGTTOU}));
  RACKPOOL_ASSIGN(exit_pipe, create_pipe());
  // Both processes keep both ends open, so neither gets SIGPIPE or the end of the input.
  RACKPOOL_ASSIGN(signal_pipe, create_pipe());
  for (const int end : {signal_pipe.reader.get(), signal_pipe.writer.get()})
    ::fcntl(end, F_SETFL, O_NONBLOCK);

  const pid_t client_pid = ::getpid();
  const pid_t supervisor_pid = ::fork();
  if (supervisor_pid < 0) return make_system_error("cannot start the command");
  if (supervisor_pid > 0) {
    const ScopedPriorityBoost boost;
    exit_pipe.writer = {};
    exit_with_supervisor(supervisor_pid, client_signals.get(), signal_pipe.writer.get(),
                         exit_pipe.reader.get());
    return make_error(ErrorCode::fenced,
                      "its supervising process was killed, or stopped for too long");
  }
  RACKPOOL_ASSIGN(signals, receive_signals_except({}));
  ::prctl(PR_SET_PDEATHSIG, SIGCHLD);

  RACKPOOL_ASSIGN(processes, ProcessTree::create(arguments, previous_mask));
  // Its child process must exist before the command starts, and must not count as a background
  // process.
  std::optional<Supervisor> supervisor(std::in_place, processes, client_pid, signals.get(),
                                       signal_pipe.reader.get());
  std::optional<ScopedPriorityBoost> boost(std::in_place);
  RACKPOOL_TRY(lease.start());
  if (::getppid() == client_pid) processes.start_command();
  const bool is_normal_exit = supervisor->wait_for_command(lease);
  if (!is_normal_exit) processes.kill_all();
  const Status status = lease.release();
  boost.reset();
  supervisor.reset();
  const int exit_code = processes.get_exit_code().value_or(kSignalExitCodeBase + SIGKILL);
  if (!status) {
    processes.kill_all();
    return make_error(ErrorCode::fenced, status.error().describe());
  }
  release_background_processes(processes, exit_pipe.writer.get(), exit_code);
  return exit_code;
}

}  // namespace rackpool::cli
