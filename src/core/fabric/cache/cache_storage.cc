#include "core/fabric/cache/cache_storage.h"

#include <cstdlib>
#include <limits>

#include "core/base/errors.h"

namespace rackpool {

CacheStorage::CacheStorage(std::size_t capacity_bytes, PoolOffset end_offset)
    : capacity_bytes_(capacity_bytes),
      frame_bytes_(std::min(capacity_bytes, CacheGroup::kMaxLineCount * kLineBytes)) {
  RACKPOOL_ASSERT(std::has_single_bit(capacity_bytes) && capacity_bytes >= kLineBytes);
  RACKPOOL_ASSERT(to_integer(end_offset) >> frame_shift_ <
                  std::numeric_limits<std::uint32_t>::max());
  groups_ = std::make_unique<CacheGroup[]>(capacity_bytes >> frame_shift_);
  // Left uninitialised, so that the cache of an idle node occupies no memory.
  lines_.reset(static_cast<std::byte*>(std::aligned_alloc(get_frame_bytes(), capacity_bytes)));
  if (!lines_) throw std::bad_alloc();
}

std::vector<LineWrite> CacheStorage::list_dirty_lines() const {
  std::vector<LineWrite> writes;
  for_each_chunk(PoolOffset{0}, capacity_bytes_, [&](const CacheChunk& chunk, std::uint64_t) {
    for (std::uint64_t mask = chunk.group->dirty | chunk.group->writing; mask != 0;
         mask &= mask - 1) {
      for_each_write(chunk, mask & -mask, [&](const LineWrite& write) { writes.push_back(write); });
    }
  });
  return writes;
}

}  // namespace rackpool
