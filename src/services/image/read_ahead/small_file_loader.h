// Loads an image's smallest files in bulk for a program that has no trace, as in a rollout
// (journal/decisions/rollout-read-ahead.md).
//
// A program's small files take most of its round trips, and an image's smallest files few of its
// bytes. So once a program has waited for many, each further one that it reads pays for half the
// bytes that the link transfers in one round trip, and those go to the pages with the most files
// per byte. They wait in the ReadAheadBuffer, so the start's trace still holds only what it reads.
#pragma once

#include "services/image/read_ahead/read_ahead_buffer.h"
#include "services/support/channel.h"

namespace rackpool::image {

struct SmallFilePage {
  std::uint32_t layer_index = 0;
  std::uint32_t page_index = 0;
  std::uint32_t bytes_per_file = 0;
};

// Returns the pages that hold whole files of the mounted layers, by ascending `bytes_per_file`.
[[nodiscard]] std::vector<SmallFilePage> list_small_file_pages(const FileTree& tree);

// One chain's state. Only SmallFileLoader uses its private members. Thread-safe.
class SmallFileProgress : public std::enable_shared_from_this<SmallFileProgress> {
 public:
  // The load begins with this many misses that have taken a round trip each.
  static constexpr std::size_t kMinMissCount = 48;

  // A replay of this many ranges has begun. The load then needs a quarter as many misses, because
  // the reads that differ between starts are too few to pay for it.
  void record_replay(std::size_t range_count);

 private:
  friend class SmallFileLoader;

  // The reads since the latest long pause.
  struct Burst {
    std::size_t miss_count = 0;
    std::uint64_t credit_bytes = 0;
    // Null until the first task has listed them.
    std::unique_ptr<const std::vector<SmallFilePage>> pages;
    // Of all chains' pages in the buffer. It is set together with `pages`.
    std::uint64_t max_bytes = 0;
    std::size_t next_index = 0;
    bool has_ended = false;
  };

  std::mutex mutex_;
  std::size_t min_miss_count_ = kMinMissCount;
  TimePoint read_time_;
  std::size_t task_count_ = 0;
  Burst burst_;
};

// Thread-safe. Only its own threads wait for the pool.
class SmallFileLoader {
 public:
  // Both must outlive it.
  SmallFileLoader(PoolAccess& pool, ReadAheadBuffer& buffer) : pool_(pool), buffer_(buffer) {}

  // A program has begun to read a small file of `tree`, whose pages its tenant may all read.
  // `link_bytes` is the result of BandwidthDelayEstimator.
  void record_read(SmallFileProgress& progress, const FileTree& tree, bool has_taken_round_trip,
                   std::size_t link_bytes);
  [[nodiscard]] std::uint64_t get_loaded_bytes() const { return loaded_bytes_; }
  [[nodiscard]] bool is_loading() const { return task_count_ != 0; }

 private:
  // While one batch transfers its data, the others load their buckets and headers.
  static constexpr unsigned kMaxTaskCount = 3;

  void run_task(SmallFileProgress& progress, const FileTree& tree);
  // Spends credit for the next pages. The caller holds the mutex of `progress`.
  [[nodiscard]] std::vector<PageRecord> take_pages(SmallFileProgress& progress,
                                                   const FileTree& tree);
  [[nodiscard]] Status load_pages(std::span<const PageRecord> pages);

  PoolAccess& pool_;
  ReadAheadBuffer& buffer_;
  std::atomic<std::uint64_t> loaded_bytes_ = 0;
  std::atomic<std::size_t> task_count_ = 0;
  WorkerPool workers_{kMaxTaskCount};
};

}  // namespace rackpool::image
