// rackpool lock: runs a command while the node holds a rack-wide lock for this process.

#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <iostream>

#include "cli/command.h"
#include "cli/table.h"
#include "daemon/client.h"

namespace rackpool::cli {
namespace {

// The shell's conventions.
constexpr int kCannotExecuteExitCode = 126;
constexpr int kNoSuchProgramExitCode = 127;
constexpr int kSignalExitCodeBase = 128;

// The lock is released when this process dies, so the child must not outlive it.
Result<pid_t> start_child(std::vector<std::string> arguments, const sigset_t& signal_mask) {
  const pid_t parent_pid = ::getpid();
  const pid_t pid = ::fork();
  if (pid < 0) return make_system_error("cannot start the command");
  if (pid > 0) return pid;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent_pid) ::_exit(EXIT_FAILURE);
  ::sigprocmask(SIG_SETMASK, &signal_mask, nullptr);
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](auto& text) { return text.data(); });
  ::execvp(pointers[0], pointers.data());
  const Error error = make_system_error("cannot run " + arguments[0]).value();
  std::cerr << "rackpool: " << error.message << '\n';
  ::_exit(error.code == ErrorCode::not_found ? kNoSuchProgramExitCode : kCannotExecuteExitCode);
}

// Handles one pending signal. Returns the child's exit code if it has exited.
std::optional<int> handle_signal(int signal_descriptor, pid_t child_pid) {
  signalfd_siginfo signal{};
  if (::read(signal_descriptor, &signal, sizeof signal) != sizeof signal) return std::nullopt;
  // The terminal signals the whole process group, so the child has had those signals already.
  if (signal.ssi_signo != SIGCHLD && signal.ssi_code != SI_KERNEL) {
    ::kill(child_pid, static_cast<int>(signal.ssi_signo));
  }
  int status = 0;
  if (::waitpid(child_pid, &status, WNOHANG) != child_pid) return std::nullopt;
  return WIFEXITED(status) ? WEXITSTATUS(status) : kSignalExitCodeBase + WTERMSIG(status);
}

class LockCommand : public Command {
 public:
  void add_options(CLI::App& parser) override {
    parser.add_option("NAME", name_, "The lock's name; each tenant has its own locks")->required();
    add_duration_option(parser, "--timeout", timeout_, "Fail if the lock is not free in time");
    parser.add_flag("--terminate-on-loss", terminates_on_loss_,
                    "Send SIGTERM to COMMAND as soon as the loss of the lock is known");
    parser.footer(
        "rackpool lock NAME -- COMMAND... exits with the code of COMMAND, or with 4 if the lock\n"
        "was lost meanwhile. COMMAND gets the lock's fencing token in $RACKPOOL_FENCING_TOKEN.");
  }

  [[nodiscard]] bool accepts_trailing_arguments() const override { return true; }

  Result<int> execute(const GlobalOptions& options) override {
    if (options.trailing_arguments.empty()) {
      return make_error(ErrorCode::invalid_argument,
                        "COMMAND is required: rackpool lock NAME -- COMMAND...");
    }
    RACKPOOL_ASSIGN(client, daemon::Client::connect({options.rack_directory}, options.node_id));
    RACKPOOL_ASSIGN(grant, client.call({{"operation", "lock"},
                                        {"tenant", options.tenant},
                                        {"key", name_},
                                        {"timeout_ns", timeout_.count()}}));
    ::setenv("RACKPOOL_FENCING_TOKEN", grant.at("fencing_token").dump().c_str(), 1);
    RACKPOOL_ASSIGN(exit_code, run_child(options.trailing_arguments, client));
    if (hold_status_) hold_status_ = client.call({{"operation", "unlock"}}).map([](auto&&) {});
    if (hold_status_) return exit_code;
    return make_error(ErrorCode::fenced, concatenate("lock '", escape_text(name_),
                                                     "' was lost while the command ran: ",
                                                     hold_status_.error().describe()));
  }

 private:
  // Returns the child's exit code, and records a loss of the lock in `hold_status_`.
  Result<int> run_child(const std::vector<std::string>& arguments, daemon::Client& client) {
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
    RACKPOOL_ASSIGN(child_pid, start_child(arguments, previous_mask));
    std::optional<int> exit_code;
    while (!exit_code) {
      std::array<pollfd, 2> sources{{{signal_descriptor.get(), POLLIN},
                                     {hold_status_ ? client.get_descriptor() : -1, POLLIN}}};
      ::poll(sources.data(), sources.size(), -1);
      if (sources[1].revents != 0) {
        hold_status_ = client.receive_result_if_ready().map([](auto&&) {});
        if (!hold_status_ && terminates_on_loss_) ::kill(child_pid, SIGTERM);
      }
      if (sources[0].revents != 0) exit_code = handle_signal(signal_descriptor.get(), child_pid);
    }
    ::sigprocmask(SIG_SETMASK, &previous_mask, nullptr);
    return *exit_code;
  }

  std::string name_;
  Duration timeout_ = Duration::max();
  bool terminates_on_loss_ = false;
  Status hold_status_;
};

const CommandRegistration<LockCommand> registration("lock", CommandGroup::data,
                                                    "Run a command under a rack-wide lock");

}  // namespace
}  // namespace rackpool::cli
