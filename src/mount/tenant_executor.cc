#include "mount/tenant_executor.h"

#include <thread>
#include <utility>

namespace rackpool::mount {

TenantExecutor::~TenantExecutor() {
  std::unique_lock lock(mutex_);
  queue_removed_.wait(lock, [&] { return queues_.empty(); });
}

bool TenantExecutor::submit(const std::string& tenant, std::function<void()> task) {
  std::unique_lock lock(mutex_);
  const auto entry = queues_.try_emplace(tenant).first;
  if (entry->second.tasks.size() == kMaxQueuedTasksPerTenant) return false;
  entry->second.tasks.push_back(std::move(task));
  if (entry->second.thread_count == kMaxThreadsPerTenant) return true;
  ++entry->second.thread_count;
  lock.unlock();
  try {
    std::thread(&TenantExecutor::drain_queue, this, entry).detach();
  } catch (const std::system_error&) {
    drain_queue(entry);  // The process is at its thread limit.
  }
  return true;
}

void TenantExecutor::drain_queue(QueueMap::iterator entry) {
  Queue& queue = entry->second;
  std::unique_lock lock(mutex_);
  while (!queue.tasks.empty()) {
    auto task = std::move(queue.tasks.front());
    queue.tasks.pop_front();
    lock.unlock();
    std::exchange(task, nullptr)();
    lock.lock();
  }
  if (--queue.thread_count == 0) {
    queues_.erase(entry);
    queue_removed_.notify_all();
  }
}

}  // namespace rackpool::mount
