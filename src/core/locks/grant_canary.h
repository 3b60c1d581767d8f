// Lost memory is zero, like a free grant. So the last grant of each line of Layout::lock_grants is
// never zero: while no lock uses it, it holds a canary. No lock is granted in a line that lacks a
// valid one; see lock_recovery.h.
//
// Bits 48-63 tell a valid canary from a pending one, bit 47 is set, and bits 0-46 distinguish two
// recoveries.
#pragma once

#include "core/index/slot.h"

namespace rackpool {

inline constexpr std::uint64_t kValidCanary = std::uint64_t{0xca7a} << 48 | Slot::kTentativeBit;
inline constexpr std::uint64_t kPendingCanary = std::uint64_t{0x35b5} << 48 | Slot::kTentativeBit;
inline constexpr std::uint64_t kCanaryTypeMask = ~(Slot::kTentativeBit - 1);

[[nodiscard]] inline bool is_last_word_of_line(PoolOffset offset) {
  return (to_integer(offset) + kWordBytes) % kLineBytes == 0;
}

[[nodiscard]] inline PoolOffset get_last_word_of_line(PoolOffset offset) {
  return PoolOffset{to_integer(offset) | (kLineBytes - kWordBytes)};
}

// Whether the line whose last grant is `word` may lack the grant of a held lock.
[[nodiscard]] inline bool is_canary_missing(std::uint64_t word) {
  return word == 0 || (word & kCanaryTypeMask) == kPendingCanary;
}

// Returns 0 if `word`, which is the grant at `offset`, is a canary, and otherwise `word`.
[[nodiscard]] inline std::uint64_t strip_canary(PoolOffset offset, std::uint64_t word) {
  const bool is_canary = is_canary_missing(word) || (word & kCanaryTypeMask) == kValidCanary;
  return is_last_word_of_line(offset) && is_canary ? 0 : word;
}

// Returns the grant at `offset` of a pool in which no lock is held.
[[nodiscard]] inline std::uint64_t get_free_grant(PoolOffset offset) {
  return is_last_word_of_line(offset) ? kValidCanary : 0;
}

[[nodiscard]] inline PoolOffset get_grant_offset(const Layout& layout, PoolOffset slot) {
  return layout.lock_grants + (slot - layout.locks.offset);
}

}  // namespace rackpool
