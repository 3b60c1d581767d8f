#include "services/hosts/hang_detector.h"

#include <fcntl.h>
#include <sys/ptrace.h>

#include <csignal>

#include "core/base/parallel.h"
#include "core/base/waiting.h"

namespace rackpool::hosts {
namespace {

// The pid is 0 if there is no lock, or if its owner is outside this pid namespace.
std::pair<pid_t, off_t> read_progress(const FileDescriptor& progress_file) {
  struct flock lock{.l_type = F_WRLCK};
  if (::fcntl(progress_file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return {};
  return {lock.l_pid, lock.l_len};
}

// Linux drops a SIGKILL that a process sends to the init of its own pid namespace, but delivers the
// one that follows the exit of a tracing thread.
bool kill_namespace_init() {
  bool is_traced = false;
  std::jthread tracer;
  if (start_thread(tracer, [&] {
        is_traced = ::ptrace(PTRACE_SEIZE, 1, nullptr, long{PTRACE_O_EXITKILL}) == 0;
      })) {
    tracer.join();
  }
  return is_traced;
}

}  // namespace

void ProgressReporter::report_progress() {
  struct flock lock{.l_type = F_RDLCK, .l_len = ++step_count_};
  ::fcntl(file_.get(), F_SETLK, &lock);
}

void ProgressReporter::suspend_detection() const {
  struct flock lock{.l_type = F_UNLCK};
  ::fcntl(file_.get(), F_SETLK, &lock);
}

bool HangDetector::poll_progress(const FileDescriptor& progress_file) {
  const auto previous_progress = std::exchange(progress_, read_progress(progress_file));
  const std::uint64_t previous_heartbeat = std::exchange(
      standby_heartbeat_, pool_.get_fabric()->get_host_table().load_standby_heartbeat());
  const bool is_unchanged = progress_.first > 0 && progress_ == previous_progress;
  const TimePoint now = pool_.get_fabric()->get_runtime().get_time();
  const Duration elapsed = std::min(now - std::exchange(poll_time_, now), get_poll_interval());
  stall_duration_ = is_unchanged ? stall_duration_ + elapsed : Duration::zero();
  if (stall_duration_ < kPollsPerTimeout * get_poll_interval() ||
      standby_heartbeat_ == previous_heartbeat) {
    return false;
  }
  // The stall lasts until the process has ended, but the next poll does not kill it again.
  stall_duration_ = elapsed;
  if (progress_.first == 1) return kill_namespace_init();
  // The pid could have been reused before pidfd_open.
  const FileDescriptor process = open_process(progress_.first);
  return read_progress(progress_file) == progress_ &&
         ::syscall(SYS_pidfd_send_signal, process.get(), SIGKILL, nullptr, 0) == 0;
}

}  // namespace rackpool::hosts
