#include "services/mount/prefetch/read_trace.h"

#include <bitset>
#include <boost/icl/interval_set.hpp>
#include <cstring>
#include <unordered_map>

#include "services/image/format/erofs_format.h"

namespace rackpool::mount {
namespace {

using image::FileRecord;
using image::FileTree;

// A sample is one in this many pieces of the replayed ranges. It is prime, so that updates at
// regular intervals reach every piece.
constexpr std::size_t kWithholdingPeriod = 61;
constexpr std::uint32_t kMaxPieceBlockCount = 128;
// After this many unused samples in a row, the next start records the trace again.
constexpr std::uint32_t kMaxUnusedSampleCount = 3;
// A trace that covers most of a start is updated at most this often, however many nodes start the
// image, because each update leaves a dead page in the pool and slows its start.
constexpr std::uint32_t kMinUpdateIntervalSeconds = 10;
// A container that reads less than this is no scan, whatever the size of its image.
constexpr std::uint64_t kMinScanBlockCount = (64 << 20) / image::erofs::kBlockBytes;
// The kernel's read-ahead window. A page fault also reads half a window before its page, and a
// sequential reader is a whole window behind its requests.
constexpr std::uint32_t kWindowBlockCount = 32;

// The replayed entries follow, and then the candidates.
struct TraceHeader {
  std::uint32_t update_time_s = 0;
  std::uint32_t unused_sample_count = 0;
  std::uint64_t replayed_count = 0;
};

struct TraceEntry {
  std::uint32_t path_hash = 0;
  std::uint32_t content_hash = 0;
  // From the start of the file.
  std::uint32_t first_block = 0;
  std::uint32_t block_count = 0;
};
static_assert(sizeof(TraceHeader) + 2 * kMaxTraceRangeCount * sizeof(TraceEntry) <= kMaxValueBytes);

// An element has the layer index in its high half and the block in its low half.
using BlockInterval = boost::icl::right_open_interval<std::uint64_t>;
using BlockSet = boost::icl::interval_set<std::uint64_t, std::less, BlockInterval>;

BlockInterval to_interval(const BlockRange& range) {
  const std::uint64_t first = (std::uint64_t{range.layer_index} << 32) + range.first_block;
  return {first, first + range.block_count};
}

BlockSet to_set(std::span<const BlockRange> ranges) {
  BlockSet blocks;
  for (const BlockRange& range : ranges) blocks += to_interval(range);
  return blocks;
}

BlockSet intersect_blocks(const BlockSet& blocks, const BlockRange& range) {
  BlockSet intersection;
  boost::icl::add_intersection(intersection, blocks, to_interval(range));
  return intersection;
}

void append_blocks(const BlockSet& blocks, std::vector<BlockRange>& ranges) {
  for (const BlockInterval& interval : blocks) {
    ranges.push_back({static_cast<std::uint32_t>(interval.lower() >> 32),
                      static_cast<std::uint32_t>(interval.lower()),
                      static_cast<std::uint32_t>(interval.upper() - interval.lower())});
  }
}

bool is_substantial(std::uint64_t part, std::uint64_t whole) { return 4 * part >= whole; }

BlockSet collect_missed_blocks(const StartObservation& start) {
  BlockSet blocks;
  for (const auto& ranges : start.missed_ranges) blocks += to_set(ranges);
  return blocks;
}

// The next start checks a trace that the previous one contradicted.
bool is_update_due(const ReadTrace& trace, const StartObservation& start) {
  return start.time_s - trace.update_time_s >= kMinUpdateIntervalSeconds ||
         trace.unused_sample_count > 0 ||
         2 * count_blocks(trace.candidate_ranges) >= count_blocks(trace.replayed_ranges);
}

BlockSet choose_withheld_blocks(const ReadTrace& trace, const StartObservation& start) {
  BlockSet blocks;
  if (!is_update_due(trace, start)) return blocks;
  std::size_t piece_index = start.time_s;
  for (const auto& [layer_index, first_block, block_count] : trace.replayed_ranges) {
    for (std::uint32_t offset = 0; offset < block_count; offset += kMaxPieceBlockCount) {
      if (piece_index++ % kWithholdingPeriod != 0 || !start.was_layer_cold[layer_index]) continue;
      blocks += to_interval(
          {layer_index, first_block + offset, std::min(block_count - offset, kMaxPieceBlockCount)});
    }
  }
  return blocks;
}

std::vector<BlockRange> subtract_blocks(std::span<const BlockRange> ranges,
                                        const BlockSet& blocks) {
  std::vector<BlockRange> remainder;
  for (const BlockRange& range : ranges) {
    if (boost::icl::intersects(blocks, to_interval(range))) {
      append_blocks(BlockSet(to_interval(range)) - intersect_blocks(blocks, range), remainder);
    } else {
      remainder.push_back(range);
    }
  }
  return remainder;
}

// Adds each miss that `trace` does not replay to one of the two parts of `updated`.
void add_misses(const ReadTrace& trace, const StartObservation& start, ReadTrace& updated) {
  const BlockSet candidate_blocks = to_set(trace.candidate_ranges);
  BlockSet known_blocks = to_set(trace.replayed_ranges);
  for (const auto& missed_ranges : start.missed_ranges) {
    const BlockSet missed_blocks = to_set(missed_ranges) - known_blocks;
    const std::uint64_t missed_count = missed_blocks.size();
    BlockSet accepted_blocks = missed_blocks & candidate_blocks;
    // A replica of the first container misses only what is not common, and few of those blocks
    // repeat. Another container of the pod repeats most of its misses.
    if (&missed_ranges != &start.missed_ranges.front() &&
        !is_substantial(accepted_blocks.size(), missed_count)) {
      accepted_blocks.clear();
    }
    if (missed_count > count_blocks(updated.replayed_ranges)) {
      // A new trace that lacks most of a container's reads takes them at once, except for a scan.
      const bool is_scan =
          missed_count >= kMinScanBlockCount && 2 * missed_count >= start.image_block_count;
      if (trace.update_time_s == 0 && !is_scan) {
        accepted_blocks = missed_blocks;
        updated.update_time_s = 0;
      }
      accepted_blocks -= to_set(start.speculative_ranges);
    }
    for (const BlockRange& range : missed_ranges) {
      const BlockSet blocks = BlockSet(to_interval(range)) - intersect_blocks(known_blocks, range);
      const BlockSet accepted_part = intersect_blocks(accepted_blocks, range);
      append_blocks(blocks & accepted_part, updated.replayed_ranges);
      append_blocks(blocks - accepted_part, updated.candidate_ranges);
      known_blocks += blocks;
    }
  }
  for (const BlockRange& range : subtract_blocks(trace.candidate_ranges, known_blocks)) {
    if (!start.was_layer_cold[range.layer_index]) updated.candidate_ranges.push_back(range);
  }
}

std::uint32_t hash_contents(const FileTree& tree, const FileRecord& file) {
  const Result<image::PageRecord> page = tree.read_page(file.layer_index, file.first_page);
  std::uint32_t hash = 0;
  if (page) std::memcpy(&hash, page->digest.bytes.data(), sizeof hash);
  return hash + file.page_offset;
}

std::vector<TraceEntry> encode_ranges(std::span<const BlockRange> ranges, const FileTree& tree) {
  std::vector<TraceEntry> entries;
  // The index of the entry that ends at each block, so that a sequential read takes one entry.
  std::unordered_map<std::uint64_t, std::size_t> indexes_by_end;
  for (const BlockRange& range : ranges) {
    const std::optional<FileRecord> file =
        tree.layers[range.layer_index].find_file(range.first_block);
    if (!file) continue;
    const std::uint32_t first_block = range.first_block - file->first_block;
    const auto previous = indexes_by_end.extract(to_interval(range).lower());
    const std::size_t index = previous && first_block > 0 ? previous.mapped() : entries.size();
    if (index == kMaxTraceRangeCount) break;
    if (index == entries.size()) {
      entries.push_back({file->path_hash, hash_contents(tree, *file), first_block});
    }
    entries[index].block_count += range.block_count;
    indexes_by_end[to_interval(range).upper()] = index;
  }
  return entries;
}

struct FileLocation {
  std::uint32_t layer_index = 0;
  std::optional<FileRecord> file;
};
using FilesByHash = std::unordered_map<std::uint32_t, FileLocation>;

// Sets each element of `files` to the topmost file with that hash, if there is one.
template <typename HashFile>
void find_files(const FileTree& tree, FilesByHash& files, const HashFile& hash_file) {
  if (files.empty()) return;
  // Most files of an image are in no trace. This rejects them several times faster than the map.
  std::bitset<1 << 18> filter;
  for (const auto& entry : files) filter.set(entry.first % filter.size());
  for (const std::uint32_t layer_index : tree.list_mounted_layers()) {
    for (const FileRecord& file :
         tree.layers[layer_index].read_files().value_or(std::vector<FileRecord>())) {
      const std::uint32_t hash = hash_file(file);
      const auto entry = filter[hash % filter.size()] ? files.find(hash) : files.end();
      if (entry != files.end() && !entry->second.file) {
        entry->second = {layer_index, file};
      }
    }
  }
}

}  // namespace

std::uint64_t count_blocks(std::span<const BlockRange> ranges) {
  std::uint64_t count = 0;
  for (const BlockRange& range : ranges) count += range.block_count;
  return count;
}

std::vector<BlockRange> plan_replay(const ReadTrace& trace, const StartObservation& start) {
  return subtract_blocks(trace.replayed_ranges, choose_withheld_blocks(trace, start));
}

std::vector<BlockRange> find_speculative_ranges(const StartObservation& start,
                                                const FileTree& tree) {
  std::vector<BlockRange> runs;
  append_blocks(collect_missed_blocks(start), runs);
  std::vector<BlockRange> ranges;
  for (const BlockRange& run : runs) {
    if (run.block_count < 2 * kWindowBlockCount) continue;
    const auto is_inside_file = [&](std::uint32_t block) {
      const std::optional<FileRecord> file = tree.layers[run.layer_index].find_file(block);
      return file && block > file->first_block;
    };
    if (is_inside_file(run.first_block)) {
      ranges.push_back({run.layer_index, run.first_block, kWindowBlockCount / 2});
    }
    if (const std::uint32_t end = run.first_block + run.block_count; is_inside_file(end)) {
      ranges.push_back({run.layer_index, end - kWindowBlockCount, kWindowBlockCount});
    }
  }
  return ranges;
}

std::optional<ReadTrace> update_trace(const ReadTrace& trace, const StartObservation& start) {
  const BlockSet missed_blocks = collect_missed_blocks(start);
  if (!is_update_due(trace, start) &&
      !is_substantial(missed_blocks.size(), count_blocks(trace.replayed_ranges))) {
    return std::nullopt;
  }
  const BlockSet withheld_blocks = choose_withheld_blocks(trace, start);
  ReadTrace updated{.replayed_ranges = trace.replayed_ranges, .update_time_s = start.time_s};
  // Until a start has used its sample, the next one checks the trace too.
  if (!is_substantial((withheld_blocks & missed_blocks).size(), withheld_blocks.size())) {
    updated.update_time_s = trace.update_time_s;
    updated.unused_sample_count = trace.unused_sample_count;
  }
  add_misses(trace, start, updated);
  return updated;
}

std::optional<ReadTrace> remove_unused_sample(ReadTrace current, const ReadTrace& replayed,
                                              const StartObservation& start) {
  const BlockSet withheld_blocks = choose_withheld_blocks(replayed, start);
  const BlockSet sample_blocks = withheld_blocks & to_set(current.replayed_ranges);
  // Another start has replaced the trace, or has already removed most of the same sample.
  if (sample_blocks.empty() || !is_substantial(sample_blocks.size(), withheld_blocks.size()))
    return std::nullopt;
  const BlockSet unused_blocks =
      sample_blocks - collect_missed_blocks(start) - to_set(start.late_ranges);
  if (unused_blocks.empty() && current.unused_sample_count == 0) return std::nullopt;
  if (is_substantial(sample_blocks.size() - unused_blocks.size(), sample_blocks.size())) {
    current.unused_sample_count = 0;
  } else if (++current.unused_sample_count >= kMaxUnusedSampleCount) {
    return ReadTrace{};
  }
  current.replayed_ranges = subtract_blocks(current.replayed_ranges, unused_blocks);
  return current;
}

std::string encode_trace(const ReadTrace& trace, const FileTree& tree) {
  const std::vector<TraceEntry> replayed_entries = encode_ranges(trace.replayed_ranges, tree);
  std::string bytes;
  const auto append_records = [&](const auto& records) {
    bytes.append(reinterpret_cast<const char*>(records.data()), std::span(records).size_bytes());
  };
  append_records(std::array{
      TraceHeader{trace.update_time_s, trace.unused_sample_count, replayed_entries.size()}});
  append_records(replayed_entries);
  append_records(encode_ranges(trace.candidate_ranges, tree));
  return bytes;
}

ReadTrace decode_trace(std::string_view bytes, const FileTree& tree) {
  TraceHeader header;
  bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(&header), sizeof header));
  std::vector<TraceEntry> entries(bytes.size() / sizeof(TraceEntry));
  bytes.copy(reinterpret_cast<char*>(entries.data()), std::span(entries).size_bytes());

  // A file that has changed keeps its path, and one that has moved keeps its contents.
  FilesByHash files_by_path;
  for (const TraceEntry& entry : entries) files_by_path[entry.path_hash];
  find_files(tree, files_by_path, [](const FileRecord& file) { return file.path_hash; });
  FilesByHash files_by_contents;
  for (const TraceEntry& entry : entries) {
    if (!files_by_path[entry.path_hash].file) files_by_contents[entry.content_hash];
  }
  find_files(tree, files_by_contents, std::bind_front(hash_contents, std::cref(tree)));

  const auto decode_ranges = [&](std::span<const TraceEntry> part) {
    std::vector<BlockRange> ranges;
    std::uint64_t remaining_count = kMaxTraceBlockCount;
    for (const TraceEntry& entry : part.first(std::min(part.size(), kMaxTraceRangeCount))) {
      FileLocation location = files_by_path[entry.path_hash];
      if (!location.file) location = files_by_contents[entry.content_hash];
      if (!location.file) continue;
      const std::uint64_t file_block_count = image::erofs::count_blocks(location.file->size);
      if (entry.first_block >= file_block_count) continue;
      const std::uint32_t block_count = std::min<std::uint64_t>(
          {entry.block_count, file_block_count - entry.first_block, remaining_count});
      if (block_count == 0) continue;
      remaining_count -= block_count;
      ranges.push_back(
          {location.layer_index, location.file->first_block + entry.first_block, block_count});
    }
    return ranges;
  };
  const std::size_t replayed_count = std::min(header.replayed_count, entries.size());
  return {decode_ranges(std::span(entries).first(replayed_count)),
          decode_ranges(std::span(entries).subspan(replayed_count)), header.update_time_s,
          header.unused_sample_count};
}

}  // namespace rackpool::mount
