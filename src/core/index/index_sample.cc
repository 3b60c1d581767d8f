#include "core/index/index_sample.h"

#include <algorithm>

#include "core/index/slot.h"

namespace rackpool {
namespace {

// A sample maps pages of a pool file in each stratum: 64 KiB, with the kernel's fault-around.
constexpr std::uint64_t kStratumCount = 64;
constexpr std::uint64_t kRunBucketCount = kSampleRowBucketCount / kStratumCount;

}  // namespace

std::vector<PoolRange> get_sample_ranges(const Layout& layout, std::size_t level,
                                         std::uint64_t first_row, std::uint64_t row_count) {
  std::vector<PoolRange> ranges;
  const IndexLevels& levels = *layout.levels;
  const auto append_buckets = [&](std::uint64_t first_bucket, std::uint64_t bucket_count) {
    for (std::uint64_t done = 0; done < bucket_count;) {
      const BucketArray extent = levels.get_extent(
          levels.get_first_bucket(level) + first_bucket + done, bucket_count - done);
      if (ranges.empty() || ranges.back().offset + ranges.back().size != extent.offset)
        ranges.push_back({extent.offset, 0});
      ranges.back().size += extent.bucket_count * kLineBytes;
      done += extent.bucket_count;
    }
  };
  const std::uint64_t first_position = first_row * kRunBucketCount;
  for (std::uint64_t stratum = 0; stratum < kStratumCount; ++stratum) {
    const std::uint64_t begin = stratum * levels.get_bucket_count(level) / kStratumCount;
    const std::uint64_t size =
        (stratum + 1) * levels.get_bucket_count(level) / kStratumCount - begin;
    if (first_position >= size) continue;
    const std::uint64_t start =
        reduce_to_range(mix_bits(layout.parameters.hash_seed + stratum), size);
    const std::uint64_t position = (start + first_position) % size;
    const std::uint64_t count = std::min(row_count * kRunBucketCount, size - first_position);
    // The rows wrap around at the end of the stratum.
    const std::uint64_t unwrapped_count = std::min(count, size - position);
    append_buckets(begin, count - unwrapped_count);
    append_buckets(begin + position, unwrapped_count);
  }
  return ranges;
}

void load_sample_rows(Port& port, const Layout& layout, std::size_t level, std::uint64_t first_row,
                      std::uint64_t row_count, std::vector<std::uint64_t>& words) {
  const std::vector<PoolRange> ranges = get_sample_ranges(layout, level, first_row, row_count);
  std::uint64_t total_bytes = 0;
  for (const PoolRange& range : ranges) total_bytes += range.size;
  words.resize(total_bytes / kWordBytes);
  MutableBytes output = std::as_writable_bytes(std::span(words));
  std::vector<LineRead> reads;
  reads.reserve(ranges.size());
  for (const PoolRange& range : ranges) {
    reads.push_back({range.offset, output.first(range.size)});
    output = output.subspan(range.size);
  }
  if (!reads.empty()) port.load_word_ranges(reads);
}

}  // namespace rackpool
