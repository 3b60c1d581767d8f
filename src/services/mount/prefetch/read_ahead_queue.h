// Answers the prefetcher's reads in large batches, on a pool with network latency.
//
// A link needs tens of megabytes in flight, which the FUSE workers cannot hold while they answer
// programs' misses. Each batch has at most the node's section budget
// (journal/decisions/replay-batches.md).
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>

#include "services/image/store.h"

namespace rackpool::mount {

struct QueuedRead {
  // `reply` keeps it open.
  const image::Chain* chain = nullptr;
  std::uint32_t layer_index = 0;
  std::uint64_t offset = 0;
  std::size_t size = 0;
  // Called once. It must not wait for the pool or a registry.
  std::function<void(const image::Chain::CachedRead&)> reply;
};

// Thread-safe. Its threads and their buffers exist only until shortly after the last read.
class ReadAheadQueue {
 public:
  // The section budget of a node that has not measured its link yet.
  static constexpr std::size_t kBaseBatchBytes = std::size_t{1} << 20;
  using BulkReader = std::optional<std::size_t>(std::span<image::Chain::CachedRead>);

  explicit ReadAheadQueue(std::function<BulkReader> read_bulk) : read_bulk_(std::move(read_bulk)) {}
  // Waits for every submitted read.
  ~ReadAheadQueue();

  void submit_read(QueuedRead read);
  // A read whose batch begins after `deadline` gets an incomplete result, without a lookup.
  void set_deadline(TimePoint deadline);
  // Whether it has had a read recently.
  [[nodiscard]] bool is_active() const { return thread_count_ > 0; }
  [[nodiscard]] std::uint64_t get_batch_count() const { return batch_count_; }

 private:
  // Beyond this many, a batch begins only if it is half full and `max_batch_count_` allows it.
  static constexpr std::size_t kBaseBatchCount = 2;

  // The caller of these four holds `mutex_`.
  [[nodiscard]] bool is_batch_half_full() const;
  // Returns when the next batch may begin. Requires a queued read.
  [[nodiscard]] TimePoint compute_start_time() const;
  // Wakes or starts a thread. Returns false if there is none, and none can be created.
  bool request_thread();
  // Takes a batch and answers it in `buffer`. Releases `lock` meanwhile.
  void answer_batch(std::unique_lock<std::mutex>& lock, std::vector<std::byte>& buffer);
  void run_thread();

  const std::function<BulkReader> read_bulk_;
  std::atomic<std::uint64_t> batch_count_ = 0;
  // Changed under `mutex_`.
  std::atomic<std::size_t> thread_count_ = 0;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  // By position, which counts the bytes of a read's own chain only. So chains take turns, and no
  // replay waits for the whole queue of another.
  std::multimap<std::uint64_t, QueuedRead> entries_;
  // Since `entries_` was last empty.
  std::map<const image::Chain*, std::uint64_t> end_positions_;
  TimePoint first_arrival_time_;
  TimePoint last_arrival_time_;
  TimePoint deadline_ = TimePoint::max();
  std::size_t queued_bytes_ = 0;
  // As of the latest batch.
  std::size_t byte_budget_ = kBaseBatchBytes;
  std::size_t max_batch_count_ = kBaseBatchCount;
  std::size_t running_batch_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace rackpool::mount
