#include "heap/slab_allocator.h"

#include <algorithm>
#include <numeric>

namespace rackpool {
namespace {

// Returns the smallest size of at least four units that wastes at most 1/32 of itself.
std::uint64_t choose_slab_bytes(std::uint64_t block_bytes, std::uint64_t unit_bytes,
                                std::uint64_t segment_bytes) {
  std::uint64_t bytes = round_up(std::max(block_bytes, 4 * unit_bytes), unit_bytes);
  while (bytes < segment_bytes && bytes % block_bytes > bytes / 32) bytes += unit_bytes;
  return bytes;
}

}  // namespace

SlabAllocator::SlabAllocator(const Layout& layout,
                             const std::vector<std::unique_ptr<OwnedSegment>>& segments)
    : layout_(layout),
      segments_(segments),
      unit_shift_(std::min<std::uint64_t>(12, layout.geometry.segment_shift - 6)),
      extents_(layout.geometry.get_segment_bytes()) {}

void SlabAllocator::add_segment(OwnedSegment& segment) {
  const std::uint64_t unit_count = layout_.geometry.get_segment_bytes() >> unit_shift_;
  segment.slab_by_unit.resize(unit_count);
  segment.slabs.resize(unit_count);
  extents_.release(segment.offset, layout_.geometry.get_segment_bytes());
}

void SlabAllocator::exclude_segment(OwnedSegment& segment) {
  extents_.remove_segment(segment.offset);
  for (const auto& slab : segment.slabs) {
    if (slab) unlist_slab(*slab);
  }
}

void SlabAllocator::include_segment(OwnedSegment& segment) {
  for (std::size_t unit = 0; unit < segment.slabs.size(); ++unit) {
    if (segment.slab_by_unit[unit] == nullptr) {
      extents_.release(segment.offset + (unit << unit_shift_), std::uint64_t{1} << unit_shift_);
    } else if (segment.slabs[unit] && !segment.slabs[unit]->free_indexes.empty()) {
      list_slab(*segment.slabs[unit]);
    }
  }
}

std::optional<Block> SlabAllocator::allocate(SizeClass size_class) {
  const std::vector<Slab*>& slabs = available_slabs_[to_integer(size_class)];
  if (slabs.empty() && !create_slab(size_class)) return std::nullopt;
  Slab& slab = *slabs.back();
  const std::size_t index = slab.free_indexes.back();
  slab.free_indexes.pop_back();
  if (slab.free_indexes.empty()) unlist_slab(slab);
  return slab.get_block(index);
}

void SlabAllocator::release(const Block& block) {
  Slab& slab = *block.slab;
  slab.free_indexes.push_back(static_cast<std::uint16_t>(block.record - slab.records.get()));
  if (slab.free_indexes.size() == slab.block_count) {
    destroy_slab(slab);
  } else if (slab.list_position == Slab::kUnlisted && !slab.segment->is_draining) {
    list_slab(slab);
  }
}

bool SlabAllocator::create_slab(SizeClass size_class) {
  const std::uint64_t block_bytes = get_block_bytes(size_class);
  const std::uint64_t unit_bytes = std::uint64_t{1} << unit_shift_;
  std::uint64_t bytes =
      choose_slab_bytes(block_bytes, unit_bytes, layout_.geometry.get_segment_bytes());
  std::optional<PoolOffset> offset = extents_.allocate(bytes);
  if (!offset) {
    // A remnant that holds a single block is still better than another segment.
    bytes = round_up(block_bytes, unit_bytes);
    offset = extents_.allocate(bytes);
  }
  if (!offset) return false;

  OwnedSegment& segment = *segments_[to_integer(layout_.get_segment_id(*offset))];
  const auto block_count = static_cast<std::uint16_t>(bytes / block_bytes);
  auto slab = std::make_unique<Slab>(Slab{.offset = *offset,
                                          .segment = &segment,
                                          .records = std::make_unique<BlockRecord[]>(block_count),
                                          .free_indexes = std::vector<std::uint16_t>(block_count),
                                          .bytes = static_cast<std::uint32_t>(bytes),
                                          .block_count = block_count,
                                          .size_class = size_class});
  std::iota(slab->free_indexes.rbegin(), slab->free_indexes.rend(), std::uint16_t{0});
  list_slab(*slab);
  const std::size_t first_unit = (*offset - segment.offset) >> unit_shift_;
  std::fill_n(&segment.slab_by_unit[first_unit], bytes >> unit_shift_, slab.get());
  segment.slabs[first_unit] = std::move(slab);
  return true;
}

void SlabAllocator::destroy_slab(Slab& slab) {
  unlist_slab(slab);
  OwnedSegment& segment = *slab.segment;
  if (!segment.is_draining) extents_.release(slab.offset, slab.bytes);
  const std::size_t first_unit = (slab.offset - segment.offset) >> unit_shift_;
  std::fill_n(&segment.slab_by_unit[first_unit], slab.bytes >> unit_shift_, nullptr);
  segment.slabs[first_unit].reset();
}

void SlabAllocator::list_slab(Slab& slab) {
  std::vector<Slab*>& slabs = available_slabs_[to_integer(slab.size_class)];
  slab.list_position = static_cast<std::uint32_t>(slabs.size());
  slabs.push_back(&slab);
}

void SlabAllocator::unlist_slab(Slab& slab) {
  if (slab.list_position == Slab::kUnlisted) return;
  std::vector<Slab*>& slabs = available_slabs_[to_integer(slab.size_class)];
  slabs.back()->list_position = slab.list_position;
  slabs[slab.list_position] = slabs.back();
  slabs.pop_back();
  slab.list_position = Slab::kUnlisted;
}

}  // namespace rackpool
