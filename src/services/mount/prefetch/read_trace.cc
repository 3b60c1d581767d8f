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

// An update withholds one replayed range in this many. It is prime, so that updates at regular
// intervals reach every range.
constexpr std::size_t kWithholdingPeriod = 61;
// The kernel's read-ahead window. A page fault also reads half a window before its page, and a
// sequential reader is a whole window behind its requests.
constexpr std::uint32_t kWindowBlockCount = 32;

// The replayed entries follow, and then the candidates.
struct TraceHeader {
  std::uint64_t update_time_s = 0;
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

std::uint32_t hash_contents(const FileTree& tree, const FileRecord& file) {
  const image::PageRecord* const page = tree.find_page(file.layer_index, file.first_page);
  std::uint32_t hash = 0;
  if (page != nullptr) std::memcpy(&hash, page->digest.bytes.data(), sizeof hash);
  return hash + file.page_offset;
}

std::vector<TraceEntry> encode_ranges(std::span<const BlockRange> ranges, const FileTree& tree) {
  std::vector<TraceEntry> entries;
  // The index of the entry that ends at each block, so that a sequential read takes one entry.
  std::unordered_map<std::uint64_t, std::size_t> indexes_by_end;
  for (const BlockRange& range : ranges) {
    const FileRecord* const file = tree.layers[range.layer_index].find_file(range.first_block);
    if (file == nullptr) continue;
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
  const FileRecord* file = nullptr;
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
    for (const FileRecord& file : tree.layers[layer_index].get_files()) {
      const std::uint32_t hash = hash_file(file);
      const auto entry = filter[hash % filter.size()] ? files.find(hash) : files.end();
      if (entry != files.end() && entry->second.file == nullptr) {
        entry->second = {layer_index, &file};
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

std::vector<BlockRange> find_speculative_ranges(std::span<const BlockRange> missed_ranges,
                                                const FileTree& tree) {
  std::vector<BlockRange> runs;
  append_blocks(to_set(missed_ranges), runs);
  std::vector<BlockRange> ranges;
  for (const BlockRange& run : runs) {
    if (run.block_count < 2 * kWindowBlockCount) continue;
    const auto is_inside_file = [&](std::uint32_t block) {
      const FileRecord* const file = tree.layers[run.layer_index].find_file(block);
      return file != nullptr && block > file->first_block;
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

ReadTrace update_trace(const ReadTrace& trace, const StartObservation& start) {
  ReadTrace updated;
  for (std::size_t index = start.time_s; const BlockRange& range : trace.replayed_ranges) {
    const bool is_withheld =
        index++ % kWithholdingPeriod == 0 && start.was_layer_cold[range.layer_index];
    (is_withheld ? updated.candidate_ranges : updated.replayed_ranges).push_back(range);
  }
  BlockSet known_blocks = to_set(trace.replayed_ranges);
  const BlockSet missed_blocks = to_set(start.missed_ranges) - known_blocks;
  // A trace that lacks most of a start takes that at once.
  const bool is_new = missed_blocks.size() > known_blocks.size();
  updated.update_time_s = is_new ? 0 : start.time_s;
  const BlockSet accepted_blocks =
      is_new ? missed_blocks - to_set(start.speculative_ranges) : to_set(trace.candidate_ranges);
  const auto take_unknown_blocks = [&](const BlockRange& range) {
    BlockSet blocks = BlockSet(to_interval(range)) - intersect_blocks(known_blocks, range);
    known_blocks += blocks;
    return blocks;
  };
  for (const BlockRange& range : start.missed_ranges) {
    const BlockSet blocks = take_unknown_blocks(range);
    const BlockSet accepted_part = intersect_blocks(accepted_blocks, range);
    append_blocks(blocks & accepted_part, updated.replayed_ranges);
    append_blocks(blocks - accepted_part, updated.candidate_ranges);
  }
  for (const BlockRange& range : trace.candidate_ranges) {
    if (start.was_layer_cold[range.layer_index]) continue;
    append_blocks(take_unknown_blocks(range), updated.candidate_ranges);
  }
  return updated;
}

std::string encode_trace(const ReadTrace& trace, const FileTree& tree) {
  const std::vector<TraceEntry> replayed_entries = encode_ranges(trace.replayed_ranges, tree);
  std::string bytes;
  const auto append_records = [&](const auto& records) {
    bytes.append(reinterpret_cast<const char*>(records.data()), std::span(records).size_bytes());
  };
  append_records(std::array{TraceHeader{trace.update_time_s, replayed_entries.size()}});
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
    if (files_by_path[entry.path_hash].file == nullptr) files_by_contents[entry.content_hash];
  }
  find_files(tree, files_by_contents, std::bind_front(hash_contents, std::cref(tree)));

  const auto decode_ranges = [&](std::span<const TraceEntry> part) {
    std::vector<BlockRange> ranges;
    std::uint64_t remaining_count = kMaxTraceBlockCount;
    for (const TraceEntry& entry : part.first(std::min(part.size(), kMaxTraceRangeCount))) {
      FileLocation location = files_by_path[entry.path_hash];
      if (location.file == nullptr) location = files_by_contents[entry.content_hash];
      const std::uint64_t file_block_count =
          location.file == nullptr ? 0 : image::erofs::count_blocks(location.file->size);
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
          decode_ranges(std::span(entries).subspan(replayed_count)), header.update_time_s};
}

}  // namespace rackpool::mount
