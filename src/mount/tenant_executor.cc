#include "mount/tenant_executor.h"

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <thread>
#include <unordered_map>
#include <utility>

namespace rackpool::mount {

TenantExecutor::~TenantExecutor() {
  std::unique_lock lock(mutex_);
  queue_removed_.wait(lock, [&] { return queues_.empty(); });
}

void TenantExecutor::submit_read(const std::string& tenant, DeferredRead read) {
  std::unique_lock lock(mutex_);
  const auto entry = queues_.try_emplace(tenant).first;
  Queue& queue = entry->second;
  queue.reads.push_back(std::move(read));
  std::vector<DeferredRead> dropped_reads;
  if (queue.reads.size() > queue.base_size + kMaxReadAheadCount) {
    dropped_reads = remove_read_ahead(queue);
  }
  const bool needs_thread = queue.thread_count < kMaxThreadsPerTenant;
  if (needs_thread) ++queue.thread_count;
  lock.unlock();
  for (const DeferredRead& dropped : dropped_reads) dropped.reply(/*is_dropped=*/true);
  if (!needs_thread) return;
  try {
    std::thread(&TenantExecutor::drain_queue, this, entry).detach();
  } catch (const std::system_error&) {
    drain_queue(entry);  // The process is at its thread limit.
  }
}

std::vector<DeferredRead> TenantExecutor::remove_read_ahead(Queue& queue) {
  std::unordered_map<pid_t, std::uint64_t> latest_sequences;
  for (const DeferredRead& read : queue.reads) {
    std::uint64_t& latest = latest_sequences[read.thread_id];
    latest = std::max(latest, read.sequence);
  }
  const auto may_block_thread = [&](const DeferredRead& read) {
    return read.thread_id == 0 || (read.sequence == latest_sequences[read.thread_id] &&
                                   (::kill(read.thread_id, 0) == 0 || errno != ESRCH));
  };
  const auto read_ahead = std::ranges::stable_partition(queue.reads, may_block_thread);
  std::vector<DeferredRead> removed(std::make_move_iterator(read_ahead.begin()),
                                    std::make_move_iterator(read_ahead.end()));
  queue.reads.erase(read_ahead.begin(), read_ahead.end());
  queue.base_size = queue.reads.size();
  return removed;
}

void TenantExecutor::drain_queue(QueueMap::iterator entry) {
  Queue& queue = entry->second;
  std::unique_lock lock(mutex_);
  while (!queue.reads.empty()) {
    auto reply = std::move(queue.reads.front().reply);
    queue.reads.pop_front();
    queue.base_size = std::min(queue.base_size, queue.reads.size());
    lock.unlock();
    std::exchange(reply, nullptr)(/*is_dropped=*/false);
    lock.lock();
  }
  if (--queue.thread_count == 0) {
    queues_.erase(entry);
    queue_removed_.notify_all();
  }
}

}  // namespace rackpool::mount
