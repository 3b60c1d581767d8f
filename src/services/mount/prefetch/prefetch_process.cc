#include "services/mount/prefetch/prefetch_process.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>

#include <algorithm>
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
constexpr std::size_t kMaxThreadCount = 16;
constexpr std::size_t kMinRangesPerThread = 8;
// These bound what one round of a thread queues ahead of a container's own request.
constexpr std::size_t kMaxOpenRangeCount = 4;
constexpr int kMaxNewRangeCount = 32;
// The kernel's read-ahead window.
constexpr off_t kWindowBytes = 128 << 10;
// EROFS sends 16 folios in a request.
constexpr off_t kSinglePageRequestBytes = 16 * kBlockBytes;

class OpenRange {
 public:
  // The range is empty if its file cannot be opened.
  OpenRange(const FileDescriptor& roots, const PrefetchRange& range)
      : start_(off_t{range.first_block} * kBlockBytes) {
    const open_how how{.flags = O_RDONLY, .resolve = RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS};
    file_ =
        FileDescriptor(::syscall(SYS_openat2, roots.get(), range.path.c_str(), &how, sizeof how));
    const off_t file_size = ::lseek(file_.get(), 0, SEEK_END);
    end_ = std::min(file_size, start_ + off_t{range.block_count} * kBlockBytes);
    // The kernel's read-ahead is up to two windows ahead, but ends with the file.
    sequential_end_ = end_ - (end_ == file_size ? kSinglePageRequestBytes : 2 * kWindowBytes);
  }

  // Waits for the previous part, requests the next, and returns whether that was the last.
  //
  // POSIX_FADV_WILLNEED reads single pages, which cost more to cache, to map and to free than the
  // large folios that the kernel gives a sequential reader. So this acts as one, from a single page
  // on, for as long as the kernel's read-ahead stays inside the range.
  bool request_part() {
    static const FileDescriptor null_device(::open("/dev/null", O_WRONLY));
    const off_t size = std::min(std::clamp<off_t>(offset_ - start_, kBlockBytes, kWindowBytes),
                                sequential_end_ - offset_);
    if (size > 0 && ::sendfile(null_device.get(), file_.get(), &offset_, size) > 0) return false;
    // The kernel limits each call to one window.
    for (; offset_ < end_; offset_ += kWindowBytes) {
      ::posix_fadvise(file_.get(), offset_, std::min(kWindowBytes, end_ - offset_),
                      POSIX_FADV_WILLNEED);
    }
    return true;
  }

  void wait_for_end() const {
    char last_byte = 0;
    std::ignore = ::pread(file_.get(), &last_byte, 1, end_ - 1);
  }

 private:
  FileDescriptor file_;
  off_t start_ = 0;
  // The bytes before it have arrived.
  off_t offset_ = start_;
  off_t sequential_end_ = 0;
  off_t end_ = 0;
};

// Each tree has its own queue and threads, so that no replay waits for another.
class TreeQueues {
 public:
  explicit TreeQueues(FileDescriptor roots) : roots_(std::move(roots)) {}

  void add_message(const std::string& message) {
    std::istringstream input(message);
    const std::scoped_lock lock(mutex_);
    std::uint64_t tree_number = 0;
    for (PrefetchRange range;
         std::getline(input >> tree_number >> range.first_block >> range.block_count >> std::ws,
                      range.path, '\0');) {
      const auto entry = queues_.try_emplace(tree_number).first;
      entry->second.ranges.push_back(range);
      add_thread_if_needed(entry);
    }
  }

 private:
  struct Queue {
    std::deque<PrefetchRange> ranges;
    std::size_t thread_count = 0;
  };
  using QueueMap = std::map<std::uint64_t, Queue>;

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
      queues_.erase(entry);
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
        if (OpenRange range(roots_, *next); !range.request_part()) {
          ranges.push_back(std::move(range));
        } else if (count == kMaxNewRangeCount && ranges.empty()) {
          range.wait_for_end();
        }
      }
    }
  }

  void drain_queue(QueueMap::iterator entry) {
    Queue& queue = entry->second;
    while (true) {
      read_ranges(queue);
      const std::scoped_lock lock(mutex_);
      if (!queue.ranges.empty()) continue;
      if (--queue.thread_count == 0) queues_.erase(entry);
      return;
    }
  }

  const FileDescriptor roots_;
  std::mutex mutex_;
  // By tree number. A queue exists while it has a thread.
  QueueMap queues_;
};

}  // namespace

void run_prefetcher(const std::filesystem::path& directory) {
  TreeQueues queues(FileDescriptor(::open((directory / kLayersName).c_str(), O_PATH)));
  std::string buffer(kMaxPrefetchMessageBytes, '\0');
  while (true) {
    const ssize_t size = ::read(kFirstInheritedDescriptor, buffer.data(), buffer.size());
    // The next server would take this process for a container, so it ends without its queues.
    if (size <= 0) ::_exit(0);
    queues.add_message(buffer.substr(0, size));
  }
}

}  // namespace rackpool::mount
