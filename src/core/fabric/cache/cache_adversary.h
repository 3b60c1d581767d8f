// The choices that the fabric contract leaves to a cache. In adversarial mode they are random and
// aimed at the ranges that the node uses. In fast mode every choice is "no".
#pragma once

#include <array>
#include <atomic>

#include "core/base/monotonic_count.h"
#include "core/base/runtime.h"
#include "core/fabric/operations.h"

namespace rackpool {

// Thread-safe. An empty range means that nothing was chosen.
class CacheAdversary {
 public:
  CacheAdversary(Runtime& runtime, const Geometry& geometry, CacheMode mode);

  [[nodiscard]] bool is_enabled() const { return is_enabled_; }
  // Whether a flush or an invalidation completes before its barrier.
  [[nodiscard]] bool should_complete_early() { return flip_coin(4); }
  // Whether a store is followed by an unrequested write-back.
  [[nodiscard]] bool should_write_back() { return flip_coin(4); }
  // Whether a fill of `line_count` lines leaves the lines in its slots cached. A page read seldom
  // evicts, so that it does not evict the stale lines of small objects.
  [[nodiscard]] bool should_retain_victims(int line_count) {
    return is_enabled_ && !flip_coin(line_count < 16 ? 2 : 16);
  }
  // Returns a random line mask, which is all-ones half of the time.
  [[nodiscard]] std::uint64_t choose_lines();
  // Returns a range to fill along with a miss on `loaded`: its neighbours, or an earlier range.
  [[nodiscard]] PoolRange choose_speculative_range(PoolRange loaded);
  // Returns the part of `invalidated` to fill again at once.
  [[nodiscard]] PoolRange choose_refill_range(PoolRange invalidated);
  // Returns the range whose cache slots are written back after a store to `stored`.
  [[nodiscard]] PoolRange choose_write_back_range(PoolRange stored);

 private:
  // Returns true with probability 1 / `odds`.
  [[nodiscard]] bool flip_coin(std::uint64_t odds) {
    return is_enabled_ && runtime_.get_random() % odds == 0;
  }
  // Records `offset` and returns the one that it replaces in the history.
  [[nodiscard]] PoolOffset exchange_history(PoolOffset offset);
  [[nodiscard]] PoolRange clip_to_segments(PoolRange range) const;

  Runtime& runtime_;
  bool is_enabled_;
  PoolOffset segments_begin_;
  std::uint64_t segment_bytes_;
  // The pool may have grown further than any access has shown.
  MonotonicCount segments_end_;
  std::array<std::atomic<PoolOffset>, 32> history_{};
};

}  // namespace rackpool
