// What the starts of one tenant's image read, and how each start corrects that record.
//
// A start reveals only its misses: a range that was replayed causes no request, whether or not the
// container reads it. So a range enters the replayed part when two starts in a row have missed it.
// A start that will update the trace withholds a sample from its replay, and when its recording
// ends, removes the part of that sample which it has not missed.
#pragma once

#include <optional>
#include <vector>

#include "services/image/format/file_tree.h"

namespace rackpool::mount {

// Consecutive blocks of a layer's image, all in one file.
struct BlockRange {
  std::uint32_t layer_index = 0;
  std::uint32_t first_block = 0;
  std::uint32_t block_count = 0;

  friend bool operator==(const BlockRange&, const BlockRange&) = default;
};

// Limits of each of a trace's two parts. A trace fits in one page of the pool.
inline constexpr std::size_t kMaxTraceRangeCount = 30'000;
inline constexpr std::uint64_t kMaxTraceBlockCount = 1 << 19;

struct ReadTrace {
  // In the order of their first use.
  std::vector<BlockRange> replayed_ranges;
  // Replayed once another start misses them.
  std::vector<BlockRange> candidate_ranges;
  // Seconds since 1970. Zero for a trace that no second start has corrected yet.
  std::uint32_t update_time_s = 0;
  // How many starts in a row have read little of their withheld sample.
  std::uint32_t unused_sample_count = 0;
};

[[nodiscard]] std::uint64_t count_blocks(std::span<const BlockRange> ranges);

// What the first containers of an image on one node have revealed.
struct StartObservation {
  // For each container, in the order of their first misses.
  std::vector<std::vector<BlockRange>> missed_ranges;
  // The parts of `missed_ranges` that the containers probably did not read.
  std::vector<BlockRange> speculative_ranges;
  // For each layer, whether the node's cache had none of it before the start. Only then does the
  // absence of a miss show that a range was not read.
  std::vector<bool> was_layer_cold;
  std::uint32_t time_s = 0;
  // The size of the image's mounted layers.
  std::uint64_t image_block_count = 0;
  // The misses that follow a container's recorded period. They add nothing to the trace, but show
  // that a slow start has used its sample.
  std::vector<BlockRange> late_ranges;
};

// Returns the ranges to replay. It depends only on `was_layer_cold` and `time_s` of `start`.
[[nodiscard]] std::vector<BlockRange> plan_replay(const ReadTrace& trace,
                                                  const StartObservation& start);

// Returns the ends of the long runs of `start.missed_ranges`, which the kernel adds to what is
// read.
[[nodiscard]] std::vector<BlockRange> find_speculative_ranges(const StartObservation& start,
                                                              const image::FileTree& tree);

// Adds the misses of `start`, which may still be reading, so it removes no replayed range. Returns
// nullopt if `trace` is recent and covers most of the start.
[[nodiscard]] std::optional<ReadTrace> update_trace(const ReadTrace& trace,
                                                    const StartObservation& start);

// Returns `current` without the blocks that `start` withheld from `replayed` and did not read, or
// nullopt if that changes nothing. The recording of `start` must have ended.
[[nodiscard]] std::optional<ReadTrace> remove_unused_sample(ReadTrace current,
                                                            const ReadTrace& replayed,
                                                            const StartObservation& start);

// The encoding names each file by a hash of its path and one of its contents, so that it also
// applies to other versions of the image.
[[nodiscard]] std::string encode_trace(const ReadTrace& trace, const image::FileTree& tree);
// Accepts any bytes. Every range of the result lies in a file of a mounted layer of `tree`.
[[nodiscard]] ReadTrace decode_trace(std::string_view bytes, const image::FileTree& tree);

}  // namespace rackpool::mount
