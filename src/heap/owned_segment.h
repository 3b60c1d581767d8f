// The private description of a segment that this node owns. The heap's mutex guards every field
// that is not atomic.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <memory>
#include <vector>

#include "heap/block.h"
#include "membership/node_record.h"

namespace rackpool {

// A run of equal blocks inside a segment. It fits in one line of the processor's cache.
struct alignas(kLineBytes) Slab {
  static constexpr std::uint32_t kUnlisted = ~std::uint32_t{0};
  static constexpr std::size_t kMaxBlockCount = 256;

  // A set bit is a free block.
  std::array<std::uint64_t, kMaxBlockCount / 64> free_bits{};
  OwnedSegment* segment;
  std::unique_ptr<BlockRecord[]> records;
  // Relative to the segment.
  std::uint32_t position;
  std::uint32_t bytes;
  // The slab's position in its class's list of slabs with free blocks.
  std::uint32_t list_position = kUnlisted;
  std::uint32_t block_count : 12;
  std::uint32_t free_count : 12;
  SizeClass size_class;

  [[nodiscard]] Block get_block(std::size_t index);
};
static_assert(sizeof(Slab) == kLineBytes);

struct SequentialBlock {
  SequentialBlock(std::uint32_t position, SizeClass size_class)
      : position(position), size_class(size_class) {}

  BlockRecord record;
  // Relative to the segment.
  std::uint32_t position;
  SizeClass size_class;
};

// Values that this node wrote live in slab segments, whose blocks are reused one by one. Pages and
// adopted objects live in sequential segments, whose space returns only when they are empty.
struct OwnedSegment {
  SegmentId id;
  PoolOffset offset;
  ObjectKind kind;
  bool is_writable = false;
  // Set by each allocation and cleared periodically, which identifies idle segments.
  bool is_recently_used = false;
  // The epoch at which `is_recently_used` was last cleared.
  Epoch last_use_epoch{};
  // Nothing is allocated here until the segment is released or the drain is cancelled.
  bool is_draining = false;
  // An adopted segment whose unreferenced blocks may still have readers.
  bool is_in_grace_period = false;
  // Bytes of all blocks that are not free, and of the retired ones among them.
  std::uint64_t used_bytes = 0;
  std::uint64_t retired_bytes = 0;
  // The maximum of `used_bytes`. An adopted segment counts as having been full.
  std::uint64_t peak_bytes = 0;
  // Blocks in thread caches and drafts. It rises only under the heap's mutex.
  std::atomic<std::uint32_t> draft_count{0};

  // Slab segments: the slab that covers each unit, or null. Empty in a sequential segment.
  std::vector<Slab*> slab_by_unit;
  // Slab segments: each slab, at the index of its first unit.
  std::vector<std::unique_ptr<Slab>> slabs;
  // Sequential segments: in ascending order of position.
  std::deque<SequentialBlock> blocks;

  [[nodiscard]] bool has_slabs() const { return !slab_by_unit.empty(); }
  [[nodiscard]] Block get_block(SequentialBlock& block) {
    return {offset + block.position, &block.record, this, nullptr, block.size_class};
  }
};

inline Block Slab::get_block(std::size_t index) {
  return {segment->offset + position + index * get_block_bytes(size_class), &records[index],
          segment, this, size_class};
}

}  // namespace rackpool
