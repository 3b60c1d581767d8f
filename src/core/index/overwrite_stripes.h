// Counts that tell a reader whose keys may have changed. Each starts at kMinChangeCount, or is
// raised to that by the first reader.
//
// - A key stripe rises before an erase of a value whose hash selects it, and before a put or an
//   erase replaces such an atomic version.
// - An erase stripe rises before each erase of a value, and a commit stripe with the commit count.
//   A tenant has one of each for each bit of its signature. A writer may raise any of them, and a
//   reader checks all. So a writer can avoid the stripes of a tenant whose reader starves.
// - A writer that raises those adds kAttributedIncrement to the key stripe or the commit count. Any
//   other change, such as that of a node of release 0.3.0, may belong to any tenant.
#pragma once

#include "core/index/tenant_signature.h"
#include "core/index/transaction_format.h"

namespace rackpool {

inline constexpr std::uint64_t kAttributedIncrement = std::uint64_t{1} << 24;

// Whether a count may have changed between two loads by anything but kAttributedIncrement.
[[nodiscard]] constexpr bool has_unattributed_change(std::uint64_t earlier, std::uint64_t later) {
  return (later - earlier) % kAttributedIncrement != 0 ||
         std::min(earlier, later) < kMinChangeCount;
}

// As loaded in one round trip, in no particular order.
struct OverwriteStripes {
  static constexpr std::size_t kEraseGroupCount = 3;
  static constexpr std::size_t kFirstCommitStripe = kEraseGroupCount * kTenantFilterBits;
  using TenantStripes = std::array<std::uint64_t, kFirstCommitStripe + kTenantFilterBits>;

  ChangeCounts counts;
  KeyStripes keys{};
  // The groups of erase stripes, and then the commit stripes.
  TenantStripes tenants{};

  [[nodiscard]] static std::size_t get_first_erase_stripe(const TenantSignature& tenant) {
    return tenant.get_hash() % kEraseGroupCount * kTenantFilterBits;
  }
  [[nodiscard]] bool has_lost_count() const {
    return std::min({counts.commit_count, counts.overwrite_count, std::ranges::min(keys),
                     std::ranges::min(tenants)}) < kMinChangeCount;
  }
  // Whether one of the stripes that `filter` selects in the group at `first_index` may have risen.
  [[nodiscard]] bool may_have_risen_since(const OverwriteStripes& earlier, std::size_t first_index,
                                          TenantFilter filter) const {
    for (; filter != 0; filter &= filter - 1) {
      const std::size_t index = first_index + std::countr_zero(filter);
      if (may_have_risen(earlier.tenants[index], tenants[index])) return true;
    }
    return false;
  }
};

[[nodiscard]] inline PoolOffset get_tenant_stripes_offset(const Layout& layout) {
  return layout.root_extension + 4 * kLineBytes;
}
// The words of the current reservation's KeyFilter follow.
[[nodiscard]] inline PoolOffset get_key_filter_offset(const Layout& layout) {
  return get_tenant_stripes_offset(layout) + sizeof(OverwriteStripes::TenantStripes);
}
static_assert(sizeof(OverwriteStripes::TenantStripes) % kLineBytes == 0);

}  // namespace rackpool
