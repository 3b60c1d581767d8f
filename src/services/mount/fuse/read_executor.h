// Runs the reads that must wait, on threads that exist only while there are any. Each pair of a
// tenant and a layer has its own queue and threads, so that a slow registry delays no read that
// another registry can answer.
//
// The kernel blocks every read of the node once the mount has `max_background` requests unanswered,
// so long queues drop their read-ahead. No process sees that: the kernel requests the pages again
// when one needs them. A request does not say whether it is read-ahead, but any other blocks its
// thread, and so is among the latest requests of a thread that still exists. If enough
// threads wait to reach the kernel's limit even so, the tenant with the most requests loses its
// latest.
#pragma once

#include <sys/types.h>

#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <vector>

namespace rackpool::mount {

struct DeferredRead {
  // The requesting thread, or 0 if it is outside this pid namespace. Such a read is never dropped.
  pid_t thread_id = 0;
  // Increases with each request of the mount.
  std::uint64_t sequence = 0;
  // Called once. It may block unless `is_dropped`.
  std::function<void(bool is_dropped)> reply;
};

// Thread-safe.
class ReadExecutor {
 public:
  // The tenant and the layer's number.
  using QueueKey = std::pair<std::string, std::uint64_t>;

  // Of queued and running reads together. It is below the mount's `max_background`.
  static constexpr std::size_t kMaxReadCount = 15 * 1024;
  static constexpr std::size_t kMaxThreadsPerQueue = 16;
  // Beyond it, each further queue of the tenant gets one thread.
  static constexpr std::size_t kMaxThreadsPerTenant = 512;
  // The queues drop their read-ahead whenever they have together grown by this many requests.
  static constexpr std::size_t kMaxReadAheadCount = 1024;

  // Waits for every submitted read.
  ~ReadExecutor();

  void submit_read(const QueueKey& key, DeferredRead read);

 private:
  struct Queue {
    std::deque<DeferredRead> reads;
    std::size_t thread_count = 0;
  };
  using QueueMap = std::map<QueueKey, Queue>;

  // The caller of these three holds `mutex_`.
  [[nodiscard]] std::vector<DeferredRead> remove_read_ahead();
  // Requires a queued read.
  [[nodiscard]] DeferredRead remove_read_of_largest_tenant();
  [[nodiscard]] std::size_t count_threads(const std::string& tenant) const;
  void drain_queue(QueueMap::iterator entry);

  std::mutex mutex_;
  std::condition_variable queue_removed_;
  // A queue exists while it has a thread.
  QueueMap queues_;
  std::size_t queued_count_ = 0;
  std::size_t thread_count_ = 0;
  // The smallest `queued_count_` since read-ahead was last dropped.
  std::size_t base_count_ = 0;
};

}  // namespace rackpool::mount
