#include "services/pool_process/watchdog.h"

#include <fcntl.h>
#include <linux/membarrier.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <iostream>

#include "core/base/errors.h"
#include "core/base/waiting.h"
#include "core/fabric/native/server_claim.h"
#include "services/hosts/hang_detector.h"

namespace rackpool::native {
namespace {

namespace fs = std::filesystem;

// Returns the numbers that name the entries of `directory`, which may vanish meanwhile.
std::vector<int> list_numbers(const fs::path& directory) {
  std::vector<int> numbers;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; entry != end; entry.increment(error))
    numbers.push_back(std::stoi(entry->path().filename()));
  return numbers;
}

bool holds_progress_lock(pid_t process_id, const FileDescriptor& progress_file) {
  struct flock lock{.l_type = F_WRLCK};
  return ::fcntl(progress_file.get(), F_GETLK, &lock) == 0 && lock.l_pid == process_id;
}

// Whether a description other than that of `file` holds kServerLock.
bool is_server_lock_held(const FileDescriptor& file) {
  struct flock lock{.l_type = F_WRLCK, .l_start = static_cast<off_t>(kServerLock), .l_len = 1};
  return ::fcntl(file.get(), F_OFD_GETLK, &lock) != 0 || lock.l_type != F_UNLCK;
}

// Returns the description through which the parent holds kServerLock, or an invalid descriptor.
FileDescriptor duplicate_locked_file(const fs::path& pool_file, pid_t parent_id,
                                     const FileDescriptor& parent) {
  // PIDFD_THREAD, from Linux 6.9. A main thread that has exited has no descriptors.
  constexpr int kThreadFlag = O_EXCL;
  const FileDescriptor own_file(::open(pool_file.c_str(), O_RDWR | O_CLOEXEC));
  const fs::path tasks = "/proc/" + std::to_string(parent_id) + "/task";
  for (const int thread_id : list_numbers(tasks)) {
    const FileDescriptor thread(
        static_cast<int>(::syscall(SYS_pidfd_open, thread_id, kThreadFlag)));
    // Another process may have reused `thread_id` before `pidfd_open`.
    if (::tgkill(parent_id, thread_id, 0) != 0) continue;
    for (const int number : list_numbers(tasks / std::to_string(thread_id) / "fd")) {
      FileDescriptor file(static_cast<int>(
          ::syscall(SYS_pidfd_getfd, (thread ? thread : parent).get(), number, 0)));
      std::error_code error;
      if (file && fs::equivalent("/proc/self/fd/" + std::to_string(file.get()), pool_file, error) &&
          !is_server_lock_held(file) && is_server_lock_held(own_file) && ::getppid() == parent_id) {
        return file;
      }
    }
  }
  return {};
}

// Frees kServerLock of a parent that has received SIGKILL, but has a thread that is blocked in the
// kernel. That thread never returns to user space, so it makes no further store.
void release_server_lock(const fs::path& pool_file, pid_t parent_id, const FileDescriptor& parent,
                         const FileDescriptor& progress_file) {
  // After the barrier, each thread that was running has entered the kernel and seen the signal.
  if (::syscall(SYS_membarrier, MEMBARRIER_CMD_GLOBAL, 0, 0) != 0) return;
  // A parent that has suspended the detection may be in the system call that marks the file clean.
  if (!holds_progress_lock(parent_id, progress_file)) return;
  struct flock whole_file{.l_type = F_UNLCK};
  ::fcntl(duplicate_locked_file(pool_file, parent_id, parent).get(), F_OFD_SETLK, &whole_file);
}

Status watch_parent(const std::filesystem::path& pool_file, pid_t parent_id,
                    const FileDescriptor& parent, const FileDescriptor& progress_file) {
  RACKPOOL_ASSIGN(pool, hosts::HostPins::open(pool_file));
  hosts::HangDetector detector(pool);
  bool has_killed = false;
  bool is_parent_killed = false;
  HostTable& table = pool.get_fabric()->get_host_table();
  while (!wait_until_readable(parent, detector.get_poll_interval())) {
    if (is_parent_killed) {
      release_server_lock(pool_file, parent_id, parent, progress_file);
      end_dead_claims(*pool.get_fabric()->get_host(), table, table.load_hosts());
    } else {
      const bool is_parent_watched = holds_progress_lock(parent_id, progress_file);
      if (!detector.poll_progress(progress_file)) continue;
      has_killed = true;
      // Process 1 may get its signal only after `poll_progress` has returned.
      is_parent_killed = is_parent_watched && parent_id != 1;
    }
  }
  end_dead_claims(*pool.get_fabric()->get_host(), table, table.load_hosts());
  if (!has_killed) return {};
  return make_error(ErrorCode::timeout, "the pool process hung, and was killed");
}

}  // namespace

Result<std::unique_ptr<Watchdog>> Watchdog::start(const std::filesystem::path& pool_file,
                                                  const FileDescriptor& progress_file) {
  const pid_t parent_id = ::getpid();
  const FileDescriptor parent = open_process(parent_id);
  const pid_t process_id = parent && progress_file ? ::fork() : -1;
  if (process_id < 0) return make_system_error("cannot start the pool process's watchdog");
  if (process_id > 0) {
    // Yama otherwise denies a child `pidfd_getfd`, and the ptrace that kills process 1.
    ::prctl(PR_SET_PTRACER, process_id);
    return std::unique_ptr<Watchdog>(new Watchdog(process_id));
  }
  // A signal for the pool process's name or group must not reach this one.
  ::prctl(PR_SET_NAME, "pool-watchdog");
  ::strncpy(program_invocation_name, "pool-watchdog", ::strlen(program_invocation_name));
  ::setpgid(0, 0);
  const Status status = watch_parent(pool_file, parent_id, parent, progress_file);
  if (!status) std::cerr << "pool-watchdog: " << status.error().message << '\n';
  ::_exit(status ? EXIT_SUCCESS : EXIT_FAILURE);
}

Watchdog::~Watchdog() {
  ::kill(process_id_, SIGKILL);
  ::waitpid(process_id_, nullptr, 0);
}

}  // namespace rackpool::native
