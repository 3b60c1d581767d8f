// Identifies a tenant in the words that all tenants share, so that one tenant's reservation, pause
// or changes delay no other tenant. See journal/decisions/tenant-isolation-of-snapshots.md.
#pragma once

#include <bit>

#include "core/index/slot.h"

namespace rackpool {

// A Bloom filter of tenants: the union of their signatures' bits.
using TenantFilter = std::uint32_t;
inline constexpr int kTenantFilterBits = 14;
inline constexpr TenantFilter kAllTenants = (1U << kTenantFilterBits) - 1;
inline constexpr int kBitsPerTenant = 5;

// Returns the index of the group that a tenant with the signature `tenants` belongs to, or nullopt
// unless that is a single signature. The tenants of different groups share no word.
[[nodiscard]] inline std::optional<std::size_t> find_tenant_group(TenantFilter tenants,
                                                                  std::size_t group_count) {
  if (std::popcount(tenants) != kBitsPerTenant) return std::nullopt;
  return mix_bits(tenants) % group_count;
}

class TenantSignature {
 public:
  TenantSignature(const Layout& layout, std::string_view tenant) {
    for (std::uint64_t hash = hash_tenant(layout, tenant); std::popcount(bits_) < kBitsPerTenant;) {
      hash = mix_bits(hash + 1);
      bits_ |= 1U << hash % kTenantFilterBits;
    }
  }

  // As `find_tenant_group`.
  [[nodiscard]] std::size_t get_group(std::size_t group_count) const {
    return find_tenant_group(bits_, group_count).value_or(0);
  }
  // Every tenant has the same number of bits, so one's bits contain another's only if they are
  // equal.
  [[nodiscard]] TenantFilter get_bits() const { return bits_; }
  [[nodiscard]] bool is_in_filter(TenantFilter filter) const { return (bits_ & ~filter) == 0; }
  // Returns the index of one of its bits, which is outside `avoided` if it has such a bit.
  [[nodiscard]] int select_bit(TenantFilter avoided) const {
    return std::countr_zero(is_in_filter(avoided) ? bits_ : bits_ & ~avoided);
  }

 private:
  TenantFilter bits_ = 0;
};

// Calls `visit` with the signature of each run of `items` that `get_tenant` gives one tenant.
template <typename Items, typename GetTenant, typename Visit>
void visit_tenants(const Layout& layout, const Items& items, GetTenant get_tenant, Visit visit) {
  std::optional<std::string_view> previous;
  for (const auto& item : items) {
    const std::string_view tenant = get_tenant(item);
    if (std::exchange(previous, tenant) != tenant) visit(TenantSignature(layout, tenant));
  }
}

}  // namespace rackpool
