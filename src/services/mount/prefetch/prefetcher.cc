#include "services/mount/prefetch/prefetcher.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>

#include "core/base/errors.h"
#include "core/base/waiting.h"
#include "services/mount/layers/mount_layout.h"
#include "services/mount/prefetch/prefetch_process.h"
#include "services/support/process.h"

namespace rackpool::mount {
namespace {

// Longer ranges are split, so that several threads read them.
constexpr std::uint32_t kMaxRangeBlockCount = 1024;
// Holds the longest trace.
constexpr int kSocketBufferBytes = 4 << 20;
constexpr auto kStopPollInterval = std::chrono::milliseconds(100);
// Each miss of a container can start a process that fails.
constexpr auto kMinLogInterval = std::chrono::seconds(10);

}  // namespace

bool Prefetcher::is_available() const {
  return ::access((directory_ / kLoopMarkerName).c_str(), F_OK) != 0;
}

bool Prefetcher::prefetch_ranges(std::uint64_t tree_number, std::span<const PrefetchRange> ranges) {
  if (ranges.empty() || !is_available()) return false;
  std::string batch;
  for (const PrefetchRange& range : ranges) {
    for (std::uint32_t offset = 0; offset < range.block_count; offset += kMaxRangeBlockCount) {
      const std::uint32_t part_count = std::min(range.block_count - offset, kMaxRangeBlockCount);
      batch += concatenate(tree_number, ' ', range.first_block + offset, ' ', part_count, ' ',
                           range.path, '\0');
      if (batch.size() >= kMaxPrefetchMessageBytes / 2 && !send_batch(std::exchange(batch, {})))
        return false;
    }
  }
  return batch.empty() || send_batch(batch);
}

void Prefetcher::discard_ranges(std::span<const PrefetchRange> ranges) {
  prefetch_ranges(kDiscardTreeNumber, ranges);
}

void Prefetcher::check_process() {
  const std::scoped_lock lock(mutex_);
  reap_process();
}

void Prefetcher::wait_for_ranges(std::uint64_t tree_number, const std::stop_token& stop_token) {
  const std::scoped_lock reply_lock(reply_mutex_);
  std::unique_lock lock(mutex_);
  // `socket_` is replaced if the process ends, which this one then reports.
  const FileDescriptor socket(::fcntl(socket_.get(), F_DUPFD_CLOEXEC, 0));
  lock.unlock();
  const std::string request = concatenate(tree_number, ' ', ++reply_token_, " 0 -", '\0');
  if (::send(socket.get(), request.data(), request.size(), MSG_DONTWAIT | MSG_NOSIGNAL) < 0) return;
  // Earlier tokens are those of cancelled waits.
  for (std::uint32_t token = 0; token != reply_token_ && !stop_token.stop_requested();) {
    if (wait_until_readable(socket, kStopPollInterval) &&
        ::recv(socket.get(), &token, sizeof token, MSG_DONTWAIT) <= 0) {
      return;
    }
  }
}

bool Prefetcher::is_read_ahead(pid_t thread_id) const {
  const pid_t group_id = ::getpgid(thread_id);
  return group_id < 0 ? errno == ESRCH : group_id != 0 && group_id == pid_;
}

bool Prefetcher::send_batch(std::string_view batch) {
  const std::scoped_lock lock(mutex_);
  reap_process();
  Status status = pid_ == 0 ? start_process() : Status{};
  if (status && ::send(socket_.get(), batch.data(), batch.size(), MSG_DONTWAIT | MSG_NOSIGNAL) < 0)
    status = make_system_error("send ranges to the prefetch process");
  if (!status) report_failure(status.error().describe());
  return status.has_value();
}

Status Prefetcher::start_process() {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0)
    return make_system_error("create the socket of the prefetch process");
  socket_ = FileDescriptor(ends[0]);
  const FileDescriptor child_end(ends[1]);
  ::setsockopt(socket_.get(), SOL_SOCKET, SO_SNDBUFFORCE, &kSocketBufferBytes, sizeof(int));
  error_file_ = FileDescriptor(::memfd_create("rackpool-prefetch-error", MFD_CLOEXEC));
  if (!error_file_) return make_system_error("create a memory file");
  const char* const mode = has_network_latency_ ? kPrefetchWholeRangesArgument : kPrefetchArgument;
  RACKPOOL_ASSIGN(pid, spawn_process({program_, mode, directory_},
                                     {.is_detached = true,
                                      .descriptors = {child_end.get(), error_file_.get()}}));
  pid_ = pid;
  return {};
}

void Prefetcher::reap_process() {
  int status = 0;
  if (pid_ == 0 || ::waitpid(pid_, &status, WNOHANG) == 0) return;
  std::array<char, PATH_MAX> message{};
  const bool has_message = ::pread(error_file_.get(), message.data(), message.size() - 1, 0) > 0;
  report_failure(concatenate("the prefetch process ", pid_.exchange(0),
                             WIFSIGNALED(status) ? " was killed by signal " : " exited with code ",
                             WIFSIGNALED(status) ? WTERMSIG(status) : WEXITSTATUS(status),
                             has_message ? ": " : "", message.data()));
}

void Prefetcher::report_failure(std::string_view cause) {
  ++failure_count_;
  const TimePoint now = std::chrono::steady_clock::now();
  if (now < next_log_time_) return;
  next_log_time_ = now + kMinLogInterval;
  spdlog::warn("read-ahead was dropped, so starts are slower: {}", cause);
}

}  // namespace rackpool::mount
