#include "core/fabric/cache/cache_adversary.h"

#include <algorithm>

namespace rackpool {
namespace {

constexpr std::uint64_t kSpeculationBytes = 8 * kLineBytes;
constexpr std::uint64_t kMaxRefillBytes = 8192;

}  // namespace

CacheAdversary::CacheAdversary(Runtime& runtime, const Geometry& geometry, CacheMode mode)
    : runtime_(runtime),
      is_enabled_(mode == CacheMode::adversarial),
      segments_begin_(geometry.get_segment_offset(SegmentId{0})),
      segment_bytes_(geometry.get_segment_bytes()),
      segments_end_(to_integer(geometry.get_end_offset())) {}

std::uint64_t CacheAdversary::choose_lines() {
  return flip_coin(2) ? kAllOnes : runtime_.get_random();
}

PoolOffset CacheAdversary::exchange_history(PoolOffset offset) {
  segments_end_.raise_to(round_up(to_integer(offset) + 1, segment_bytes_));
  return history_[runtime_.get_random() % history_.size()].exchange(offset,
                                                                    std::memory_order_relaxed);
}

PoolRange CacheAdversary::clip_to_segments(PoolRange range) const {
  const PoolOffset end{segments_end_.get_value()};
  if (range.offset < segments_begin_ || range.offset >= end) return {};
  return {range.offset, std::min(range.size, end - range.offset)};
}

PoolRange CacheAdversary::choose_speculative_range(PoolRange loaded) {
  const PoolOffset earlier = exchange_history(loaded.offset);
  switch (runtime_.get_random() % 6) {
    case 0:
    case 1:
      return clip_to_segments({loaded.offset + loaded.size, kSpeculationBytes});
    case 2:
      return clip_to_segments(
          {PoolOffset{to_integer(loaded.offset) - kSpeculationBytes}, kSpeculationBytes});
    case 3:
      return clip_to_segments({earlier, kSpeculationBytes});
    default:
      return {};
  }
}

PoolRange CacheAdversary::choose_refill_range(PoolRange invalidated) {
  if (!flip_coin(2)) return {};
  return clip_to_segments({invalidated.offset, std::min(invalidated.size, kMaxRefillBytes)});
}

PoolRange CacheAdversary::choose_write_back_range(PoolRange stored) {
  const PoolOffset earlier = exchange_history(stored.offset);
  return flip_coin(2) ? stored : clip_to_segments({earlier, kSpeculationBytes});
}

}  // namespace rackpool
