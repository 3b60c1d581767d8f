#include "services/support/process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <map>

#include "core/base/errors.h"
#include "core/base/waiting.h"

namespace rackpool {
namespace {

std::map<std::string, FileDescriptor>& get_pinned_programs() {
  static std::map<std::string, FileDescriptor> files_by_path;
  return files_by_path;
}

}  // namespace

void pin_program(const std::filesystem::path& program) {
  FileDescriptor file(::open(program.c_str(), O_PATH | O_CLOEXEC));
  if (file) get_pinned_programs()[program] = std::move(file);
}

Result<Pipe> create_pipe() {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return make_system_error("cannot create a pipe");
  return Pipe{FileDescriptor(ends[0]), FileDescriptor(ends[1])};
}

Result<pid_t> spawn_process(const std::vector<std::string>& arguments,
                            const SpawnOptions& options) {
  std::string program = arguments[0];
  std::vector<int> descriptors = options.descriptors;
  if (get_pinned_programs().contains(program)) {
    descriptors.push_back(get_pinned_programs().at(program).get());
    program = concatenate("/proc/self/fd/", kFirstInheritedDescriptor + options.descriptors.size());
  }
  // The copies lie above every target number, so that no dup2 overwrites a later source.
  const int descriptor_end = kFirstInheritedDescriptor + descriptors.size();
  std::vector<FileDescriptor> copies;
  for (const int source : descriptors) {
    if (!copies.emplace_back(::fcntl(source, F_DUPFD_CLOEXEC, descriptor_end)) && source >= 0)
      return make_system_error("start " + arguments[0]);
  }
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  for (int stream = STDIN_FILENO;
       const int source :
       {options.input_descriptor, options.output_descriptor, options.error_descriptor}) {
    if (source >= 0) ::posix_spawn_file_actions_adddup2(&actions, source, stream);
    ++stream;
  }
  for (int target = kFirstInheritedDescriptor; const FileDescriptor& copy : copies)
    ::posix_spawn_file_actions_adddup2(&actions, copy.get(), target++);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, descriptor_end);
  if (options.is_detached) {
    for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
      ::posix_spawn_file_actions_addopen(&actions, stream, "/dev/null", O_RDWR, 0);
    }
  }

  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  sigset_t signals;
  ::sigemptyset(&signals);
  if (options.blocked_signal != 0) ::sigaddset(&signals, options.blocked_signal);
  ::posix_spawnattr_setsigmask(&attributes, &signals);
  ::sigfillset(&signals);
  ::posix_spawnattr_setsigdefault(&attributes, &signals);
  ::posix_spawnattr_setflags(&attributes,
                             POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF |
                                 (options.is_detached ? POSIX_SPAWN_SETSID : 0) |
                                 (options.has_own_process_group ? POSIX_SPAWN_SETPGROUP : 0));

  std::vector<char*> pointers(arguments.size() + 1);
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    pointers[index] = const_cast<char*>(arguments[index].c_str());
  }
  pid_t pid = 0;
  const int error =
      ::posix_spawnp(&pid, program.c_str(), &actions, &attributes, pointers.data(), environ);
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error == 0) return pid;
  return make_error(ErrorCode::io_error, concatenate("start ", arguments[0], ": ",
                                                     std::generic_category().message(error)));
}

Result<ChildProcess> ChildProcess::spawn(const std::vector<std::string>& arguments,
                                         const SpawnOptions& options) {
  return spawn_process(arguments, options).map([](pid_t pid) { return ChildProcess(pid); });
}

Result<ChildProcess> ChildProcess::fork(const std::function<void()>& run_child) {
  const pid_t parent_pid = ::getpid();
  const pid_t pid = ::fork();
  if (pid < 0) return make_system_error("cannot start a process");
  if (pid > 0) return ChildProcess(pid);
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  // The child must never unwind into the parent's destructors.
  if (::getppid() == parent_pid) [&]() noexcept { run_child(); }();
  ::_exit(1);
}

ChildProcess::~ChildProcess() {
  if (pid_ == 0) return;
  ::kill(pid_, SIGKILL);
  TEMP_FAILURE_RETRY(::waitpid(pid_, nullptr, 0));
}

void ChildProcess::send_signal(int signal_number, int value) const {
  RACKPOOL_ASSERT(pid_ != 0);
  ::sigqueue(pid_, signal_number, sigval{.sival_int = value});
}

std::optional<int> ChildProcess::try_reap(Duration timeout) {
  RACKPOOL_ASSERT(pid_ != 0);
  if (timeout > Duration()) std::ignore = wait_until_readable(open_process(pid_), timeout);
  int status = 0;
  if (::waitpid(pid_, &status, WNOHANG) != pid_) return std::nullopt;
  pid_ = 0;
  return status;
}

Status run_process(const std::vector<std::string>& arguments, std::vector<int> descriptors) {
  RACKPOOL_ASSIGN(
      pid, spawn_process(arguments, {.is_detached = true, .descriptors = std::move(descriptors)}));
  int status = 0;
  TEMP_FAILURE_RETRY(::waitpid(pid, &status, 0));
  if (status == 0) return {};
  return make_error(ErrorCode::io_error, concatenate(arguments.front(), " failed on ",
                                                     arguments.back(), " with status ", status));
}

Status remove_container_files(const std::filesystem::path& path) {
  return run_process({"rm", "-rf", "--one-file-system", "--", path});
}

bool is_signal_ignored(int number) {
  struct sigaction action = {};
  return ::sigaction(number, nullptr, &action) == 0 && action.sa_handler == SIG_IGN;
}

void close_descriptors_except(std::vector<int> kept) {
  const int null_device = ::open("/dev/null", O_RDWR);
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (std::ranges::find(kept, stream) == kept.end()) ::dup2(null_device, stream);
  }
  std::ranges::sort(kept);
  int first = kFirstInheritedDescriptor;
  for (const int number : kept) {
    if (number > first) ::close_range(first, number - 1, 0);
    first = std::max(first, number + 1);
  }
  ::closefrom(first);
}

}  // namespace rackpool
