#include "heap/extent_allocator.h"

namespace rackpool {

std::optional<PoolOffset> ExtentAllocator::allocate(std::uint64_t size) {
  const auto best = by_size_.lower_bound({size, PoolOffset{0}});
  if (best == by_size_.end()) return std::nullopt;
  const auto [extent_size, offset] = *best;
  erase(by_offset_.find(offset));
  if (extent_size > size) insert(offset + size, extent_size - size);
  return offset;
}

void ExtentAllocator::release(PoolOffset offset, std::uint64_t size) {
  const auto is_boundary = [this](PoolOffset position) {
    return to_integer(position) % segment_bytes_ == 0;
  };
  auto next = by_offset_.lower_bound(offset);
  if (next != by_offset_.end() && next->first == offset + size && !is_boundary(next->first)) {
    size += next->second;
    next = erase(next);
  }
  if (next != by_offset_.begin() && !is_boundary(offset)) {
    const auto previous = std::prev(next);
    if (previous->first + previous->second == offset) {
      offset = previous->first;
      size += previous->second;
      erase(previous);
    }
  }
  insert(offset, size);
}

void ExtentAllocator::remove_segment(PoolOffset segment_offset) {
  auto extent = by_offset_.lower_bound(segment_offset);
  while (extent != by_offset_.end() && extent->first < segment_offset + segment_bytes_) {
    extent = erase(extent);
  }
}

void ExtentAllocator::insert(PoolOffset offset, std::uint64_t size) {
  by_offset_.emplace(offset, size);
  by_size_.emplace(size, offset);
}

ExtentAllocator::SizeByOffset::iterator ExtentAllocator::erase(SizeByOffset::iterator extent) {
  by_size_.erase({extent->second, extent->first});
  return by_offset_.erase(extent);
}

}  // namespace rackpool
