#include "tools/cli/group_signal_detector.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>

#include "core/base/errors.h"

namespace rackpool::cli {

bool GroupSignalDetector::consume_group_signal(int number) {
  const std::uint64_t bit = std::uint64_t{1} << (number - 1);
  // Only a new child has no pending signal.
  if (const std::uint64_t pending_signals = read_pending_signals(); (pending_signals & bit) != 0) {
    group_signals_ |= pending_signals;
    stop_child();
    start_child();
  }
  return (std::exchange(group_signals_, group_signals_ & ~bit) & bit) != 0;
}

// Does not wait for the exec, which may wait for a disk while the lock needs renewing.
void GroupSignalDetector::start_child() {
  Result<Pipe> input = create_pipe();
  const pid_t pid = input ? ::fork() : -1;
  if (pid < 0) return;
  if (pid == 0) {
    // If the parent has died already, `cat` exits at the end of its input.
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    ::dup2(input->reader.get(), STDIN_FILENO);
    close_descriptors_except({STDIN_FILENO});
    const std::array<char*, 1> environment{};
    ::execle("/bin/cat", "cat", nullptr, environment.data());
    ::_exit(EXIT_FAILURE);
  }
  child_.emplace(pid);
  input_writer_ = std::move(input->writer);
  status_file_ =
      FileDescriptor(::open(concatenate("/proc/", pid, "/status").c_str(), O_RDONLY | O_CLOEXEC));
}

// A child that has not exited after the timeout is reaped with the command's processes.
void GroupSignalDetector::stop_child() {
  constexpr Duration kExitTimeout = std::chrono::milliseconds(10);
  if (!child_) return;
  std::ignore = child_->send_signal(SIGKILL);
  std::ignore = child_->wait_for_exit(std::chrono::steady_clock::now() + kExitTimeout);
  child_.reset();
  input_writer_ = {};
  status_file_ = {};
}

std::uint64_t GroupSignalDetector::read_pending_signals() const {
  constexpr std::string_view kFieldName = "\nShdPnd:";
  std::array<char, 8192> text{};
  if (::pread(status_file_.get(), text.data(), text.size() - 1, 0) <= 0) return 0;
  const std::size_t position = std::string_view(text.data()).find(kFieldName);
  if (position == std::string_view::npos) return 0;
  return std::strtoull(&text.at(position + kFieldName.size()), nullptr, 16);
}

}  // namespace rackpool::cli
