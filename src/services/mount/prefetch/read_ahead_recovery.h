// Repeats the read-ahead that the pool could not answer (journal/bugs/interrupted-replay.md).
//
// The kernel keeps the pages of a failed request in its cache, without data, and then reads each of
// them with a request of its own. So every failed range is first discarded from that cache.
// - If the pool was unreachable, the range is read ahead again once the node has rejoined.
// - If the pool lacked a page, the range is fetched only once a program reads such ranges of its
//   layer. Each of those reads doubles the bytes that are fetched ahead, so a wrong trace costs
//   little.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <condition_variable>
#include <deque>
#include <thread>

#include "services/mount/layers/served_layers.h"
#include "services/mount/prefetch/prefetcher.h"
#include "services/support/channel.h"

namespace rackpool::mount {

// Consecutive blocks of a served layer, all in one file.
struct FailedRange {
  std::uint64_t layer_number = 0;
  std::uint32_t first_block = 0;
  std::uint32_t block_count = 0;
  bool was_pool_unreachable = false;
  TimePoint time = std::chrono::steady_clock::now();
};

// Thread-safe. No method waits for the pool. It keeps no tree open between its steps.
class ReadAheadRecovery {
 public:
  // Both must outlive it.
  ReadAheadRecovery(Prefetcher& prefetcher, const ServedLayers& layers);

  // Call it after the request has got its error.
  void record_failure(const FailedRange& range);
  // Whether `record_miss` can have an effect.
  [[nodiscard]] bool has_absent_ranges() const { return has_absent_ranges_; }
  // A program of the tree has requested this block of the layer.
  void record_miss(std::uint64_t tree_number, std::uint64_t layer_number, std::uint32_t block);

 private:
  using BlockSet = boost::icl::interval_set<std::uint32_t>;

  // The ranges of one layer of which the pool has lacked a page.
  struct AbsentRanges {
    // Those that wait for their fetch.
    std::deque<FailedRange> ranges;
    // Of all so far. None is queued twice, because a full pool may lose a fetched page at once.
    BlockSet blocks;
    // The latest tree whose program has missed one of `blocks`. Fetches use its sources.
    std::uint64_t tree_number = 0;
    // How many blocks may be fetched, and have been.
    std::uint64_t window_block_count = 0;
    std::uint64_t fetched_block_count = 0;
    std::size_t task_count = 0;
    // Of the latest new range or miss.
    TimePoint time;
  };

  void run_steps(const std::stop_token& stop_token);
  // These three release `lock` or require `mutex_`.
  void discard_new_ranges(std::unique_lock<std::mutex>& lock);
  void repeat_unreachable_ranges(std::unique_lock<std::mutex>& lock);
  void start_fetches(AbsentRanges& layer, const std::stop_token& stop_token);
  // Returns false if the tree's sources have failed.
  [[nodiscard]] bool fetch_range(std::uint64_t tree_number, const FailedRange& range,
                                 const std::stop_token& stop_token);
  void prefetch_ranges(const std::deque<FailedRange>& ranges);

  Prefetcher& prefetcher_;
  const ServedLayers& layers_;
  // Below the retry timeout, whose expiry would also fail the next reads of programs.
  const Duration fetch_timeout_;

  std::mutex mutex_;
  std::condition_variable_any state_changed_;
  bool has_changed_ = false;
  // Each is in the order of the failures.
  std::deque<FailedRange> new_ranges_;
  std::deque<FailedRange> unreachable_ranges_;
  // By layer number.
  std::map<std::uint64_t, AbsentRanges> absent_ranges_;
  // Whether `absent_ranges_` has an element.
  std::atomic<bool> has_absent_ranges_ = false;
  image::WorkerPool fetch_workers_;
  std::jthread thread_;
};

}  // namespace rackpool::mount
