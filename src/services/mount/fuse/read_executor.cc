#include "services/mount/fuse/read_executor.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <thread>
#include <unordered_map>
#include <utility>

namespace rackpool::mount {
namespace {

// The largest folio has 2 MiB, which takes two requests.
constexpr std::size_t kMaxRequestsPerFolio = 2;

}  // namespace

ReadExecutor::~ReadExecutor() {
  std::unique_lock lock(mutex_);
  queue_removed_.wait(lock, [&] { return queues_.empty(); });
}

void ReadExecutor::submit_read(const QueueKey& key, DeferredRead read) {
  std::unique_lock lock(mutex_);
  const auto entry = queues_.try_emplace(key).first;
  Queue& queue = entry->second;
  queue.reads.push_back(std::move(read));
  std::vector<DeferredRead> dropped_reads;
  if (++queued_count_ > base_count_ + kMaxReadAheadCount) dropped_reads = remove_read_ahead();
  if (queued_count_ > 0 && queued_count_ + thread_count_ > kMaxReadCount) {
    dropped_reads.push_back(remove_read_of_largest_tenant());
  }
  const bool needs_thread =
      queue.thread_count == 0 ||
      (queue.thread_count < kMaxThreadsPerQueue && count_threads(key.first) < kMaxThreadsPerTenant);
  queue.thread_count += needs_thread ? 1 : 0;
  thread_count_ += needs_thread ? 1 : 0;
  lock.unlock();
  for (const DeferredRead& dropped : dropped_reads) dropped.reply(/*is_dropped=*/true);
  if (!needs_thread) return;
  try {
    std::thread(&ReadExecutor::drain_queue, this, entry).detach();
  } catch (const std::system_error&) {
    drain_queue(entry);  // The process is at its thread limit.
  }
}

std::vector<DeferredRead> ReadExecutor::remove_read_ahead() {
  std::unordered_map<pid_t, std::array<std::uint64_t, kMaxRequestsPerFolio>> latest_sequences;
  for (const auto& [key, queue] : queues_) {
    for (const DeferredRead& read : queue.reads) {
      std::uint64_t& oldest = *std::ranges::min_element(latest_sequences[read.thread_id]);
      oldest = std::max(oldest, read.sequence);
    }
  }
  const auto may_block_thread = [&](const DeferredRead& read) {
    // The group is 0 for a kernel thread, such as that of a loop device, which reads for others.
    const pid_t group_id = read.thread_id == 0 ? 0 : ::getpgid(read.thread_id);
    return group_id == 0 ||
           (group_id > 0 && read.sequence >= std::ranges::min(latest_sequences[read.thread_id]));
  };
  std::vector<DeferredRead> removed;
  for (auto& [key, queue] : queues_) {
    const auto read_ahead = std::ranges::stable_partition(queue.reads, may_block_thread);
    std::ranges::move(read_ahead, std::back_inserter(removed));
    queue.reads.erase(read_ahead.begin(), read_ahead.end());
  }
  base_count_ = queued_count_ -= removed.size();
  return removed;
}

DeferredRead ReadExecutor::remove_read_of_largest_tenant() {
  std::map<std::string_view, std::size_t> read_counts;
  for (const auto& [key, queue] : queues_) {
    read_counts[key.first] += queue.reads.size() + queue.thread_count;
  }
  const auto get_rank = [&](const QueueMap::value_type& entry) {
    const std::size_t length = entry.second.reads.size();
    return std::pair(length == 0 ? 0 : read_counts[entry.first.first], length);
  };
  std::deque<DeferredRead>& reads = std::ranges::max_element(queues_, {}, get_rank)->second.reads;
  DeferredRead read = std::move(reads.back());
  reads.pop_back();
  --queued_count_;
  // The new read still counts as growth, so that read-ahead is dropped at the limit too.
  if (base_count_ > 0) --base_count_;
  return read;
}

std::size_t ReadExecutor::count_threads(const std::string& tenant) const {
  std::size_t count = 0;
  for (auto entry = queues_.lower_bound({tenant, 0});
       entry != queues_.end() && entry->first.first == tenant; ++entry) {
    count += entry->second.thread_count;
  }
  return count;
}

void ReadExecutor::drain_queue(QueueMap::iterator entry) {
  Queue& queue = entry->second;
  std::unique_lock lock(mutex_);
  while (!queue.reads.empty()) {
    auto reply = std::move(queue.reads.front().reply);
    queue.reads.pop_front();
    base_count_ = std::min(base_count_, --queued_count_);
    lock.unlock();
    std::exchange(reply, nullptr)(/*is_dropped=*/false);
    lock.lock();
  }
  --thread_count_;
  if (--queue.thread_count == 0) {
    queues_.erase(entry);
    queue_removed_.notify_all();
  }
}

}  // namespace rackpool::mount
