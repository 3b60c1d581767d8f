#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>

#include "fabric/geometry.h"

namespace rackpool {

// Best-fit allocation of byte ranges that never cross a segment boundary. Not thread-safe.
class ExtentAllocator {
 public:
  explicit ExtentAllocator(std::uint64_t segment_bytes) : segment_bytes_(segment_bytes) {}

  [[nodiscard]] std::optional<PoolOffset> allocate(std::uint64_t size);
  // Adds a free range and merges it with its neighbours.
  void release(PoolOffset offset, std::uint64_t size);
  // Forgets every free range of the segment that starts at `segment_offset`.
  void remove_segment(PoolOffset segment_offset);

 private:
  using SizeByOffset = std::map<PoolOffset, std::uint64_t>;

  void insert(PoolOffset offset, std::uint64_t size);
  SizeByOffset::iterator erase(SizeByOffset::iterator extent);

  std::uint64_t segment_bytes_;
  SizeByOffset by_offset_;
  std::set<std::pair<std::uint64_t, PoolOffset>> by_size_;
};

}  // namespace rackpool
