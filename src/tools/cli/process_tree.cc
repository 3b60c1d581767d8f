#include "tools/cli/process_tree.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <fstream>
#include <iostream>

#include "core/base/errors.h"
#include "tools/rack/process.h"

namespace rackpool::cli {
namespace {

// The shell's conventions.
constexpr int kCannotExecuteExitCode = 126;
constexpr int kNoSuchProgramExitCode = 127;

constexpr long kTraceOptions =
    PTRACE_O_EXITKILL | PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK | PTRACE_O_TRACECLONE;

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

}  // namespace

Result<ProcessTree> ProcessTree::create(const std::vector<std::string>& arguments,
                                        const sigset_t& signal_mask, bool is_traced) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return make_system_error("cannot create a pipe");
  const FileDescriptor reader(ends[0]);
  FileDescriptor writer(ends[1]);
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
  // A fork would be traced by the tracer of this process, such as an outer `rackpool lock`.
  const auto pid = static_cast<pid_t>(::syscall(
      SYS_clone, SIGCHLD | (is_traced ? CLONE_UNTRACED : 0), nullptr, nullptr, nullptr, nullptr));
  if (pid < 0) return make_system_error("cannot start the command");
  if (pid == 0) {
    writer = {};
    execute_command(arguments, signal_mask, reader.get());
  }
  if (is_traced && ::ptrace(PTRACE_SEIZE, pid, nullptr, kTraceOptions) != 0) {
    return make_system_error("cannot trace the command (see --no-trace)");
  }
  return ProcessTree(pid, std::move(writer));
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
  }
  return true;
}

void ProcessTree::resume_thread(pid_t thread_id, int status) {
  const int event = status >> 16;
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
    std::ifstream children("/proc/thread-self/children");
    for (pid_t pid = 0; children >> pid;) ::kill(pid, SIGKILL);
  } while (handle_event(0));
}

}  // namespace rackpool::cli
