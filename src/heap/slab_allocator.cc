#include "heap/slab_allocator.h"

#include <algorithm>

namespace rackpool {
namespace {

// Returns the smallest size of at least four units that wastes at most 1/32 of itself.
std::uint64_t choose_slab_bytes(std::uint64_t block_bytes, std::uint64_t unit_bytes,
                                std::uint64_t segment_bytes) {
  std::uint64_t bytes = round_up(std::max(block_bytes, 4 * unit_bytes), unit_bytes);
  while (bytes < segment_bytes && bytes % block_bytes > bytes / 32) bytes += unit_bytes;
  return bytes;
}

void set_free(Slab& slab, std::size_t index) {
  slab.free_bits[index / 64] |= std::uint64_t{1} << index % 64;
  ++slab.free_count;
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
    } else if (segment.slabs[unit] && segment.slabs[unit]->free_count != 0) {
      list_slab(*segment.slabs[unit]);
    }
  }
}

void SlabAllocator::allocate(SizeClass size_class, std::size_t count, std::vector<Block>& blocks) {
  constexpr std::size_t kPrefetchDistance = 8;
  const std::vector<Slab*>& slabs = available_slabs_[to_integer(size_class)];
  while (count > 0 && (!slabs.empty() || create_slab(size_class))) {
    if (slabs.size() > kPrefetchDistance) __builtin_prefetch(slabs.end()[-1 - kPrefetchDistance]);
    Slab& slab = *slabs.back();
    for (std::size_t word = 0; word < slab.free_bits.size(); ++word) {
      for (std::uint64_t& bits = slab.free_bits[word]; bits != 0 && count > 0; bits &= bits - 1) {
        __builtin_prefetch(
            blocks.emplace_back(slab.get_block(word * 64 + std::countr_zero(bits))).record);
        --slab.free_count;
        --count;
      }
    }
    if (slab.free_count == 0) unlist_slab(slab);
  }
}

void SlabAllocator::release(const Block& block) {
  Slab& slab = *block.slab;
  set_free(slab, block.record - slab.records.get());
  if (slab.free_count == slab.block_count) {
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
    // A remainder that holds a single block is still better than another segment.
    bytes = round_up(block_bytes, unit_bytes);
    offset = extents_.allocate(bytes);
  }
  if (!offset) return false;

  OwnedSegment& segment = *segments_[to_integer(layout_.get_segment_id(*offset))];
  auto slab = std::make_unique<Slab>();
  slab->segment = &segment;
  slab->position = static_cast<std::uint32_t>(*offset - segment.offset);
  slab->bytes = static_cast<std::uint32_t>(bytes);
  slab->block_count = std::min(bytes / block_bytes, Slab::kMaxBlockCount);
  slab->size_class = size_class;
  slab->records = std::make_unique<BlockRecord[]>(slab->block_count);
  for (std::size_t index = 0; index < slab->block_count; ++index) set_free(*slab, index);
  list_slab(*slab);
  const std::size_t first_unit = slab->position >> unit_shift_;
  std::fill_n(&segment.slab_by_unit[first_unit], bytes >> unit_shift_, slab.get());
  segment.slabs[first_unit] = std::move(slab);
  return true;
}

void SlabAllocator::destroy_slab(Slab& slab) {
  unlist_slab(slab);
  OwnedSegment& segment = *slab.segment;
  if (!segment.is_draining) extents_.release(segment.offset + slab.position, slab.bytes);
  const std::size_t first_unit = slab.position >> unit_shift_;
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
