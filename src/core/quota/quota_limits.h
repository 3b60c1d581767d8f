// How much one tenant may use.
#pragma once

#include "core/layout/tenant_format.h"
#include "core/quota/tenant_usage.h"
#include "core/reclamation/space_estimate.h"

namespace rackpool {

// Returns how many values one tenant may have. The index holds about 5/4 of its capacity. With 9/8
// as the base, the default quota lets one tenant reach the capacity.
[[nodiscard]] inline std::uint64_t compute_max_key_count(const Layout& layout) {
  return round_up(layout.levels->get_capacity() * 9 * layout.parameters.tenant_quota_percent, 800) /
         800;
}

// Limits of one tenant that replace those of `tenant_quota_percent`. Zero keeps that limit.
struct OwnQuota {
  std::int64_t max_bytes = 0;
  std::int64_t max_key_count = 0;

  [[nodiscard]] std::int64_t get_key_limit(const Layout& layout) const {
    return max_key_count != 0 ? max_key_count
                              : static_cast<std::int64_t>(compute_max_key_count(layout));
  }
  friend bool operator==(const OwnQuota&, const OwnQuota&) = default;
};

// The quota on bytes. Tails count, so that a tenant whose values pack badly cannot take every
// segment.
struct ByteLimit {
  std::int64_t quota_bytes;
  // Smaller values fill some of the tails that TenantUsage predicts, so at most this much counts.
  std::int64_t max_tail_bytes;

  // The exact limit, from a sample of the segments.
  [[nodiscard]] static ByteLimit from_estimate(const Layout& layout, const SpaceEstimate& estimate,
                                               const OwnQuota& own) {
    return {compute_quota_bytes(layout, own, estimate.estimate_pinned_segment_count()),
            static_cast<std::int64_t>(estimate.estimate_tail_bytes() +
                                      layout.geometry.get_segment_bytes())};
  }
  // A limit that is no higher than that. Pins take at most half of the segments.
  [[nodiscard]] static ByteLimit get_lower_bound(const Layout& layout, const OwnQuota& own) {
    const std::uint64_t max_pinned_count =
        layout.parameters.pin_plane_count == 0 ? 0 : layout.get_segment_count() / 2;
    return {compute_quota_bytes(layout, own, max_pinned_count), tenant_format::kMaxCount};
  }

  // Returns how many bytes a tenant with `usage` may add in blocks that leave `segment_tail_bytes`
  // of each segment unused. Tails count only up to that share, since smaller blocks can fill them.
  [[nodiscard]] std::int64_t get_headroom_bytes(const Layout& layout, const TenantUsage& usage,
                                                std::uint64_t segment_tail_bytes) const {
    const std::int64_t own_tail_bytes = (quota_bytes >> layout.geometry.segment_shift) *
                                        static_cast<std::int64_t>(segment_tail_bytes);
    return quota_bytes - usage.block_bytes - usage.pending_bytes -
           std::min({usage.tail_bytes, max_tail_bytes, own_tail_bytes});
  }

  // At least one segment is left for the other tenants. The index's levels lower a quota only if it
  // exceeds 90% of the remaining segments, which their growth keeps above the values' size.
  [[nodiscard]] static std::int64_t compute_quota_bytes(const Layout& layout, const OwnQuota& own,
                                                        std::uint64_t pinned_count) {
    const std::uint64_t total_count = layout.get_segment_count();
    const auto count =
        static_cast<std::int64_t>(total_count - pinned_count - layout.levels->get_segment_count());
    const std::int64_t percent = own.max_bytes != 0 ? 100 : layout.parameters.tenant_quota_percent;
    const std::int64_t quota_count =
        std::min({static_cast<std::int64_t>(total_count - pinned_count) * percent / 100,
                  count * std::max<std::int64_t>(percent, 90) / 100,
                  count - static_cast<std::int64_t>(count_reserved_segments(total_count)) - 1});
    const std::int64_t bytes = std::max<std::int64_t>(quota_count, 1)
                               << layout.geometry.segment_shift;
    return own.max_bytes != 0 ? std::min(bytes, own.max_bytes) : bytes;
  }
};

}  // namespace rackpool
