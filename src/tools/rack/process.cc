#include "tools/rack/process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>

#include "core/base/errors.h"
#include "core/base/waiting.h"
#include "services/daemon/channel.h"
#include "services/support/files.h"
#include "tools/rack/systemd_unit.h"

namespace rackpool::rack {
namespace {

constexpr int kRetiredLockFileBytes = 2;
constexpr int kLockDescriptor = STDERR_FILENO + 1;

// The functions down to execute_detached are async-signal-safe, and set errno when they fail.

bool open_as(const char* path, int flags, int target) {
  const int descriptor = ::open(path, flags, 0600);
  if (descriptor < 0 || descriptor == target) return descriptor == target;
  return ::dup2(descriptor, target) == target && ::close(descriptor) == 0;
}

// Closing any descriptor of the file would release the lock, so only one is ever left open.
void lock_and_execute(const char* lock_file, char* const* arguments) {
  struct flock lock{.l_type = F_WRLCK};
  if (open_as(lock_file, O_RDWR, kLockDescriptor) && ::fcntl(kLockDescriptor, F_SETFD, 0) == 0 &&
      ::fcntl(kLockDescriptor, F_SETLK, &lock) == 0 && ::ftruncate(kLockDescriptor, 0) == 0) {
    ::execv(arguments[0], arguments);
  }
}

void execute_detached(const char* lock_file, const char* log_file, char* const* arguments) {
  sigset_t no_signals;
  ::sigemptyset(&no_signals);
  ::sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  ::signal(SIGTERM, SIG_DFL);
  ::signal(SIGCHLD, SIG_DFL);
  if (::setsid() >= 0 && ::chdir("/") == 0 && open_as("/dev/null", O_RDONLY, STDIN_FILENO) &&
      open_as(log_file, O_WRONLY | O_CREAT | O_APPEND, STDOUT_FILENO) &&
      ::dup2(STDOUT_FILENO, STDERR_FILENO) >= 0 &&
      ::close_range(kLockDescriptor, ~0U, CLOSE_RANGE_CLOEXEC) == 0) {
    lock_and_execute(lock_file, arguments);
  }
}

tl::unexpected<Error> make_start_error(const daemon::ProcessLayout& layout,
                                       const std::string& program) {
  if (errno == EAGAIN && find_process_id(layout).has_value()) {
    return make_error(ErrorCode::conflict,
                      concatenate("a process is already running in ", layout.directory.native()));
  }
  return make_error(ErrorCode::io_error,
                    make_system_error("cannot start " + program).value().message);
}

std::vector<std::filesystem::path> list_thread_directories(pid_t pid) {
  std::vector<std::filesystem::path> directories;
  std::error_code error;
  for (std::filesystem::directory_iterator thread(concatenate("/proc/", pid, "/task"), error), end;
       thread != end; thread.increment(error)) {
    directories.push_back(thread->path());
  }
  return directories;
}

}  // namespace

void signal_child(const ChildProcess& child, int signal_number) {
  if (!child) return;
  if (signal_number == SIGSTOP) return stop_all_threads(child.get_pid());
  child.send_signal(signal_number);
}

void stop_all_threads(pid_t pid) {
  // Stops the process even if its threads cannot be listed.
  ::kill(pid, SIGSTOP);
  for (const std::filesystem::path& thread : list_thread_directories(pid)) {
    ::tgkill(pid, std::stoi(thread.filename()), SIGSTOP);
  }
}

Process::Process(pid_t pid) : pid_(pid), descriptor_(open_process(pid)) {}

std::optional<pid_t> find_process_id(const daemon::ProcessLayout& layout) {
  const FileDescriptor file(::open(layout.get_lock_file().c_str(), O_RDONLY | O_CLOEXEC));
  struct flock lock{.l_type = F_WRLCK};
  if (!file || ::fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return {};
  return lock.l_pid;
}

void record_stop_request(const daemon::ProcessLayout& layout) {
  if (!is_process_retired(layout)) std::ignore = ::truncate(layout.get_lock_file().c_str(), 1);
}

void retire_process(const daemon::ProcessLayout& layout) {
  std::ignore = ::truncate(layout.get_lock_file().c_str(), kRetiredLockFileBytes);
}

bool is_process_retired(const daemon::ProcessLayout& layout) {
  std::error_code error;
  return std::filesystem::file_size(layout.get_lock_file(), error) == kRetiredLockFileBytes;
}

// A stop request precedes the exit, so it is read last.
bool has_process_died(const daemon::ProcessLayout& layout) {
  std::error_code error;
  return !find_process_id(layout) && std::filesystem::file_size(layout.get_lock_file(), error) == 0;
}

Status check_not_running(const daemon::ProcessLayout& layout, std::string_view name) {
  const std::optional<pid_t> pid = find_process_id(layout);
  if (!pid) return {};
  return make_error(ErrorCode::conflict,
                    concatenate(name, " is already running as process ", *pid));
}

Result<std::optional<Process>> Process::find_lock_holder(const daemon::ProcessLayout& layout) {
  while (const std::optional<pid_t> pid = find_process_id(layout)) {
    Process process(*pid);
    if (!process.descriptor_ && errno != ESRCH) {
      return make_system_error(
          concatenate("cannot open the process that runs in ", layout.directory.native()));
    }
    // The pid could have been reused between the first query and pidfd_open.
    if (process.descriptor_ && find_process_id(layout) == pid) return process;
  }
  return std::nullopt;
}

Result<Process> Process::spawn_detached(const daemon::ProcessLayout& layout,
                                        const std::vector<std::string>& arguments) {
  const std::vector<char*> argument_vector = make_argument_vector(arguments);
  const std::string lock_file = layout.get_lock_file();
  const std::string log_file = layout.get_log_file();
  std::array<int, 2> pipe_ends{};
  if (::pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return make_system_error("cannot create a pipe");
  const FileDescriptor error_reader(pipe_ends[0]);
  // The child's copy must survive the redirection of its first descriptors.
  FileDescriptor error_writer(
      ::fcntl(FileDescriptor(pipe_ends[1]).get(), F_DUPFD_CLOEXEC, kLockDescriptor + 1));
  const pid_t pid = ::fork();
  if (pid < 0) return make_start_error(layout, arguments[0]);
  if (pid == 0) {
    execute_detached(lock_file.c_str(), log_file.c_str(), argument_vector.data());
    const int error_number = errno;
    std::ignore = ::write(error_writer.get(), &error_number, sizeof error_number);
    ::_exit(EXIT_FAILURE);
  }
  error_writer = {};
  Process process(pid);
  if (!process.descriptor_) return make_start_error(layout, arguments[0]);
  int error_number = 0;
  if (TEMP_FAILURE_RETRY(::read(error_reader.get(), &error_number, sizeof error_number)) == 0) {
    remove_unit_record(layout);
    return process;
  }
  ::waitpid(pid, nullptr, 0);
  errno = error_number;
  return make_start_error(layout, arguments[0]);
}

Status replace_this_process(const daemon::ProcessLayout& layout,
                            const std::vector<std::string>& arguments) {
  record_unit(layout);
  lock_and_execute(layout.get_lock_file().c_str(), make_argument_vector(arguments).data());
  return make_start_error(layout, arguments[0]);
}

std::vector<Process> Process::list_children() const {
  std::vector<Process> children;
  std::error_code error;
  const std::filesystem::directory_iterator end;
  for (std::filesystem::directory_iterator task(concatenate("/proc/", pid_, "/task"), error);
       task != end; task.increment(error)) {
    std::ifstream child_ids(task->path() / "children");
    for (pid_t child_id = 0; child_ids >> child_id;) {
      if (Process child(child_id); child.descriptor_) children.push_back(std::move(child));
    }
  }
  // Otherwise the directory may have been that of another process.
  if (!has_pid()) children.clear();
  return children;
}

Status Process::send_signal(int signal_number) const {
  if (::syscall(SYS_pidfd_send_signal, descriptor_.get(), signal_number, nullptr, 0) == 0) {
    // The pidfd has just shown that `pid_` still refers to this process.
    if (signal_number == SIGSTOP) stop_all_threads(pid_);
    return {};
  }
  if (errno == ESRCH) return {};
  return make_system_error(concatenate("cannot signal process ", pid_));
}

bool Process::wait_for_exit(TimePoint deadline) const {
  const Duration timeout = deadline - std::chrono::steady_clock::now();
  if (!daemon::wait_for_events(descriptor_.get(), POLLIN, std::max(timeout, Duration()))) {
    return false;
  }
  siginfo_t exit_status;
  ::waitid(P_PIDFD, descriptor_.get(), &exit_status, WEXITED | WNOHANG);
  return true;
}

bool Process::has_pid() const {
  return ::syscall(SYS_pidfd_send_signal, descriptor_.get(), 0, nullptr, 0) == 0;
}

bool Process::is_stopped() const {
  return std::ranges::all_of(list_thread_directories(pid_), [](const auto& thread) {
    const Result<std::string> fields = daemon::read_file(thread / "stat");
    // The state follows the thread's name, which is in parentheses.
    return !fields || fields->compare(fields->rfind(')') + 1, 3, " T ") == 0;
  });
}

std::vector<char*> make_argument_vector(const std::vector<std::string>& arguments) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (const std::string& argument : arguments) {
    pointers.push_back(const_cast<char*>(argument.c_str()));
  }
  pointers.push_back(nullptr);
  return pointers;
}

std::filesystem::path get_sibling_program(std::string_view name) {
  std::error_code error;
  return std::filesystem::read_symlink("/proc/self/exe", error).parent_path() / name;
}

}  // namespace rackpool::rack
