#include "services/pool_process/executor_supervisor.h"

#include <fcntl.h>
#include <linux/membarrier.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <fstream>
#include <iostream>

#include "core/base/errors.h"
#include "core/base/waiting.h"
#include "core/fabric/transport/native/server_claim.h"
#include "services/hosts/host_pins.h"

namespace rackpool::native {
namespace {

namespace fs = std::filesystem;

// An executor that has not exited two intervals after its SIGKILL is blocked in the kernel.
constexpr timespec kPollInterval{.tv_sec = 0, .tv_nsec = 100'000'000};

// Returns the numbers that name the entries of `directory`, which may vanish meanwhile.
std::vector<int> list_numbers(const fs::path& directory) {
  std::vector<int> numbers;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; entry != end; entry.increment(error))
    numbers.push_back(std::stoi(entry->path().filename()));
  return numbers;
}

bool has_pending_kill(pid_t process_id) {
  std::ifstream status(concatenate("/proc/", process_id, "/status"));
  for (std::string word; status >> word;) {
    if (std::uint64_t mask = 0; word == "ShdPnd:" && status >> std::hex >> mask)
      return (mask >> (SIGKILL - 1) & 1) != 0;
  }
  return false;
}

// Whether descriptor `number` of the thread in `task` is a regular file with a lock of its open
// file description. No other may be duplicated: closing it would release this process's record
// locks.
bool has_description_lock(const fs::path& task, int number) {
  std::error_code error;
  if (!fs::is_regular_file(task / "fd" / std::to_string(number), error) &&
      !fs::is_character_file(task / "fd" / std::to_string(number), error)) {
    return false;
  }
  std::ifstream details(task / "fdinfo" / std::to_string(number));
  for (std::string word; details >> word;) {
    if (word == "OFDLCK" || word == "FLOCK") return true;
  }
  return false;
}

// Frees the locks of an unreaped child that has received SIGKILL, but has a thread that is blocked
// in the kernel. That thread never returns to user space, so it makes no further store. Returns
// whether it found any.
bool try_release_locks(pid_t child_id) {
  // PIDFD_THREAD, from Linux 6.9. A main thread that has exited has no descriptors.
  constexpr int kThreadFlag = O_EXCL;
  // After the barrier, each thread that was running has entered the kernel and seen the signal.
  if (::syscall(SYS_membarrier, MEMBARRIER_CMD_GLOBAL, 0, 0) != 0) return false;
  const FileDescriptor child = open_process(child_id);
  const fs::path tasks = concatenate("/proc/", child_id, "/task");
  bool has_released = false;
  for (const int thread_id : list_numbers(tasks)) {
    const FileDescriptor thread(
        static_cast<int>(::syscall(SYS_pidfd_open, thread_id, kThreadFlag)));
    // Another process may have reused `thread_id` before `pidfd_open`.
    if (::tgkill(child_id, thread_id, 0) != 0) continue;
    const fs::path task = tasks / std::to_string(thread_id);
    for (const int number : list_numbers(task / "fd")) {
      if (!has_description_lock(task, number)) continue;
      const FileDescriptor file(
          static_cast<int>(::syscall(SYS_pidfd_getfd, (thread ? thread : child).get(), number, 0)));
      struct flock whole_file{.l_type = F_UNLCK};
      has_released |=
          ::flock(file.get(), LOCK_UN) == 0 && ::fcntl(file.get(), F_OFD_SETLK, &whole_file) == 0;
    }
  }
  return has_released;
}

// Lets a standby on another host take over.
void confirm_executor_death(const fs::path& pool_file) {
  const Result<hosts::HostPins> pool = hosts::HostPins::open(pool_file);
  if (!pool) return;
  HostTable& table = pool->get_fabric()->get_host_table();
  end_dead_claims(*pool->get_fabric()->get_host(), table, table.load_hosts());
}

Result<pid_t> start_executor(const std::function<int(bool)>& run_executor, bool is_replacement) {
  const pid_t parent_id = ::getpid();
  const pid_t child_id = ::fork();
  if (child_id < 0) return make_system_error("cannot start the pool process's executor");
  if (child_id > 0) return child_id;
  ::prctl(PR_SET_PDEATHSIG, kOrphanSignal);
  if (::getppid() != parent_id) ::_exit(EXIT_FAILURE);
  // A signal for the pool process's name must not reach this process.
  ::prctl(PR_SET_NAME, "pool-executor");
  ::strncpy(program_invocation_name, "pool-executor", ::strlen(program_invocation_name));
  ::_exit(run_executor(is_replacement));
}

class ExecutorWaiter {
 public:
  explicit ExecutorWaiter(const sigset_t& stop_signals) : signals_(stop_signals) {
    sigaddset(&signals_, SIGCHLD);
    std::signal(SIGCHLD, SIG_DFL);
    sigset_t blocked_signals = signals_;
    sigaddset(&blocked_signals, kStopSignal);
    sigaddset(&blocked_signals, kOrphanSignal);
    pthread_sigmask(SIG_BLOCK, &blocked_signals, nullptr);
  }

  // Returns the wait status of `child_id`, or that of SIGKILL once it can no longer reach the pool.
  int wait_for_end(pid_t child_id) {
    for (bool was_killed = false;;) {
      // As the init process of a container, this process also inherits orphans.
      int wait_status = 0;
      for (pid_t ended_id = 0; (ended_id = ::waitpid(-1, &wait_status, WNOHANG)) > 0;) {
        if (ended_id == child_id) return wait_status;
      }
      if (is_stopping_) ::kill(child_id, kStopSignal);
      if (const int number = sigtimedwait(&signals_, nullptr, &kPollInterval); number > 0) {
        is_stopping_ |= number != SIGCHLD;
        continue;
      }
      // A stopping executor may be in the system call that marks the file as clean.
      if (std::exchange(was_killed, has_pending_kill(child_id)) && !is_stopping_ &&
          try_release_locks(child_id)) {
        return W_EXITCODE(0, SIGKILL);
      }
    }
  }

 private:
  sigset_t signals_;
  bool is_stopping_ = false;
};

}  // namespace

Result<int> supervise_executor(const std::filesystem::path& pool_file, const sigset_t& stop_signals,
                               const std::function<int(bool)>& run_executor) {
  ExecutorWaiter waiter(stop_signals);
  for (bool is_replacement = false;; is_replacement = true) {
    RACKPOOL_ASSIGN(child_id, start_executor(run_executor, is_replacement));
    const int wait_status = waiter.wait_for_end(child_id);
    if (wait_status == 0) return 0;
    confirm_executor_death(pool_file);
    if (WIFEXITED(wait_status)) return WEXITSTATUS(wait_status);
    // Any other signal is a crash, which a successor might repeat without end.
    if (WTERMSIG(wait_status) != SIGKILL) {
      return make_error(ErrorCode::io_error,
                        concatenate("the executor ended with signal ", WTERMSIG(wait_status)));
    }
    std::cerr << "the executor was killed or paused; starting another\n";
  }
}

}  // namespace rackpool::native
