#include "services/mount/prefetch/prefetch_process.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <deque>
#include <map>
#include <optional>
#include <thread>
#include <vector>

#include "core/base/parallel.h"
#include "services/image/format/erofs_format.h"
#include "services/mount/layers/mount_layout.h"
#include "services/mount/prefetch/prefetcher.h"
#include "services/support/process.h"

namespace rackpool::mount {
namespace {

using image::erofs::kBlockBytes;

// Of one tree. With fewer threads, containers on a busy machine overtake their replay.
constexpr std::size_t kMaxThreadCount = 4;
constexpr std::size_t kMinRangesPerThread = 8;
// These bound what one round of a thread queues ahead of a container's own request.
constexpr std::size_t kMaxOpenRangeCount = 8;
constexpr int kMaxNewRangeCount = 32;
// The same bounds for a thread that requests whole ranges. A tree's threads together keep the
// server's ReadAheadQueue supplied.
constexpr std::size_t kMaxRequestedRangeCount = 512;
constexpr off_t kMaxRequestedBytes = 24 << 20;
// The kernel's largest read-ahead window. POSIX_FADV_SEQUENTIAL doubles it.
constexpr off_t kWindowBytes = 128 << 10;
// A miss after this many cached bytes starts the kernel's read-ahead, with one block more.
constexpr off_t kHeadBytes = 7 * kBlockBytes;
constexpr off_t kMinReadAheadRangeBytes = 2 * (kHeadBytes + kBlockBytes) + kWindowBytes;

// Includes the pages that are being read. Returns 0 after an error.
off_t count_cached_bytes(const FileDescriptor& file, off_t offset, off_t size) {
  // cachestat(2) of Linux 6.5, which Debian 12's headers lack.
  constexpr long kCachestatNumber = 451;
  const std::array range{offset, size};
  std::array<off_t, 5> page_counts{};
  ::syscall(kCachestatNumber, file.get(), range.data(), page_counts.data(), 0);
  return page_counts[0] * kBlockBytes;
}

FileDescriptor open_file(const FileDescriptor& roots, const PrefetchRange& range) {
  const open_how how{.flags = O_RDONLY, .resolve = RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS};
  return FileDescriptor(::syscall(SYS_openat2, roots.get(), range.path.c_str(), &how, sizeof how));
}

class OpenRange {
 public:
  // The range is empty if its file cannot be opened.
  OpenRange(const FileDescriptor& roots, const PrefetchRange& range, bool is_requested_whole)
      : file_(open_file(roots, range)), offset_(off_t{range.first_block} * kBlockBytes) {
    const off_t file_size = ::lseek(file_.get(), 0, SEEK_END);
    end_ = std::min(file_size, offset_ + off_t{range.block_count} * kBlockBytes);
    ends_with_file_ = end_ == file_size;
    request_pages(is_requested_whole || end_ - offset_ < kMinReadAheadRangeBytes
                      ? end_
                      : offset_ + kHeadBytes);
    trigger_offset_ = offset_;
  }

  // Requests the next part, waits for the previous one, and returns whether all are requested.
  bool request_part() {
    if (offset_ < end_ && !request_window()) request_pages(end_);
    return offset_ >= end_;
  }

  void wait_for_end() const { std::ignore = read_byte(end_ - 1); }

 private:
  [[nodiscard]] bool read_byte(off_t offset) const {
    char byte = 0;
    return ::pread(file_.get(), &byte, 1, offset) == 1;
  }

  // Single pages cost more to cache, to map and to free than large folios, and EROFS sends only 16
  // folios in a request.
  void request_pages(off_t end) {
    // The kernel limits each call to one window.
    for (; offset_ < end; offset_ = std::min(end, offset_ + kWindowBytes)) {
      ::posix_fadvise(file_.get(), offset_, std::min(kWindowBytes, end - offset_),
                      POSIX_FADV_WILLNEED);
    }
  }

  // Only the kernel's own read-ahead allocates large folios. It marks one page of each window, and
  // a read of that page requests the next window, unless a window's worth after it is cached. So
  // more than that must remain of the range, or the container would request bytes beyond it.
  // Returns whether it has requested anything.
  bool request_window() {
    const off_t remaining_bytes = end_ - offset_;
    if (!ends_with_file_ && remaining_bytes < std::max(kWindowBytes + 1, window_bytes_))
      return false;
    // Windows end at multiples of their size and never shrink, so doubled ones can leave more.
    const bool is_doubled = ends_with_file_ || (remaining_bytes >= 2 * kWindowBytes &&
                                                end_ % (2 * kWindowBytes) <= kWindowBytes);
    ::posix_fadvise(file_.get(), 0, 0, is_doubled ? POSIX_FADV_SEQUENTIAL : POSIX_FADV_NORMAL);
    if (!read_byte(trigger_offset_)) return false;
    window_bytes_ = count_cached_bytes(file_, offset_, std::min(remaining_bytes, 2 * kWindowBytes));
    // The mark is on the last page of the first window, and on the first page of later ones.
    trigger_offset_ = trigger_offset_ == offset_ ? offset_ + window_bytes_ - kBlockBytes : offset_;
    offset_ += window_bytes_;
    return window_bytes_ > 0;
  }

  FileDescriptor file_;
  // The bytes before it have been requested.
  off_t offset_ = 0;
  off_t end_ = 0;
  // A read of this byte requests the next window.
  off_t trigger_offset_ = 0;
  // Of the latest window.
  off_t window_bytes_ = 0;
  bool ends_with_file_ = false;
};

// Each tree has its own queue and threads, so that no replay waits for another.
class TreeQueues {
 public:
  TreeQueues(FileDescriptor roots, bool requests_whole_ranges)
      : roots_(std::move(roots)), requests_whole_ranges_(requests_whole_ranges) {}

  void add_message(const std::string& message) {
    std::istringstream input(message);
    std::uint64_t tree_number = 0;
    for (PrefetchRange range;
         std::getline(input >> tree_number >> range.first_block >> range.block_count >> std::ws,
                      range.path, '\0');) {
      if (tree_number == kDiscardTreeNumber) {
        ::posix_fadvise(open_file(roots_, range).get(), off_t{range.first_block} * kBlockBytes,
                        off_t{range.block_count} * kBlockBytes, POSIX_FADV_DONTNEED);
        continue;
      }
      const std::scoped_lock lock(mutex_);
      const auto entry = queues_.try_emplace(tree_number).first;
      if (range.block_count == 0) {
        entry->second.reply_token = range.first_block;
        if (entry->second.thread_count == 0) erase_queue(entry);
        continue;
      }
      entry->second.ranges.push_back(range);
      add_thread_if_needed(entry);
    }
  }

 private:
  struct Queue {
    std::deque<PrefetchRange> ranges;
    std::size_t thread_count = 0;
    std::optional<std::uint32_t> reply_token;
  };
  using QueueMap = std::map<std::uint64_t, Queue>;

  // The caller holds `mutex_`.
  void erase_queue(QueueMap::iterator entry) {
    if (const std::optional<std::uint32_t> token = entry->second.reply_token)
      ::send(kFirstInheritedDescriptor, &*token, sizeof *token, MSG_DONTWAIT | MSG_NOSIGNAL);
    queues_.erase(entry);
  }

  // Drops the queue if it has no thread and cannot get one. The caller holds `mutex_`.
  void add_thread_if_needed(QueueMap::iterator entry) {
    static const std::size_t core_count = std::thread::hardware_concurrency();
    Queue& queue = entry->second;
    const std::size_t share =
        std::clamp<std::size_t>(core_count / queues_.size(), 1, kMaxThreadCount);
    if (queue.thread_count >= share ||
        queue.ranges.size() <= queue.thread_count * kMinRangesPerThread) {
      return;
    }
    if (catch_exceptions([&] { std::thread(&TreeQueues::drain_queue, this, entry).detach(); })) {
      ++queue.thread_count;
    } else if (queue.thread_count == 0) {
      erase_queue(entry);
    }
  }

  std::optional<PrefetchRange> take_range(Queue& queue) {
    const std::scoped_lock lock(mutex_);
    if (queue.ranges.empty()) return std::nullopt;
    PrefetchRange range = std::move(queue.ranges.front());
    queue.ranges.pop_front();
    return range;
  }

  // A round requests one part of each open range. The next round starts with the range that was
  // requested last, so the thread sleeps once for each round, not for each part.
  void read_ranges(Queue& queue) {
    std::vector<OpenRange> ranges;
    for (bool has_more = true; has_more || !ranges.empty();) {
      std::ranges::reverse(ranges);
      std::erase_if(ranges, std::mem_fn(&OpenRange::request_part));
      for (int count = 1; count <= kMaxNewRangeCount && ranges.size() < kMaxOpenRangeCount;
           ++count) {
        const std::optional<PrefetchRange> next = take_range(queue);
        has_more = next.has_value();
        if (!next) break;
        if (OpenRange range(roots_, *next, /*is_requested_whole=*/false); !range.request_part()) {
          ranges.push_back(std::move(range));
        } else if (count == kMaxNewRangeCount && ranges.empty()) {
          range.wait_for_end();
        }
      }
    }
  }

  void read_whole_ranges(Queue& queue) {
    // Each has its byte count.
    std::deque<std::pair<OpenRange, off_t>> ranges;
    off_t total_bytes = 0;
    while (const std::optional<PrefetchRange> next = take_range(queue)) {
      const off_t size = off_t{next->block_count} * kBlockBytes;
      ranges.emplace_back(OpenRange(roots_, *next, /*is_requested_whole=*/true), size);
      total_bytes += size;
      while (total_bytes > kMaxRequestedBytes || ranges.size() > kMaxRequestedRangeCount) {
        ranges.front().first.wait_for_end();
        total_bytes -= ranges.front().second;
        ranges.pop_front();
      }
    }
  }

  void drain_queue(QueueMap::iterator entry) {
    Queue& queue = entry->second;
    while (true) {
      requests_whole_ranges_ ? read_whole_ranges(queue) : read_ranges(queue);
      const std::scoped_lock lock(mutex_);
      if (!queue.ranges.empty()) continue;
      if (--queue.thread_count == 0) erase_queue(entry);
      return;
    }
  }

  const FileDescriptor roots_;
  const bool requests_whole_ranges_;
  std::mutex mutex_;
  // By tree number. A queue exists while it has a thread.
  QueueMap queues_;
};

}  // namespace

void run_prefetcher(const std::filesystem::path& directory, bool requests_whole_ranges) {
  TreeQueues queues(FileDescriptor(::open((directory / kLayersName).c_str(), O_PATH)),
                    requests_whole_ranges);
  std::string buffer(kMaxPrefetchMessageBytes, '\0');
  while (true) {
    const ssize_t size = ::read(kFirstInheritedDescriptor, buffer.data(), buffer.size());
    // The next server would take this process for a container, so it ends without its queues.
    if (size <= 0) ::_exit(0);
    queues.add_message(buffer.substr(0, size));
  }
}

}  // namespace rackpool::mount
