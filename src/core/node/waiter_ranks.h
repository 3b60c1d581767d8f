// Orders the rack's allocations that wait for a segment by their age, without a shared queue that a
// failed node could block. Signal::pressure has one 16-bit field for each rank, which rises by the
// number of waiters of that rank in each renewal. An overflow only delays an allocation. See
// journal/decisions/order-of-allocations.md.
#pragma once

#include "core/heap/heap.h"

namespace rackpool {

inline constexpr int kWaiterRankCount = 4;
inline constexpr int kWaiterRankBits = 16;
// The lowest rank for which other nodes close their open segments.
inline constexpr int kOverdueWaiterRank = 1;

// With the default settings, the ranks above 0 begin at 128 ms, 512 ms and 2 s.
[[nodiscard]] inline int compute_waiter_rank(const Layout& layout, Duration wait_duration) {
  int rank = 0;
  for (Duration limit = 4 * get_sealing_interval(layout);
       rank + 1 < kWaiterRankCount && wait_duration >= limit; limit *= 4)
    ++rank;
  return rank;
}

// What one waiter of `rank` adds to Signal::pressure.
[[nodiscard]] constexpr std::uint64_t get_waiter_addend(int rank) {
  return std::uint64_t{1} << (rank * kWaiterRankBits);
}

// Returns the number of waiters of at least `min_rank` in an `increase` of Signal::pressure.
[[nodiscard]] constexpr std::uint64_t count_waiters(std::uint64_t increase, int min_rank) {
  std::uint64_t count = 0;
  for (int rank = min_rank; rank < kWaiterRankCount; ++rank)
    count += increase / get_waiter_addend(rank) % get_waiter_addend(1);
  return count;
}

}  // namespace rackpool
