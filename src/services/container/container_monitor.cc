#include "services/container/container_monitor.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <fstream>
#include <iostream>

#include "core/base/errors.h"
#include "services/container/container_streams.h"

namespace rackpool::mount {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kSignalExitCodeBase = 128;
// How long a fatal signal waits for runc's exit, or for the last output of a finished container.
constexpr auto kFatalSignalTimeout = std::chrono::seconds(5);
constexpr int kPollIntervalMs = 100;

// Returns the exit code of the child `pid`, if it has ended.
std::optional<int> try_reap(pid_t pid) {
  int status = 0;
  if (::waitpid(pid, &status, WNOHANG) != pid) return std::nullopt;
  return WIFSIGNALED(status) ? kSignalExitCodeBase + WTERMSIG(status) : WEXITSTATUS(status);
}

bool is_stop_signal(int number) { return number == SIGTSTP || number == SIGTTIN; }

// Whether the signal would end a process that has no handler for it.
bool is_fatal(int number) {
  return !is_stop_signal(number) && number != SIGCONT && number != SIGURG && number != SIGWINCH &&
         !is_signal_ignored(number);
}

// Whether process `pid` has yet to execute its command. runc may exit before that `execve` does.
bool is_runc_init(pid_t pid) {
  std::string name;
  std::getline(std::ifstream(concatenate("/proc/", pid, "/comm")), name);
  return name.starts_with("runc:[");
}

// Whether process `pid` has executed its command, and catches, blocks or ignores signal `number`.
// Process 1 of a namespace discards a signal that has the default action.
bool has_signal_disposition(pid_t pid, int number) {
  if (is_runc_init(pid)) return false;
  std::ifstream status(concatenate("/proc/", pid, "/status"));
  for (std::string line; std::getline(status, line);) {
    const std::string name = line.substr(0, line.find('\t'));
    if (name != "SigBlk:" && name != "SigIgn:" && name != "SigCgt:") continue;
    if ((std::strtoull(&line[name.size()], nullptr, 16) >> (number - 1) & 1) != 0) return true;
  }
  return false;
}

class ContainerMonitor {
 public:
  explicit ContainerMonitor(const RuncInvocation& runc) : runc_(runc) {}

  Result<int> run_container(const sigset_t& signals) {
    const FileDescriptor signal_file(::signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
    if (!signal_file || ::prctl(PR_SET_CHILD_SUBREAPER, 1) != 0)
      return make_system_error("prepare for the container's signals");
    // With this variable, runc would wait for a notification from the container.
    ::unsetenv("NOTIFY_SOCKET");
    RACKPOOL_ASSIGN(pid, streams_.spawn_runc(runc_.arguments,
                                             {.descriptors = {runc_.inherited_descriptor.get()},
                                              .has_own_process_group = true}));
    runc_pid_ = pid;
    while (true) {
      std::array<pollfd, 2> entries{{{.fd = signal_file.get(), .events = POLLIN},
                                     {.fd = streams_.get_console_descriptor(), .events = POLLIN}}};
      ::poll(entries.data(), entries.size(),
             runc_.has_terminal || fatal_signal_ ? kPollIntervalMs : -1);
      if (entries[1].revents != 0) {
        RACKPOOL_TRY(streams_.receive_terminal());
        continue;
      }
      read_signals(signal_file);
      if (fatal_signal_ && Clock::now() >= fatal_signal_->deadline)
        return kSignalExitCodeBase + fatal_signal_->number;
      RACKPOOL_TRY(reap_children());
      if (runc_pid_ == 0 && !has_pending_terminal()) {
        if (container_pid_ != 0 && is_starting_) {
          read_signals(signal_file);
          if (runc_.has_terminal && fatal_signal_)
            return kSignalExitCodeBase + fatal_signal_->number;
          if (runc_.has_terminal) RACKPOOL_TRY(run_process(runc_.start_arguments));
          read_signals(signal_file);
          if (fatal_signal_ && !has_signal_disposition(container_pid_, fatal_signal_->number))
            return kSignalExitCodeBase + fatal_signal_->number;
          fatal_signal_.reset();
          is_starting_ = false;
          // `read_signals` may have consumed the container's SIGCHLD.
          RACKPOOL_TRY(reap_children());
        }
        if (const std::optional<int> number = find_signal_before_execve())
          return kSignalExitCodeBase + *number;
        forward_signals();
      }
      if (exit_code_) streams_.close_terminal_slave();
      streams_.update_terminal();
      if (const std::optional<Status> status = streams_.get_output_status();
          exit_code_ && status && !has_pending_terminal()) {
        if (*exit_code_ == 0) RACKPOOL_TRY(*status);
        if (!*status) std::cerr << "rackpool: " << status->error().describe() << '\n';
        return *exit_code_;
      }
    }
  }

 private:
  // One that no process of the container has received.
  struct FatalSignal {
    int number;
    Clock::time_point deadline;
  };

  // A successful runc has sent the terminal, which may hold the whole output of a short command.
  [[nodiscard]] bool has_pending_terminal() const {
    return has_started_ && streams_.get_console_descriptor() >= 0;
  }

  void read_signals(const FileDescriptor& signal_file) {
    for (signalfd_siginfo signal{}; ::read(signal_file.get(), &signal, sizeof signal) > 0;)
      receive_signal(signal);
  }

  void receive_signal(const signalfd_siginfo& signal) {
    const int number = static_cast<int>(signal.ssi_signo);
    if (number == SIGCHLD) return;
    pending_signals_.push_back(signal);
    if ((container_pid_ != 0 && !is_starting_) || fatal_signal_ || !is_fatal(number)) return;
    // A command that has not started has no handler, and as process 1 it would ignore the signal.
    const bool is_before_start = runc_pid_ != 0 && ::access(runc_.state_file.c_str(), F_OK) != 0;
    fatal_signal_ = {number, is_before_start ? Clock::now() : Clock::now() + kFatalSignalTimeout};
  }

  // The container's first process becomes a child of this one when runc exits.
  Status reap_children() {
    if (const std::optional<int> code = runc_pid_ != 0 ? try_reap(runc_pid_) : std::nullopt) {
      runc_pid_ = 0;
      has_started_ = *code == 0;
      // runc removes the container after its own errors, but cannot after a signal.
      if (*code > kSignalExitCodeBase) {
        return make_error(ErrorCode::io_error,
                          concatenate("runc got signal ", *code - kSignalExitCodeBase));
      }
      if (!has_started_) {
        exit_code_ = code;
      } else if (!(std::ifstream(runc_.pid_file) >> container_pid_) || container_pid_ <= 1) {
        return make_error(ErrorCode::io_error, concatenate("no pid in ", runc_.pid_file));
      }
    }
    if (container_pid_ != 0) exit_code_ = try_reap(container_pid_);
    if (exit_code_) container_pid_ = 0;
    return {};
  }

  // Returns a pending fatal signal that runc's init process would turn into exit code 2.
  [[nodiscard]] std::optional<int> find_signal_before_execve() const {
    for (const signalfd_siginfo& signal : pending_signals_) {
      const int number = static_cast<int>(signal.ssi_signo);
      if (container_pid_ != 0 && is_fatal(number) && is_runc_init(container_pid_)) return number;
    }
    return std::nullopt;
  }

  // The container's first process leads a session, so no signal of this job's terminal reaches it.
  void forward_signals() {
    for (const signalfd_siginfo& signal : std::exchange(pending_signals_, {})) {
      const int number = static_cast<int>(signal.ssi_signo);
      if (is_stop_signal(number) && !is_signal_ignored(number)) {
        suspend_job(number);
      } else if (number != SIGWINCH || !runc_.has_terminal) {
        const bool is_from_terminal = signal.ssi_code == SI_KERNEL && !is_signal_ignored(number);
        send_signal(number, /*is_for_group=*/is_from_terminal || number == SIGCONT);
      }
    }
  }

  void send_signal(int number, bool is_for_group) const {
    if (container_pid_ != 0) ::kill(is_for_group ? -container_pid_ : container_pid_, number);
  }

  // Process 1 and an orphaned process group ignore every other stop signal than SIGSTOP.
  void suspend_job(int number) {
    streams_.restore_terminal();
    send_signal(SIGSTOP, /*is_for_group=*/true);
    sigset_t signals;
    ::sigemptyset(&signals);
    ::sigaddset(&signals, number);
    ::raise(number);
    ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
    ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    // It merges with the one that has resumed this process, if that has stopped at all.
    ::kill(::getpid(), SIGCONT);
  }

  const RuncInvocation& runc_;
  ContainerStreams streams_{runc_.has_terminal};
  // Each is 0 unless it names a child that has not been reaped.
  pid_t runc_pid_ = 0;
  pid_t container_pid_ = 0;
  bool has_started_ = false;
  // Until the last runc command has exited.
  bool is_starting_ = true;
  std::optional<int> exit_code_;
  std::vector<signalfd_siginfo> pending_signals_;
  std::optional<FatalSignal> fatal_signal_;
};

}  // namespace

// A write to the terminal from the background raises SIGTTOU only if that is not blocked.
sigset_t block_forwarded_signals() {
  sigset_t signals;
  ::sigfillset(&signals);
  ::sigdelset(&signals, SIGTTOU);
  ::signal(SIGCHLD, SIG_DFL);  // An inherited SIG_IGN would discard the exit codes.
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

Result<int> monitor_container(const RuncInvocation& runc, const sigset_t& signals) {
  return ContainerMonitor(runc).run_container(signals);
}

}  // namespace rackpool::mount
