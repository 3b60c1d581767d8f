// Answering the reads for which a program waits, in as few round trips over a network as possible
// (journal/decisions/misses.md). A program misses one range after another, so each miss goes
// straight to its page's shard, and brings the pages that will probably be missed next.
#pragma once

#include "services/image/read_ahead/location_cache.h"
#include "services/image/read_ahead/miss_counters.h"
#include "services/image/read_ahead/read_ahead_buffer.h"
#include "services/image/read_ahead/read_ahead_policy.h"
#include "services/image/read_ahead/small_file_loader.h"

namespace rackpool::image {

// One read of a program, whose tenant may read all of `slices`.
struct Miss {
  const FileTree* tree = nullptr;
  // That of the chain of `tree`.
  ReadAheadPolicy* policy = nullptr;
  ImageRange range;
  // Not empty.
  std::vector<PageSlice> slices;
  // Set if the outputs of all slices are filled.
  bool is_answered = false;
  // That of the chain, or null if a start index still describes some of its layers.
  SmallFileProgress* small_files = nullptr;
};

// Thread-safe.
class MissReader {
 public:
  // `pool` must outlive it. `fixed_link_bytes` is for BandwidthDelayEstimator.
  explicit MissReader(PoolAccess& pool, std::size_t fixed_link_bytes = 0)
      : pool_(pool), locations_(pool), link_(fixed_link_bytes) {}

  // Answers what it can of `misses` in at most one round trip, and never waits for a rejoin. Only a
  // lookup can tell whether the pool has the pages of the others.
  void answer_misses(std::span<Miss> misses);
  // Frees the predicted pages that have stayed unused for long. Returns whether there were any.
  bool remove_expired_pages();

  [[nodiscard]] MissCounters get_counters() const;
  [[nodiscard]] const LocationCache& get_locations() const { return locations_; }
  [[nodiscard]] const SmallFileLoader& get_small_file_loader() const { return small_file_loader_; }

 private:
  class Batch;

  // `miss` has been offered to the buffer, but not to the pool.
  void record_small_file_read(const Miss& miss);

  PoolAccess& pool_;
  LocationCache locations_;
  ReadAheadBuffer buffer_;
  BandwidthDelayEstimator link_;
  std::atomic<std::uint64_t> buffered_count_ = 0;
  std::atomic<std::uint64_t> located_count_ = 0;
  std::atomic<std::uint64_t> unanswered_count_ = 0;
  std::atomic<std::uint64_t> predicted_bytes_ = 0;
  SmallFileLoader small_file_loader_{pool_, buffer_};
};

}  // namespace rackpool::image
