#include "mount/prefetcher.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <thread>

#include "image/erofs_format.h"
#include "mount/mount_layout.h"
#include "mount/process.h"

namespace rackpool::mount {
namespace {

using image::erofs::kBlockBytes;

// A thread waits for its batch before it takes the next. The batch size and the thread count thus
// bound what is queued ahead of a container's own request.
constexpr std::uint32_t kMaxBatchBlockCount = 256;
constexpr std::size_t kMaxBatchRangeCount = 32;
constexpr unsigned kMaxThreadCount = 8;
// The kernel limits each POSIX_FADV_WILLNEED to its read-ahead size.
constexpr off_t kAdviceBytes = 128 << 10;
// Holds about 8,000 batches.
constexpr int kSocketBufferBytes = 4 << 20;

// The file handle of an EROFS inode since Linux 6.11.
struct ErofsHandle {
  std::uint32_t size = sizeof words;
  int type = 0x81;  // FILEID_INO64_GEN
  // The high and low halves of the inode number, and a generation of 0.
  std::array<std::uint32_t, 3> words{};
};

FileDescriptor open_inode(const FileDescriptor& layer, std::uint32_t inode_number) {
  ErofsHandle handle{.words = {0, inode_number, 0}};
  return FileDescriptor(
      ::open_by_handle_at(layer.get(), reinterpret_cast<file_handle*>(&handle), O_RDONLY));
}

void read_batch(const std::filesystem::path& directory, std::span<const PrefetchRange> ranges) {
  FileDescriptor layer;
  FileDescriptor file;
  off_t end = 0;
  for (PrefetchRange previous; const PrefetchRange& range : ranges) {
    const std::string name = std::to_string(range.layer_number);
    if (range.layer_number != previous.layer_number) {
      layer = FileDescriptor(::open((directory / kLayersName / name).c_str(), O_RDONLY));
      previous = {};
    }
    if (range.inode_number == 0) {
      file = FileDescriptor(::open((directory / kImagesName / name).c_str(), O_RDONLY));
    } else if (range.inode_number != previous.inode_number) {
      file = open_inode(layer, range.inode_number);
    }
    previous = range;
    off_t offset = off_t{range.first_block} * kBlockBytes;
    for (end = offset + off_t{range.block_count} * kBlockBytes; offset < end;
         offset += kAdviceBytes) {
      ::posix_fadvise(file.get(), offset, std::min(kAdviceBytes, end - offset),
                      POSIX_FADV_WILLNEED);
    }
  }
  char last_byte = 0;
  std::ignore = ::pread(file.get(), &last_byte, 1, end - kBlockBytes);
}

void read_batches(const std::filesystem::path& directory) {
  std::array<PrefetchRange, kMaxBatchRangeCount> ranges;
  while (true) {
    const ssize_t size = ::read(kFirstInheritedDescriptor, ranges.data(), sizeof ranges);
    if (size <= 0) return;
    read_batch(directory, std::span(ranges).first(size / sizeof(PrefetchRange)));
  }
}

}  // namespace

void Prefetcher::prefetch_ranges(std::span<const PrefetchRange> ranges) {
  std::vector<PrefetchRange> batch;
  std::uint32_t batch_block_count = 0;
  for (PrefetchRange remaining : ranges) {
    while (remaining.block_count > 0) {
      PrefetchRange& part = batch.emplace_back(remaining);
      part.block_count = std::min(part.block_count, kMaxBatchBlockCount - batch_block_count);
      remaining.first_block += part.block_count;
      remaining.block_count -= part.block_count;
      batch_block_count += part.block_count;
      if (batch_block_count < kMaxBatchBlockCount && batch.size() < kMaxBatchRangeCount) continue;
      send_batch(batch);
      batch.clear();
      batch_block_count = 0;
    }
  }
  if (!batch.empty()) send_batch(batch);
}

bool Prefetcher::has_thread(pid_t thread_id) const {
  const pid_t pid = pid_;
  return pid != 0 && ::getpgid(thread_id) == pid;
}

void Prefetcher::send_batch(std::span<const PrefetchRange> ranges) {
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
  ::send(socket_.get(), ranges.data(), ranges.size_bytes(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

void run_prefetcher(const std::filesystem::path& directory) {
  const unsigned thread_count = std::min(std::thread::hardware_concurrency(), kMaxThreadCount);
  for (unsigned index = 0; index < thread_count; ++index) {
    std::thread(read_batches, directory).detach();
  }
  // The next server would take this process for a container, so it ends without its queue.
  pollfd entry{.fd = kFirstInheritedDescriptor};
  TEMP_FAILURE_RETRY(::poll(&entry, 1, -1));
  ::_exit(0);
}

}  // namespace rackpool::mount
