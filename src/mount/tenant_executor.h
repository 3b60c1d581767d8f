// Runs blocking tasks on threads that exist only while there are tasks. Each tenant has its own
// queue and threads, so that one tenant's slow registry delays no other tenant.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <string>

namespace rackpool::mount {

// Thread-safe.
class TenantExecutor {
 public:
  static constexpr std::size_t kMaxThreadsPerTenant = 16;
  // The kernel blocks every tenant's read-ahead once the mount has `max_background` such requests
  // unanswered, so one tenant must not have them all.
  static constexpr std::size_t kMaxQueuedTasksPerTenant = 4096;

  // Waits for every submitted task.
  ~TenantExecutor();

  // Returns false, and drops `task`, if the tenant's queue is full.
  [[nodiscard]] bool submit(const std::string& tenant, std::function<void()> task);

 private:
  struct Queue {
    std::deque<std::function<void()>> tasks;
    std::size_t thread_count = 0;
  };
  using QueueMap = std::map<std::string, Queue>;

  void drain_queue(QueueMap::iterator entry);

  std::mutex mutex_;
  std::condition_variable queue_removed_;
  // A queue exists while it has a thread.
  QueueMap queues_;
};

}  // namespace rackpool::mount
