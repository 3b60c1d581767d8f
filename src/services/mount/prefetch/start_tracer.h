// Replaying an image's trace when its first container starts on this node, and recording what the
// first containers still miss (journal/decisions/start-traces.md).
#pragma once

#include <condition_variable>
#include <map>
#include <optional>
#include <thread>

#include "services/mount/layers/mount_table.h"
#include "services/mount/layers/served_layers.h"
#include "services/mount/prefetch/prefetcher.h"
#include "services/mount/prefetch/read_trace.h"
#include "services/support/channel.h"

namespace rackpool::mount {

// `first_block` is counted from the start of the image `layer`, and lies in `file`.
[[nodiscard]] PrefetchRange make_prefetch_range(std::uint64_t layer_number,
                                                const image::LayerTree& layer,
                                                const image::FileRecord& file,
                                                std::uint32_t first_block,
                                                std::uint32_t block_count);

// Has `ranges` of `tree` read into the kernel's cache. Returns as Prefetcher::prefetch_ranges.
bool prefetch_blocks(Prefetcher& prefetcher, const Tree& tree, std::span<const BlockRange> ranges);

// Thread-safe. No method waits for the pool. `prefetcher` must outlive it.
class StartTracer {
 public:
  explicit StartTracer(Prefetcher& prefetcher) : prefetcher_(prefetcher) {}

  // Also replays the trace of `tree`, which is mounted. See StartObservation for `was_layer_cold`.
  void begin_recording(std::shared_ptr<const Tree> tree, std::vector<bool> was_layer_cold);
  // Reads all that the trace of `tree` has into the kernel's cache. Unlike the other methods, it
  // waits for that.
  void replay_whole_trace(const Tree& tree, const std::stop_token& stop_token);
  // Only after this call does the absence of misses count against the tree's trace.
  void announce_container(std::uint64_t tree_number);
  // Ends the recording of the tree, if there is one. Its misses are still stored.
  void end_recording(std::uint64_t tree_number);

  [[nodiscard]] bool is_recording() const { return is_recording_; }
  // Records `ranges` if `root` is that of one of the first containers of a tree that is being
  // recorded.
  void record_misses(const ContainerRoot& root, std::span<const BlockRange> ranges);

  // Totals since the tracer was created.
  [[nodiscard]] std::uint64_t get_replayed_bytes() const { return replayed_bytes_; }
  [[nodiscard]] std::uint64_t get_stored_trace_count() const { return stored_trace_count_; }

 private:
  struct RecordedContainer {
    std::size_t hash = 0;
    TimePoint end_time;
  };

  struct Recording {
    std::shared_ptr<const Tree> tree;
    // What was replayed. Null until it has been loaded.
    std::shared_ptr<const ReadTrace> trace;
    // The hash of the bytes that were loaded, or stored last. It is set together with `trace`.
    std::shared_ptr<std::size_t> stored_hash;
    StartObservation start;
    // For each element of `start.missed_ranges`.
    std::vector<RecordedContainer> containers;
    std::size_t miss_count = 0;
    TimePoint end_time;
    // When the next store is due. Each miss postpones it, up to `store_deadline`.
    TimePoint store_time;
    // Set while there are misses that have not been stored.
    std::optional<TimePoint> store_deadline;
    bool has_container = false;
    bool has_ended = false;
    // How long the container must miss nothing before a store. It doubles with each store.
    Duration quiet_duration{};
  };

  void replay_trace(const Tree& tree);
  // The caller holds `mutex_`.
  void schedule_store(Recording& recording, TimePoint time);
  void store_traces(const std::stop_token& stop_token);
  // Removes the recordings that have ended, and returns copies of those to store now. The caller
  // holds `mutex_`.
  [[nodiscard]] std::vector<Recording> take_due_recordings();
  void store_misses(Recording& recording);
  void store_sample_result(const Recording& recording);

  Prefetcher& prefetcher_;
  std::atomic<std::uint64_t> replayed_bytes_ = 0;
  std::atomic<std::uint64_t> stored_trace_count_ = 0;
  // Whether `recordings_` has an element.
  std::atomic<bool> is_recording_ = false;

  std::mutex mutex_;
  std::condition_variable_any store_time_changed_;
  // No recording has an earlier `store_time`.
  TimePoint next_store_time_ = TimePoint::max();
  // By tree number.
  std::map<std::uint64_t, Recording> recordings_;
  image::WorkerPool replay_workers_{2};
  // Their tasks wait for a registry, which must delay no other replay.
  image::WorkerPool fill_replay_workers_{16};
  std::jthread store_thread_;
};

}  // namespace rackpool::mount
