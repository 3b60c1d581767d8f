#pragma once

#include <array>
#include <optional>
#include <vector>

#include "heap/extent_allocator.h"
#include "heap/owned_segment.h"
#include "membership/layout.h"

namespace rackpool {

// Carves segments into slabs and slabs into blocks. All size classes share the segments. It touches
// private memory only, and is not thread-safe.
class SlabAllocator {
 public:
  // `segments` maps a segment id to this node's description of it.
  SlabAllocator(const Layout& layout, const std::vector<std::unique_ptr<OwnedSegment>>& segments);

  // Makes an empty segment a slab segment.
  void add_segment(OwnedSegment& segment);
  // Stops and resumes allocation from a segment.
  void exclude_segment(OwnedSegment& segment);
  void include_segment(OwnedSegment& segment);

  // Appends up to `count` blocks to `blocks`.
  void allocate(SizeClass size_class, std::size_t count, std::vector<Block>& blocks);
  void release(const Block& block);

  // Returns the entry of `segment.slab_by_unit` for `offset`.
  [[nodiscard]] Slab* const& get_slab(const OwnedSegment& segment, PoolOffset offset) const {
    return segment.slab_by_unit[(offset - segment.offset) >> unit_shift_];
  }
  // Returns the block that contains `offset`, in any state.
  [[nodiscard]] std::optional<Block> find_block(OwnedSegment& segment, PoolOffset offset) const {
    Slab* slab = get_slab(segment, offset);
    if (slab == nullptr) return std::nullopt;
    const std::uint32_t index =
        (static_cast<std::uint32_t>(offset - segment.offset) - slab->position) /
        get_block_bytes(slab->size_class);
    return index < slab->block_count ? std::optional(slab->get_block(index)) : std::nullopt;
  }

 private:
  bool create_slab(SizeClass size_class);
  void destroy_slab(Slab& slab);
  void list_slab(Slab& slab);
  void unlist_slab(Slab& slab);

  const Layout& layout_;
  const std::vector<std::unique_ptr<OwnedSegment>>& segments_;
  // Slabs start and end at multiples of the unit.
  std::uint64_t unit_shift_;
  ExtentAllocator extents_;
  std::array<std::vector<Slab*>, kSizeClassCount> available_slabs_;
};

}  // namespace rackpool
