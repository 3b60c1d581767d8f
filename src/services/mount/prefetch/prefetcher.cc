#include "services/mount/prefetch/prefetcher.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <poll.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <climits>
#include <deque>
#include <thread>

#include "core/base/errors.h"
#include "services/image/format/erofs_format.h"
#include "services/mount/layers/mount_layout.h"
#include "services/support/process.h"

namespace rackpool::mount {
namespace {

using image::erofs::kBlockBytes;

// A thread waits for its batch before it takes the next. The batch size and the thread count thus
// bound what is queued ahead of a container's own request.
constexpr std::uint32_t kMaxBatchBlockCount = 1024;
constexpr std::uint32_t kMaxRangeBlockCount = 512;
constexpr std::size_t kMaxBatchRangeCount = 32;
constexpr unsigned kMaxThreadCount = 16;
// The kernel's read-ahead window.
constexpr off_t kWindowBytes = 128 << 10;
// Holds the longest trace.
constexpr int kSocketBufferBytes = 4 << 20;

// Returns no descriptor if `path` has a symbolic link.
FileDescriptor open_file(const FileDescriptor& roots, const std::string& path) {
  // O_NONBLOCK: an upper layer may have replaced the file with a FIFO.
  const open_how how{.flags = O_RDONLY | O_NONBLOCK,
                     .resolve = RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS};
  return FileDescriptor(::syscall(SYS_openat2, roots.get(), path.c_str(), &how, sizeof how));
}

struct OpenRange {
  FileDescriptor file;
  off_t start = 0;
  off_t end = 0;
  // The bytes before it have arrived.
  off_t offset = start;
};

// Requests the next part of `range`, and returns whether that was the last.
//
// POSIX_FADV_WILLNEED reads single pages, which cost more to cache, to map and to free than the
// large folios that the kernel gives a sequential reader. So this acts as one, from a single page
// on. It stops two windows early, so that the kernel's read-ahead ends inside the range.
bool advance_range(OpenRange& range) {
  static const FileDescriptor null_device(::open("/dev/null", O_WRONLY));
  const off_t size =
      std::min(std::clamp<off_t>(range.offset - range.start, kBlockBytes, kWindowBytes),
               range.end - range.offset - 2 * kWindowBytes);
  if (size > 0 && ::sendfile(null_device.get(), range.file.get(), &range.offset, size) > 0) {
    return false;
  }
  // The kernel limits each call to one window.
  for (off_t offset = range.offset; offset < range.end; offset += kWindowBytes) {
    ::posix_fadvise(range.file.get(), offset, std::min(kWindowBytes, range.end - offset),
                    POSIX_FADV_WILLNEED);
  }
  return true;
}

// A batch has "<first block> <block count> <path>" and a zero byte for each range.
void read_batch(const FileDescriptor& roots, std::istringstream batch) {
  std::deque<OpenRange> ranges;
  for (PrefetchRange range; std::getline(batch >> range.first_block >> range.block_count >> std::ws,
                                         range.path, '\0');) {
    const off_t start = off_t{range.first_block} * kBlockBytes;
    ranges.push_back(
        {open_file(roots, range.path), start, start + off_t{range.block_count} * kBlockBytes});
  }
  // The ranges take turns, so that a part has usually arrived by the next turn of its range.
  while (!ranges.empty()) {
    OpenRange range = std::move(ranges.front());
    ranges.pop_front();
    if (!advance_range(range)) {
      ranges.push_back(std::move(range));
    } else if (char last_byte = 0; ranges.empty()) {
      std::ignore = ::pread(range.file.get(), &last_byte, 1, range.end - kBlockBytes);
    }
  }
}

void read_batches(const FileDescriptor& roots) {
  std::string buffer(kMaxBatchRangeCount * 2 * PATH_MAX, '\0');
  while (true) {
    const ssize_t size = ::read(kFirstInheritedDescriptor, buffer.data(), buffer.size());
    if (size <= 0) return;
    read_batch(roots, std::istringstream(buffer.substr(0, size)));
  }
}

}  // namespace

void Prefetcher::prefetch_ranges(std::span<const PrefetchRange> ranges) {
  // A loop device hides who reads, so the server would fetch predicted pages from registries.
  if (ranges.empty() || ::access((directory_ / kLoopMarkerName).c_str(), F_OK) == 0) return;
  std::string batch;
  std::size_t range_count = 0;
  std::uint32_t block_count = 0;
  for (const PrefetchRange& range : ranges) {
    for (std::uint32_t offset = 0; offset < range.block_count; offset += kMaxRangeBlockCount) {
      const std::uint32_t part_count = std::min(range.block_count - offset, kMaxRangeBlockCount);
      batch += concatenate(range.first_block + offset, ' ', part_count, ' ', range.path, '\0');
      block_count += part_count;
      if (++range_count < kMaxBatchRangeCount && block_count < kMaxBatchBlockCount) continue;
      send_batch(std::exchange(batch, {}));
      range_count = block_count = 0;
    }
  }
  if (!batch.empty()) send_batch(batch);
}

bool Prefetcher::has_thread(pid_t thread_id) const {
  const pid_t pid = pid_;
  return pid != 0 && ::getpgid(thread_id) == pid;
}

void Prefetcher::send_batch(std::string_view batch) {
  const std::scoped_lock lock(mutex_);
  if (pid_ == 0 || ::waitpid(pid_, nullptr, WNOHANG) != 0) {
    std::array<int, 2> ends{};
    if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) return;
    socket_ = FileDescriptor(ends[0]);
    const FileDescriptor child_end(ends[1]);
    ::setsockopt(socket_.get(), SOL_SOCKET, SO_SNDBUFFORCE, &kSocketBufferBytes, sizeof(int));
    pid_ = spawn_process({program_, kPrefetchArgument, directory_},
                         {.is_detached = true, .descriptors = {child_end.get()}})
               .value_or(0);
  }
  ::send(socket_.get(), batch.data(), batch.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

void run_prefetcher(const std::filesystem::path& directory) {
  const FileDescriptor roots(::open((directory / kRootsName).c_str(), O_PATH));
  const unsigned thread_count = std::min(std::thread::hardware_concurrency(), kMaxThreadCount);
  for (unsigned index = 0; index < thread_count; ++index) {
    std::thread(read_batches, std::cref(roots)).detach();
  }
  // The next server would take this process for a container, so it ends without its queue.
  pollfd entry{.fd = kFirstInheritedDescriptor};
  TEMP_FAILURE_RETRY(::poll(&entry, 1, -1));
  ::_exit(0);
}

}  // namespace rackpool::mount
