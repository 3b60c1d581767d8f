#include "services/mount/prefetch/read_ahead_queue.h"

#include <pthread.h>

#include <bit>
#include <thread>

#include "core/base/parallel.h"

namespace rackpool::mount {
namespace {

using namespace std::chrono_literals;

// While one batch transfers its data, the others wait for the slowest device of a round, or reply.
constexpr std::size_t kMaxThreadCount = 8;
constexpr std::size_t kMaxBatchReadCount = 512;
// A batch that is less than half full waits for a gap between arrivals, or for the delay.
constexpr Duration kArrivalGap = 150us;
constexpr Duration kMaxBatchDelay = 2ms;
constexpr Duration kIdleTimeout = 1s;

}  // namespace

ReadAheadQueue::~ReadAheadQueue() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  state_changed_.notify_all();
  state_changed_.wait(lock, [&] { return thread_count_ == 0; });
}

void ReadAheadQueue::submit_read(QueuedRead read) {
  std::unique_lock lock(mutex_);
  const bool was_empty = entries_.empty();
  const bool was_half_full = is_batch_half_full();
  queued_bytes_ += read.size;
  last_arrival_time_ = std::chrono::steady_clock::now();
  if (was_empty) {
    first_arrival_time_ = last_arrival_time_;
    end_positions_.clear();
  }
  std::uint64_t& end_position = end_positions_[read.chain];
  const std::uint64_t position = std::max(end_position, was_empty ? 0 : entries_.begin()->first);
  end_position = position + read.size;
  entries_.emplace(position, std::move(read));
  if (!was_empty && was_half_full == is_batch_half_full()) return;
  if (request_thread()) return;
  // The process is at its thread limit.
  for (std::vector<std::byte> buffer; !entries_.empty();) answer_batch(lock, buffer);
}

void ReadAheadQueue::set_deadline(TimePoint deadline) {
  const std::scoped_lock lock(mutex_);
  deadline_ = deadline;
}

bool ReadAheadQueue::is_batch_half_full() const {
  return 2 * queued_bytes_ >= byte_budget_ || 2 * entries_.size() >= kMaxBatchReadCount;
}

TimePoint ReadAheadQueue::compute_start_time() const {
  // The end of a running batch looks at the queue again.
  if (running_batch_count_ >= kBaseBatchCount &&
      !(running_batch_count_ < max_batch_count_ && is_batch_half_full()))
    return std::chrono::steady_clock::now() + kIdleTimeout;
  if (is_batch_half_full()) return TimePoint::min();
  return std::min(last_arrival_time_ + kArrivalGap, first_arrival_time_ + kMaxBatchDelay);
}

bool ReadAheadQueue::request_thread() {
  if (thread_count_ > running_batch_count_) {
    state_changed_.notify_one();
  } else if (thread_count_ < kMaxThreadCount && catch_exceptions([this] {
               std::thread(&ReadAheadQueue::run_thread, this).detach();
             })) {
    ++thread_count_;
  }
  return thread_count_ > 0;
}

void ReadAheadQueue::answer_batch(std::unique_lock<std::mutex>& lock,
                                  std::vector<std::byte>& buffer) {
  std::vector<QueuedRead> reads;
  std::size_t total_bytes = 0;
  do {
    total_bytes += reads.emplace_back(std::move(entries_.begin()->second)).size;
    entries_.erase(entries_.begin());
  } while (!entries_.empty() && reads.size() < kMaxBatchReadCount &&
           total_bytes + entries_.begin()->second.size <= byte_budget_);
  queued_bytes_ -= total_bytes;
  ++running_batch_count_;
  ++batch_count_;
  if (!entries_.empty()) request_thread();
  const bool is_late = std::chrono::steady_clock::now() >= deadline_;
  lock.unlock();

  if (buffer.size() < total_bytes) buffer = std::vector<std::byte>(std::bit_ceil(total_bytes));
  std::vector<image::Chain::CachedRead> cached_reads;
  for (MutableBytes space = buffer; const QueuedRead& read : reads) {
    cached_reads.push_back({read.chain, {read.layer_index, read.offset, space.first(read.size)}});
    space = space.subspan(read.size);
  }
  const std::optional<std::size_t> byte_budget = is_late ? std::nullopt : read_bulk_(cached_reads);
  for (std::size_t index = 0; index < reads.size(); ++index)
    reads[index].reply(cached_reads[index]);
  reads.clear();

  lock.lock();
  if (byte_budget) {
    // Each fast batch admits one more, so the count at most doubles in the time of a batch.
    if (*byte_budget < kBaseBatchBytes) {
      max_batch_count_ = std::max(max_batch_count_ / 2, kBaseBatchCount);
    } else if (*byte_budget >= byte_budget_ && *byte_budget > kBaseBatchBytes) {
      max_batch_count_ = std::min(max_batch_count_ + 1, kMaxThreadCount);
    }
    byte_budget_ = *byte_budget;
  }
  --running_batch_count_;
}

void ReadAheadQueue::run_thread() {
  ::pthread_setname_np(::pthread_self(), "fuse-read-ahead");
  std::vector<std::byte> buffer;
  std::unique_lock lock(mutex_);
  while (true) {
    state_changed_.wait_for(lock, kIdleTimeout, [&] { return !entries_.empty() || is_stopping_; });
    if (entries_.empty()) break;
    if (const TimePoint time = compute_start_time(); std::chrono::steady_clock::now() < time) {
      state_changed_.wait_until(lock, time);
    } else {
      answer_batch(lock, buffer);
    }
  }
  if (--thread_count_ == 0) max_batch_count_ = kBaseBatchCount;
  state_changed_.notify_all();
}

}  // namespace rackpool::mount
