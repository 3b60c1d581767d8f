// The segments that values may not take.
#pragma once

#include <algorithm>
#include <cstdint>

namespace rackpool {

// Returns how many of `segment_count` segments values leave to cleaners and pages. One suffices for
// cleaning. The second replaces a destination that a native host holds in quarantine.
[[nodiscard]] constexpr std::uint64_t count_reserved_segments(std::uint64_t segment_count) {
  return std::max<std::uint64_t>(2, segment_count / 40);
}
// The reserve, and two segments for values.
inline constexpr std::uint64_t kMinSegmentCount = count_reserved_segments(0) + 2;

}  // namespace rackpool
