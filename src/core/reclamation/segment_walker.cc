#include "core/reclamation/segment_walker.h"

#include <algorithm>

#include "core/index/key_buckets.h"
#include "core/index/transaction_table.h"

namespace rackpool {
namespace {

// In units of kSealBytes, which is small in the simulator. A window, its copy in the private cache
// and its buckets should fit the processor's cache, unless round trips cost more than that saves.
constexpr std::uint64_t kMinWindowBytes = 8 * kSealBytes;
constexpr std::uint64_t kCachedWindowBytes = 16 * kSealBytes;
constexpr std::uint64_t kMaxWindowBytes = 128 * kSealBytes;
static_assert(kMinWindowBytes >= kMaxPrefixBytes);
// Of objects of at least this size, only the headers are loaded.
constexpr std::uint64_t kMinSkippedBytes = std::max(kSealBytes, kMaxPrefixBytes);
constexpr std::size_t kMaxHeaderCount = 64;

std::uint64_t get_max_window_bytes(const Port& port) {
  return std::clamp(port.get_round_trip_bytes(), kCachedWindowBytes, kMaxWindowBytes);
}

}  // namespace

void SegmentWalker::reserve_scratch() {
  const std::uint64_t window_bytes = get_max_window_bytes(port_);
  const std::size_t object_count = std::max(window_bytes / kLineBytes, kMaxHeaderCount);
  buffer_.reserve(std::max(window_bytes, kMaxHeaderCount * kMaxPrefixBytes));
  windows_.reserve(kMaxHeaderCount);
  objects_.reserve(object_count);
  buckets_.reserve(2 * kMaxLevelCount * object_count);
  bucket_words_.reserve(kMaxKeySlotCount * object_count);
  references_.reserve(object_count);
}

std::uint64_t SegmentWalker::walk_range(SegmentRange range, const Visitor& visit) {
  const PoolOffset begin = range.offset;
  Walk walk{begin, begin + range.size, range.kind, true};
  const std::uint64_t max_window_bytes = get_max_window_bytes(port_);
  std::uint64_t window_bytes = kMinWindowBytes;
  while (walk.position < walk.end && !walk.is_damaged) {
    const std::uint64_t visited_bytes = walk.position - begin;
    load_windows(walk, window_bytes);
    for (const CachedLoad& window : windows_) parse_window(walk, window);
    if (!visit(find_slots())) return visited_bytes;
    window_bytes = walk.stride >= kMinSkippedBytes ? kMinWindowBytes
                                                   : std::min(4 * window_bytes, max_window_bytes);
  }
  return walk.position - begin;
}

void SegmentWalker::search_ranges(std::span<const SegmentRange> ranges, const Visitor& visit) {
  std::vector<Walk> walks;
  walks.reserve(ranges.size());
  for (const SegmentRange& range : ranges)
    walks.push_back({range.offset, range.offset + range.size, range.kind, false});
  // Allocations may wait for the search, and any link but a direct one can be slow.
  buffer_.resize(port_.is_direct() ? kCachedWindowBytes
                                   : std::clamp(4 * port_.get_round_trip_bytes(), kMaxWindowBytes,
                                                8 * kMaxWindowBytes));
  while (true) {
    std::erase_if(walks, [](const Walk& walk) { return walk.position == walk.end; });
    if (walks.empty()) return;
    windows_.clear();
    for (MutableBytes space = buffer_;
         windows_.size() < walks.size() && space.size() >= kMinWindowBytes;) {
      const Walk& walk = walks[windows_.size()];
      windows_.push_back(
          {walk.position, space.first(std::min(space.size(), walk.end - walk.position)), true});
      space = space.subspan(windows_.back().output.size());
    }
    port_.load_batch(windows_);
    for (std::size_t index = 0; index < windows_.size(); ++index)
      parse_window(walks[index], windows_[index]);
    if (!visit(find_slots())) return;
  }
}

std::vector<PoolOffset> SegmentWalker::list_objects(SegmentRange range) {
  std::vector<PoolOffset> offsets;
  for (Walk walk{range.offset, range.offset + range.size, range.kind, true};
       walk.position < walk.end && !walk.is_damaged;) {
    load_windows(walk, get_max_window_bytes(port_));
    for (const CachedLoad& window : windows_) parse_window(walk, window);
    for (const auto& [offset, size_class] : objects_) offsets.push_back(offset);
    objects_.clear();
    buckets_.clear();
  }
  return offsets;
}

// Large objects usually come in runs of one size, so their headers are loaded on speculation.
void SegmentWalker::load_windows(const Walk& walk, std::uint64_t window_bytes) {
  const bool skips_values = walk.stride >= kMinSkippedBytes;
  const std::size_t count = skips_values ? kMaxHeaderCount : 1;
  const std::uint64_t size =
      std::min(skips_values ? kMaxPrefixBytes : window_bytes, walk.end - walk.position);
  buffer_.resize(std::max(buffer_.size(), count * size));
  windows_.clear();
  for (PoolOffset offset = walk.position; offset < walk.end && windows_.size() < count;
       offset = offset + walk.stride) {
    windows_.push_back(
        {offset, {&buffer_[windows_.size() * size], std::min(size, walk.end - offset)}, true});
    if (RACKPOOL_MUTANT(skip_walk_invalidate)) windows_.back().invalidate_first = false;
  }
  port_.load_batch(windows_);
}

void SegmentWalker::parse_window(Walk& walk, const CachedLoad& window) {
  const PoolOffset window_end = window.offset + window.output.size();
  if (objects_.empty() && !RACKPOOL_MUTANT(walk_first_level_only))
    level_count_ = layout_.levels->get_level_count();
  while (!walk.is_damaged && walk.position >= window.offset && walk.position < walk.end &&
         std::min(walk.position + kMaxPrefixBytes, walk.end) <= window_end) {
    const Bytes object = window.output.subspan(walk.position - window.offset);
    std::uint64_t size = 0;
    if (const std::optional<Probe> probe = parse_key(layout_, walk.kind, walk.position, object)) {
      const SizeClass size_class =
          get_size_class(ObjectHeader::get_view(object.data()).get_object_bytes());
      objects_.emplace_back(walk.position, size_class);
      for (const PoolOffset line : probe->buckets.lines) buckets_.push_back(line);
      for (std::size_t level = 1; level < level_count_; ++level) {
        for (const PoolOffset line : select_level_pair(*layout_.levels, level, probe->hash).lines)
          buckets_.push_back(line);
      }
      size = get_block_bytes(size_class);
      walk.stride = size;
    } else {
      size = parse_filler_size(walk.position, object.data());
    }
    if (RACKPOOL_MUTANT(ignore_damaged_header) && size == 0) size = kLineBytes;
    if (!walk.is_tiled) size = kLineBytes;
    walk.is_damaged = size == 0 || size > walk.end - walk.position;
    if (!walk.is_damaged) walk.position = walk.position + size;
  }
}

std::span<const LinkedObject> SegmentWalker::find_slots() {
  references_.clear();
  if (objects_.empty()) return {};
  bucket_words_.resize(buckets_.size() * kWordsPerLine);
  port_.load_word_lines(buckets_, bucket_words_);
  for (std::size_t index = 0; index < buckets_.size() / 2; ++index) {
    const auto [object_offset, size_class] =
        objects_[level_count_ == 1 ? index : index / level_count_];
    const PairWords words(&bucket_words_[index * kPairSlotCount], kPairSlotCount);
    // A marker may stand for the object.
    std::uint32_t matches = match_reference(words, object_offset);
    const BucketPair buckets{{buckets_[2 * index], buckets_[2 * index + 1]}};
    for (; matches != 0; matches &= matches - 1) {
      const int position = std::countr_zero(matches);
      const PoolOffset offset = buckets.get_slot_offset(position);
      if (RACKPOOL_MUTANT(skip_marker_in_walk) && Slot(words[position]).is_marker()) continue;
      const Slot slot =
          TransactionTable(port_, layout_).resolve_slot(sections_, offset, Slot(words[position]));
      if (!slot.is_empty() && slot.get_offset() == object_offset)
        references_.push_back({{offset, slot}, size_class});
    }
  }
  objects_.clear();
  buckets_.clear();
  return references_;
}

}  // namespace rackpool
