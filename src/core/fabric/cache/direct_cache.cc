#include "core/fabric/cache/direct_cache.h"

#include <cstring>
#include <mutex>

#include "core/fabric/line_copy.h"
#include "core/fabric/sanitizers.h"

namespace rackpool {
namespace {

// Whether a line among `mask` is dirty or being written. The caller holds the group's lock.
[[gnu::always_inline]] inline bool needs_write_back(const CacheChunk& chunk, std::uint64_t mask) {
  return ((chunk.group->dirty | chunk.group->writing) & mask) != 0;
}

}  // namespace

template <std::size_t kVectorBytes>
struct DirectLoader {
  // How far ahead of a long copy its source is prefetched. The lock between two frames would
  // otherwise drain the host's miss queue every 4 KiB.
  static constexpr std::size_t kPrefetchDistanceBytes = 4096;

  static constexpr std::size_t kMaxSmallLoadBytes = 1024;
  // How many loads of a batch are prefetched together.
  static constexpr std::size_t kWindowSize = 64;

  // Fills the chunk's lines from `frame`, and copies its bytes to `output` in the same pass.
  // `remaining_bytes` counts from the chunk's start to the end of the whole load.
  [[gnu::always_inline]] static void fill_and_copy(const CacheChunk& chunk, const std::byte* frame,
                                                   std::byte* output, std::size_t remaining_bytes) {
    [[maybe_unused]] const IgnoredRaceScope ignored_races;
    std::byte* const lines = chunk.lines;
    std::size_t position = chunk.begin;
    const std::size_t end = chunk.end;
    const auto copy_partial_line = [&]() __attribute__((always_inline)) {
      const std::size_t line = position & ~(kLineBytes - 1);
      const std::size_t size = std::min(end, line + kLineBytes) - position;
      copy_line<kVectorBytes>(frame + line, lines + line);
      std::memcpy(output, lines + position, size);
      position += size;
      output += size;
    };
    if (position % kLineBytes != 0) copy_partial_line();
    const bool should_prefetch = remaining_bytes >= chunk.get_size() + kPrefetchDistanceBytes;
    for (; position + kLineBytes <= end; position += kLineBytes, output += kLineBytes) {
      if (should_prefetch) __builtin_prefetch(frame + position + kPrefetchDistanceBytes);
      copy_line<kVectorBytes>(frame + position, lines + position, output);
    }
    if (position < end) copy_partial_line();
  }

  // A chunk with any missing line is filled whole, which is an eviction of its other lines.
  [[gnu::always_inline]] static bool load_missing(const DirectCache& cache, const CacheChunk& chunk,
                                                  const CachedLoad& load, std::size_t position) {
    CacheGroup& group = *chunk.group;
    const std::scoped_lock lock(group.lock);
    if ((group.dirty | group.writing) != 0 && needs_write_back(chunk, chunk.get_mask())) {
      return false;
    }
    ++group.generation;
    fill_and_copy(chunk, cache.memory_ + to_integer(load.offset) + position - chunk.begin,
                  load.output.data() + position,
                  load.output.size() - position + (load.is_continued ? kPrefetchDistanceBytes : 0));
    order_loads();  // The fill, then the port word.
    const bool is_attached = cache.is_attached();
    chunk.set_tags(is_attached ? chunk.tag : CacheGroup::kInvalidTag);
    return is_attached;
  }

  // The lines of a small load in the cache.
  struct SmallRange {
    // Null unless the load is of whole lines of one frame, and at most kMaxSmallLoadBytes.
    CacheGroup* group;
    std::uint32_t* tags;
    std::byte* lines;
    std::uint32_t tag;
  };

  // The lock of each load waits for the stores of the one before, so those must not miss.
  [[gnu::always_inline]] static void locate_and_prefetch(const DirectCache& cache,
                                                         const CachedLoad& load,
                                                         SmallRange& range) {
    const std::size_t size = load.output.size();
    const CacheChunk chunk = cache.storage_.get_chunk(load.offset, size);
    const bool is_small = size - 1 < kMaxSmallLoadBytes && chunk.get_size() == size &&
                          (chunk.begin | size) % kLineBytes == 0;
    range = {is_small ? chunk.group : nullptr, &chunk.group->tags[chunk.get_first_line()],
             chunk.lines + chunk.begin, chunk.tag};
    __builtin_prefetch(chunk.group);
    __builtin_prefetch(range.tags);
    const std::byte* const source = cache.memory_ + to_integer(load.offset);
    const std::size_t last = std::clamp<std::size_t>(size, 1, kMaxSmallLoadBytes) - 1;
    __builtin_prefetch(range.lines);
    __builtin_prefetch(range.lines + last);
    // Sizes vary unpredictably, so the lines between these two are prefetched six at a time.
    for (std::size_t position = kLineBytes; position + kLineBytes <= last;) {
#pragma GCC unroll 6
      for (int count = 0; count < 6; ++count, position += kLineBytes) {
        __builtin_prefetch(source + std::min(position, last));
        __builtin_prefetch(range.lines + std::min(position, last));
      }
    }
  }

  [[gnu::always_inline]] static void prefetch_range(const std::byte* line, std::size_t size) {
    for_each_line(size / kLineBytes, [line](std::size_t index) __attribute__((always_inline)) {
      __builtin_prefetch(line + index * kLineBytes);
    });
  }

  // Calls `visit` for the first line, and for each further one below `line_count`. Most objects
  // have one or two, which then need no loop.
  template <typename Visitor>
  [[gnu::always_inline]] static void for_each_line(std::size_t line_count, Visitor visit) {
    visit(0);
    if (line_count < 2) return;
    visit(1);
#pragma GCC unroll 1
    for (std::size_t line = 2; line < line_count; ++line) visit(line);
  }

  // The common small load, in a group without dirty lines. It does what the general path does, and
  // returns false if that path is needed.
  [[gnu::always_inline]] static bool try_load_lines(const DirectCache& cache,
                                                    const CachedLoad& load, const SmallRange& range,
                                                    pid_t thread_id) {
    [[maybe_unused]] const IgnoredRaceScope ignored_races;
    const auto [group, tags, lines, tag] = range;
    const std::size_t line_count = load.output.size() / kLineBytes;
    std::byte* const output = load.output.data();
    if (!load.invalidate_first) {
      const std::uint32_t sequence = group->lock.get_sequence();
      std::uint32_t difference = sequence & 1;
      for_each_line(line_count, [&](std::size_t line) __attribute__((always_inline)) {
        difference |= tags[line] ^ tag;
        copy_line<kVectorBytes>(lines + line * kLineBytes, output + line * kLineBytes);
      });
      order_loads();  // The copy, then the sequence.
      if ((difference | (group->lock.get_sequence() ^ sequence)) == 0) return true;
    }
    const std::byte* const source = cache.memory_ + to_integer(load.offset);
    group->lock.lock(thread_id);
    const std::scoped_lock lock(std::adopt_lock, group->lock);
    if ((group->dirty | group->writing) != 0) return false;
    ++group->generation;
    for_each_line(line_count, [&](std::size_t line) __attribute__((always_inline)) {
      const std::size_t position = line * kLineBytes;
      copy_line<kVectorBytes>(source + position, lines + position, output + position);
      tags[line] = tag;
    });
    order_loads();  // The fill, then the port word.
    if (cache.is_attached()) [[likely]] {
      return true;
    }
    std::fill_n(tags, line_count, CacheGroup::kInvalidTag);
    return false;
  }

  [[gnu::always_inline]] static bool load_chunks(const DirectCache& cache, const CachedLoad& load) {
    // `fill_and_copy` prefetches only for longer loads, and the host not beyond a page.
    if (load.output.size() < 2 * kPrefetchDistanceBytes && !load.is_continued) {
      prefetch_range(cache.memory_ + to_integer(load.offset), load.output.size());
    }
    for (std::size_t position = 0; position < load.output.size();) {
      const CacheChunk chunk =
          cache.storage_.get_chunk(load.offset + position, load.output.size() - position);
      if ((load.invalidate_first || !chunk.try_load_resident(load.output.data() + position)) &&
          !load_missing(cache, chunk, load, position)) {
        return false;
      }
      position += chunk.get_size();
    }
    return true;
  }

  // A prefetch instruction does not retire before its address is translated, so the host overlaps
  // many page walks only in a loop that does nothing else, and that has no branch on a load's size.
  // The prefetches hide the latency of the host's memory, and fill no line of the simulated cache.
  [[gnu::always_inline]] static bool load_window(const DirectCache& cache,
                                                 std::span<const CachedLoad> loads) {
    for (const CachedLoad& load : loads) {
      if (!is_range_below(load.offset, load.output.size(), cache.end_offset_)) return false;
      const std::byte* const source = cache.memory_ + to_integer(load.offset);
      __builtin_prefetch(source);
      __builtin_prefetch(source + load.output.size() - 1);
    }
    std::array<SmallRange, kWindowSize> ranges;
    for (std::size_t index = 0; index < loads.size(); ++index) {
      locate_and_prefetch(cache, loads[index], ranges[index]);
    }
    const pid_t thread_id = get_current_thread_id();
    for (std::size_t index = 0; index < loads.size(); ++index) {
      if (ranges[index].group != nullptr &&
          try_load_lines(cache, loads[index], ranges[index], thread_id)) [[likely]] {
        continue;
      }
      if (!load_chunks(cache, loads[index])) return false;
    }
    return true;
  }

  [[gnu::always_inline]] static bool load_batch(const DirectCache& cache,
                                                std::span<const CachedLoad> loads) {
    for (std::size_t first = 0; first < loads.size(); first += kWindowSize) {
      if (!load_window(cache, loads.subspan(first, std::min(kWindowSize, loads.size() - first))))
        return false;
    }
    return true;
  }
};

namespace {

RACKPOOL_TARGET_AVX512 bool load_with_avx512(const DirectCache& cache,
                                             std::span<const CachedLoad> loads) {
  return DirectLoader<64>::load_batch(cache, loads);
}

RACKPOOL_TARGET_AVX2 bool load_with_avx2(const DirectCache& cache,
                                         std::span<const CachedLoad> loads) {
  return DirectLoader<32>::load_batch(cache, loads);
}

bool load_with_baseline(const DirectCache& cache, std::span<const CachedLoad> loads) {
  return DirectLoader<16>::load_batch(cache, loads);
}

}  // namespace

DirectCache::DirectCache(CacheStorage& storage, const Device& device, Incarnation incarnation)
    : storage_(storage),
      memory_(device.get_address(PoolOffset{0})),
      end_offset_(device.get_geometry().get_capacity_end_offset()),
      port_word_(device.get_word(Geometry::get_port_offset(get_node_id(incarnation)))),
      attached_word_(PortWord{incarnation, PortState::attached}.encode()),
      load_batch_(get_vector_bytes() == 64   ? load_with_avx512
                  : get_vector_bytes() == 32 ? load_with_avx2
                                             : load_with_baseline) {}

bool DirectCache::store(PoolOffset offset, Bytes bytes) const {
  bool is_complete = true;
  storage_.for_each_chunk(offset, bytes.size(), [&](const CacheChunk& chunk, std::size_t position) {
    CacheGroup& group = *chunk.group;
    const std::scoped_lock lock(group.lock);
    const std::uint64_t mask = chunk.get_mask();
    if (((group.dirty | group.writing) & mask) != 0 &&
        needs_write_back(chunk, mask & ~chunk.select_resident(group.dirty & ~group.writing))) {
      is_complete = false;
      return;
    }
    ++group.generation;
    group.dirty |= mask;
    chunk.set_tags(chunk.tag);
    std::memcpy(chunk.lines + chunk.begin, bytes.data() + position, chunk.get_size());
  });
  // A segment is appended to, so the next stores most likely follow this one. Consecutive stores
  // prefetch consecutive ranges, whatever their sizes.
  constexpr std::size_t kMinPrefetchDistanceBytes = 1024;
  const PoolOffset next = offset + std::max(bytes.size(), kMinPrefetchDistanceBytes);
  const std::size_t size = std::min(bytes.size(), storage_.get_frame_bytes());
  storage_.for_each_chunk(next, size, [&](const CacheChunk& chunk, std::size_t) {
    for (std::size_t position = 0; position < chunk.get_size(); position += kLineBytes) {
      prefetch_for_store(chunk.lines + chunk.begin + position);
    }
  });
  return is_complete;
}

bool DirectCache::flush(PoolOffset offset, std::uint64_t size, bool should_invalidate) const {
  bool is_complete = true;
  storage_.for_each_chunk(offset, size, [&](const CacheChunk& chunk, std::size_t) {
    const std::scoped_lock lock(chunk.group->lock);
    if (needs_write_back(chunk, chunk.get_mask())) is_complete = false;
    if (should_invalidate) chunk.invalidate_clean_lines();
  });
  return is_complete;
}

}  // namespace rackpool
