// A placeholder is an object that gives an absent key a slot, a version and a few bytes.
//
// Every public call treats its key as absent. Only three things remove it: a publish of its key, an
// erase that expects its version, and its expiry. So while it exists, the key has had no value.
// Quotas, cleaning and the validation of batches treat it as any other value.
#pragma once

#include "rackpool/types.h"

namespace rackpool {

// In an object's expiry. The other bits are the time.
inline constexpr std::uint64_t kPlaceholderBit = std::uint64_t{1} << 46;
inline constexpr ExpiryTime kMaxValueExpiry{kPlaceholderBit - 1};

[[nodiscard]] constexpr bool is_placeholder(ExpiryTime expiry) {
  return (static_cast<std::uint64_t>(expiry) & kPlaceholderBit) != 0;
}
[[nodiscard]] constexpr ExpiryTime add_placeholder_bit(ExpiryTime expiry) {
  return ExpiryTime{static_cast<std::uint64_t>(expiry) | kPlaceholderBit};
}
[[nodiscard]] constexpr ExpiryTime remove_placeholder_bit(ExpiryTime expiry) {
  return ExpiryTime{static_cast<std::uint64_t>(expiry) & ~kPlaceholderBit};
}

}  // namespace rackpool
