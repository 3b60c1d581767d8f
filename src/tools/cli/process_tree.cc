#include "tools/cli/process_tree.h"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <fstream>
#include <iostream>
#include <iterator>

#include "core/base/errors.h"
#include "services/support/process.h"
#include "tools/rack/process.h"

namespace rackpool::cli {
namespace {

// The shell's conventions.
constexpr int kCannotExecuteExitCode = 126;
constexpr int kNoSuchProgramExitCode = 127;

constexpr long kTraceOptions = PTRACE_O_EXITKILL | PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK |
                               PTRACE_O_TRACECLONE | PTRACE_O_TRACEEXEC | PTRACE_O_TRACEEXIT;

[[noreturn]] void execute_command(const std::vector<std::string>& arguments,
                                  const sigset_t& signal_mask, int start_pipe) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (char byte = 0; ::read(start_pipe, &byte, 1) != 1) ::_exit(EXIT_FAILURE);
  ::sigprocmask(SIG_SETMASK, &signal_mask, nullptr);
  ::execvp(arguments[0].c_str(), rack::make_argument_vector(arguments).data());
  const Error error = make_system_error("cannot run " + arguments[0]).value();
  std::cerr << "rackpool: " << error.message << '\n';
  ::_exit(error.code == ErrorCode::not_found ? kNoSuchProgramExitCode : kCannotExecuteExitCode);
}

std::set<pid_t> list_children() {
  std::ifstream file("/proc/thread-self/children");
  return {std::istream_iterator<pid_t>(file), std::istream_iterator<pid_t>()};
}

}  // namespace

bool has_children() {
  siginfo_t event{};
  return ::waitid(P_ALL, 0, &event, WEXITED | WNOHANG | WNOWAIT | __WALL) == 0;
}

Result<ProcessTree> ProcessTree::create(const std::vector<std::string>& arguments,
                                        const sigset_t& signal_mask) {
  RACKPOOL_ASSIGN(pipe, create_pipe());
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  // A fork would be traced by the tracer of this process, such as an outer `rackpool lock`.
  const auto pid = static_cast<pid_t>(
      ::syscall(SYS_clone, SIGCHLD | CLONE_UNTRACED, nullptr, nullptr, nullptr, nullptr));
  if (pid < 0) return make_system_error("cannot start the command");
  if (pid == 0) {
    pipe.writer = {};
    execute_command(arguments, signal_mask, pipe.reader.get());
  }
  if (::ptrace(PTRACE_SEIZE, pid, nullptr, kTraceOptions) != 0) {
    return make_system_error(
        "cannot trace the command; 'rackpool lock' needs ptrace to end its descendants");
  }
  return ProcessTree(pid, std::move(pipe.writer));
}

void ProcessTree::start_command() {
  const FileDescriptor pipe = std::move(start_pipe_);
  if (pipe) std::ignore = ::write(pipe.get(), "", 1);
}

void ProcessTree::handle_events() {
  // A bound, so that a command that forks without pause cannot starve the caller's other work.
  constexpr int kMaxEventCount = 64;
  for (int count = 0; count < kMaxEventCount; ++count) {
    if (!handle_event(WNOHANG)) return;
  }
  ::raise(SIGCHLD);
}

bool ProcessTree::handle_event(int options) {
  int status = 0;
  const pid_t thread_id = ::waitpid(-1, &status, __WALL | options);
  if (thread_id <= 0) return false;
  if (WIFSTOPPED(status)) {
    resume_thread(thread_id, status);
    return true;
  }
  thread_ids_.erase(thread_id);
  if (thread_id == command_pid_) {
    exit_code_ = WIFEXITED(status) ? WEXITSTATUS(status) : kSignalExitCodeBase + WTERMSIG(status);
    was_command_signalled_ = WIFSIGNALED(status);
  }
  return true;
}

void ProcessTree::resume_thread(pid_t thread_id, int status) {
  const int event = status >> 16;
  // A main thread that exits before the others is a zombie, which could never be detached.
  if (event == PTRACE_EVENT_EXIT) {
    if (::ptrace(PTRACE_DETACH, thread_id, nullptr, nullptr) == 0) thread_ids_.erase(thread_id);
    return;
  }
  // An exec gives a thread the id of its main thread.
  thread_ids_.insert(thread_id);
  if (unsigned long child_id = 0;
      event != 0 && event != PTRACE_EVENT_STOP &&
      ::ptrace(PTRACE_GETEVENTMSG, thread_id, nullptr, &child_id) == 0) {
    thread_ids_.insert(static_cast<pid_t>(child_id));
  }
  // A stop by job control lasts until SIGCONT. Without an event, the thread is receiving a signal.
  const bool is_group_stop = event == PTRACE_EVENT_STOP && WSTOPSIG(status) != SIGTRAP;
  const auto request = is_group_stop ? PTRACE_LISTEN : PTRACE_CONT;
  const long signal_number = event == 0 ? WSTOPSIG(status) : 0;
  ::ptrace(is_releasing_ ? PTRACE_DETACH : request, thread_id, nullptr, signal_number);
}

// The request fails for a thread that this process does not trace.
void ProcessTree::interrupt_threads() {
  std::erase_if(thread_ids_,
                [](pid_t id) { return ::ptrace(PTRACE_INTERRUPT, id, nullptr, nullptr) != 0; });
}

bool ProcessTree::try_release() {
  is_releasing_ = true;
  interrupt_threads();
  return thread_ids_.empty();
}

// A subreaper inherits the children of each process that it kills. The id of a child or of a traced
// thread cannot be reused before this process has waited for it, so no other process is signalled.
void ProcessTree::kill_all() {
  do {
    handle_events();
    interrupt_threads();
    for (const pid_t id : thread_ids_) ::kill(id, SIGKILL);
    thread_ids_.clear();
    for (const pid_t pid : list_children()) ::kill(pid, SIGKILL);
  } while (handle_event(0));
}

}  // namespace rackpool::cli
