// Estimates the bytes of each tenant's values from the index, which alone says what is live.
#pragma once

#include <unordered_map>

#include "core/fabric/port.h"
#include "core/layout/layout.h"

namespace rackpool {

struct TenantBytes {
  double block_bytes = 0;
  // The tails that segments full of such blocks leave unused.
  double tail_bytes = 0;
};

// Returns the share of a segment that blocks of `block_bytes` can fill.
[[nodiscard]] inline double get_packing_ratio(const Layout& layout, std::uint64_t block_bytes) {
  const std::uint64_t segment_bytes = layout.geometry.get_segment_bytes();
  return 1 - static_cast<double>(segment_bytes % block_bytes) / segment_bytes;
}

// Returns the usage by `hash_tenant`, with a standard error of at most about the pool's size
// divided by `error_divisor`. The cost grows with the square of `error_divisor` and with the size
// of the values, but not with the pool. The same index gives the same result, so repeating a call
// gains a tenant nothing. The error is larger if that would take over `max_bucket_count` buckets.
[[nodiscard]] std::unordered_map<std::uint64_t, TenantBytes> estimate_tenant_bytes(
    Port& port, const Layout& layout, std::uint64_t error_divisor, std::uint64_t max_bucket_count);

}  // namespace rackpool
