// What the tenant table counts for one tenant.
#pragma once

#include <algorithm>
#include <array>

#include "core/index/slot.h"

namespace rackpool {

// A total, or a change of one. A total is negative for a moment if the node that erased a value
// reports before the node that wrote it.
struct TenantUsage {
  // Of the linked values.
  std::int64_t block_bytes = 0;
  // Their shares of the tails that segments full of equal blocks leave unused.
  std::int64_t tail_bytes = 0;
  std::int64_t key_count = 0;
  // Of the blocks that are admitted, and neither linked nor discarded yet.
  std::int64_t pending_bytes = 0;

  // In the order of their words in an entry.
  static constexpr std::array kFields{&TenantUsage::block_bytes, &TenantUsage::tail_bytes,
                                      &TenantUsage::key_count, &TenantUsage::pending_bytes};
  // A smaller block leaves a negligible tail, and needs no division.
  static constexpr std::uint64_t kMaxSmallBlockBytes = 2 * kSealBytes;

  // Returns the usage of `slot`, which is zero unless that references a value.
  [[nodiscard]] static TenantUsage from_slot(const Layout& layout, Slot slot) {
    if (!holds_value(layout, slot)) return {};
    const std::int64_t bytes = slot.get_block_bytes();
    if (slot.get_block_bytes() <= kMaxSmallBlockBytes) return {bytes, 0, 1};
    const auto segment_bytes = static_cast<std::int64_t>(layout.geometry.get_segment_bytes());
    return {bytes, segment_bytes % bytes / (segment_bytes / bytes), 1};
  }

  // Returns the larger of its shares of the pool's bytes and of the index.
  [[nodiscard]] double get_share(const Layout& layout) const {
    const double bytes = std::abs(block_bytes) + std::abs(tail_bytes) + std::abs(pending_bytes);
    return std::max(bytes / layout.get_data_bytes(),
                    static_cast<double>(std::abs(key_count)) / layout.levels->get_capacity());
  }

  TenantUsage& operator+=(const TenantUsage& other) {
    for (const auto field : kFields) this->*field += other.*field;
    return *this;
  }
  TenantUsage& operator-=(const TenantUsage& other) {
    for (const auto field : kFields) this->*field -= other.*field;
    return *this;
  }
  friend TenantUsage operator+(TenantUsage first, const TenantUsage& second) {
    return first += second;
  }
  friend TenantUsage operator-(TenantUsage first, const TenantUsage& second) {
    return first -= second;
  }
  friend bool operator==(const TenantUsage&, const TenantUsage&) = default;
};

}  // namespace rackpool
