// Runs the reads that must wait, on threads that exist only while there are any. Each tenant has
// its own queue and threads, so that one tenant's slow registry delays no other tenant.
//
// The kernel blocks every tenant's read-ahead once the mount has `max_background` such requests
// unanswered, so a long queue drops its read-ahead. No process sees that: the kernel requests the
// pages again when one needs them. A request does not say whether it is read-ahead, but any other
// blocks its thread, and so is the latest request of a thread that still exists.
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
class TenantExecutor {
 public:
  static constexpr std::size_t kMaxThreadsPerTenant = 16;
  // A queue drops its read-ahead whenever it has grown by this many requests.
  static constexpr std::size_t kMaxReadAheadCount = 1024;

  // Waits for every submitted read.
  ~TenantExecutor();

  void submit_read(const std::string& tenant, DeferredRead read);

 private:
  struct Queue {
    std::deque<DeferredRead> reads;
    std::size_t thread_count = 0;
    // The smallest size of `reads` since it last dropped its read-ahead.
    std::size_t base_size = 0;
  };
  using QueueMap = std::map<std::string, Queue>;

  [[nodiscard]] static std::vector<DeferredRead> remove_read_ahead(Queue& queue);
  void drain_queue(QueueMap::iterator entry);

  std::mutex mutex_;
  std::condition_variable queue_removed_;
  // A queue exists while it has a thread.
  QueueMap queues_;
};

}  // namespace rackpool::mount
