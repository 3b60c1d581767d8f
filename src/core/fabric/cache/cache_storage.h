// The lines and tags of a node's private, direct-mapped cache.
//
// Lines are managed in groups that each map one aligned 4 KiB frame of the pool at a time per line,
// so that a small object takes one lock and a page takes one lock per 4 KiB. Invariants:
//
// 1. A group's fields and lines change only under its lock, and no lock is held across a Link call.
// 2. A `dirty` or `writing` line keeps its tag. A `writing` line also keeps its bytes, because a
//    link is reading them.
// 3. Every store and invalidation increments `generation`. A fill that was issued under another
//    generation is not installed, so it never lands after an invalidation or over a newer store.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <bitset>
#include <cstring>
#include <memory>
#include <vector>

#include "core/fabric/cache/sequence_lock.h"
#include "core/fabric/operations.h"
#include "core/fabric/sanitizers.h"

namespace rackpool {

struct alignas(kLineBytes) CacheGroup {
  static constexpr std::size_t kMaxLineCount = 64;
  static constexpr std::uint32_t kInvalidTag = 0;
  static constexpr std::size_t kMaxWriterCount = 128;

  SequenceLock lock;
  std::uint32_t generation = 0;
  // Whether a thread waits for one of the `writing` lines.
  bool has_write_waiter = false;
  // One bit per line.
  std::uint64_t dirty = 0;
  std::uint64_t writing = 0;
  // The line's frame number plus 1.
  std::array<std::uint32_t, kMaxLineCount> tags{};
  // The threads that write the `writing` lines, by their index in LinkCache's OwnerTable.
  std::bitset<kMaxWriterCount> writers;
};

// The part of a non-empty byte range that lies in one frame.
struct CacheChunk {
  CacheGroup* group;
  // The group's first line.
  std::byte* lines;
  std::uint32_t tag;
  // The byte range within the frame.
  std::uint32_t begin;
  std::uint32_t end;

  [[nodiscard]] std::uint32_t get_size() const { return end - begin; }
  [[nodiscard]] std::uint32_t get_first_line() const { return begin / kLineBytes; }
  [[nodiscard]] std::uint32_t get_end_line() const { return (end + kLineBytes - 1) / kLineBytes; }
  [[nodiscard]] std::uint64_t get_mask() const {
    return kAllOnes >> (CacheGroup::kMaxLineCount - (get_end_line() - get_first_line()))
                           << get_first_line();
  }
  // Returns the lines among `candidates` that hold this chunk's frame.
  [[nodiscard]] std::uint64_t select_resident(std::uint64_t candidates) const {
    std::uint64_t resident = 0;
    for (candidates &= get_mask(); candidates != 0; candidates &= candidates - 1) {
      const int line = std::countr_zero(candidates);
      resident |= std::uint64_t{group->tags[line] == tag} << line;
    }
    return resident;
  }
  // Copies the chunk to `output` if all its lines are resident, without writing to the group.
  [[nodiscard, gnu::always_inline]] bool try_load_resident(std::byte* output) const {
    [[maybe_unused]] const IgnoredRaceScope ignored_races;
    const std::uint32_t sequence = group->lock.get_sequence();
    if ((sequence & 1) != 0) return false;
    for (std::uint32_t line = get_first_line(); line < get_end_line(); ++line) {
      if (group->tags[line] != tag) return false;
    }
    std::memcpy(output, lines + begin, get_size());
    order_loads();  // The copy, then the sequence.
    return group->lock.get_sequence() == sequence;
  }
  void set_tags(std::uint32_t value) const {
    std::fill(group->tags.data() + get_first_line(), group->tags.data() + get_end_line(), value);
  }
  // Drops the resident lines that are neither dirty nor being written.
  void invalidate_clean_lines() const {
    ++group->generation;
    const std::uint64_t pinned = group->dirty | group->writing;
    if (pinned == 0 && get_size() == CacheGroup::kMaxLineCount * kLineBytes) {
      // A page read does this for each frame, so it is written to be vectorised.
      const std::uint32_t own_tag = tag;
      for (std::uint32_t& value : group->tags)
        value = value == own_tag ? CacheGroup::kInvalidTag : value;
      return;
    }
    for (std::uint32_t line = get_first_line(); line < get_end_line(); ++line) {
      if (group->tags[line] == tag && (pinned >> line & 1) == 0) {
        group->tags[line] = CacheGroup::kInvalidTag;
      }
    }
  }
};

// Calls `visit(first_line, line_count)` for each run of set bits.
template <typename Visitor>
void for_each_run(std::uint64_t mask, Visitor visit) {
  while (mask != 0) {
    const int first = std::countr_zero(mask);
    visit(first, std::countr_one(mask >> first));
    mask &= mask + (std::uint64_t{1} << first);
  }
}

class CacheStorage {
 public:
  // `capacity_bytes` is a power of two. Tags must cover offsets below `end_offset`.
  CacheStorage(std::size_t capacity_bytes, PoolOffset end_offset);

  [[nodiscard]] std::size_t get_capacity_bytes() const { return capacity_bytes_; }
  [[nodiscard]] std::uint64_t get_frame_bytes() const { return frame_bytes_; }
  [[nodiscard]] PoolOffset get_line_offset(std::uint32_t tag, std::uint64_t line) const {
    return PoolOffset{((tag - std::uint64_t{1}) << frame_shift_) + line * kLineBytes};
  }

  // Returns the first chunk of a non-empty range.
  [[nodiscard]] CacheChunk get_chunk(PoolOffset offset, std::uint64_t size) const {
    const std::uint64_t begin = to_integer(offset) & (frame_bytes_ - 1);
    const std::uint64_t frame = to_integer(offset) >> frame_shift_;
    // Each cache-sized part of the pool is rotated by its own number of frames. Segments are
    // aligned, so the first objects of all of them would otherwise compete for the same lines.
    const std::uint64_t rotation = (to_integer(offset) >> capacity_shift_) * 0x9e3779b1 >> 12;
    const std::uint64_t group = (frame + rotation) & group_mask_;
    return {&groups_[group], lines_.get() + (group << frame_shift_),
            static_cast<std::uint32_t>(frame + 1), static_cast<std::uint32_t>(begin),
            static_cast<std::uint32_t>(std::min(begin + size, frame_bytes_))};
  }

  // Calls `visit(chunk, position)`, where `position` counts from the start of the range.
  template <typename Visitor>
  void for_each_chunk(PoolOffset offset, std::uint64_t size, Visitor visit) const {
    for (std::uint64_t position = 0; position < size;) {
      const CacheChunk chunk = get_chunk(offset + position, size - position);
      visit(chunk, position);
      position += chunk.get_size();
    }
  }

  // Calls `visit(LineWrite)` for each run of the lines `mask` that is contiguous in the pool.
  template <typename Visitor>
  void for_each_write(const CacheChunk& chunk, std::uint64_t mask, Visitor visit) const {
    const auto& tags = chunk.group->tags;
    for_each_run(mask, [&](int first, int count) {
      for (int line = first, end = first; line < first + count; line = end) {
        while (end < first + count && tags[end] == tags[line]) ++end;
        visit(LineWrite{get_line_offset(tags[line], line),
                        {chunk.lines + line * kLineBytes, (end - line) * kLineBytes}});
      }
    });
  }

  // Takes no lock, so no other thread may be running.
  [[nodiscard]] std::vector<LineWrite> list_dirty_lines() const;

 private:
  struct FreeDeleter {
    void operator()(std::byte* memory) const { std::free(memory); }
  };

  std::size_t capacity_bytes_;
  std::size_t frame_bytes_;
  std::size_t group_mask_ = capacity_bytes_ / frame_bytes_ - 1;
  int capacity_shift_ = std::countr_zero(capacity_bytes_);
  int frame_shift_ = std::countr_zero(frame_bytes_);
  std::unique_ptr<CacheGroup[]> groups_;
  std::unique_ptr<std::byte, FreeDeleter> lines_;
};

}  // namespace rackpool
