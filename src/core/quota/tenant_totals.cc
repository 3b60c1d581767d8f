#include "core/quota/tenant_totals.h"

namespace rackpool {

std::vector<std::uint64_t> TenantTotals::encode_table(const Layout& layout) const {
  std::vector<std::uint64_t> words(layout.tenant_bucket_count * kTenantBucketBytes / kWordBytes);
  const auto get_offset = [&](std::size_t index) { return layout.tenants + index * kWordBytes; };
  for (std::size_t index = 0; index < words.size(); ++index)
    words[index] = tenant_format::get_unused_word(get_offset(index));

  std::vector<std::pair<TenantId, TenantUsage>> tenants(usages_.begin(), usages_.end());
  std::ranges::sort(tenants, std::greater(), [&](const auto& entry) {
    return std::pair(entry.second.get_share(layout), entry.first);
  });
  std::vector<std::uint64_t> entry_counts(layout.tenant_bucket_count);
  for (const auto& [tenant, usage] : tenants) {
    const std::uint64_t bucket = get_tenant_bucket(layout, tenant);
    if (entry_counts[bucket] == kTenantsPerBucket) continue;
    std::size_t index = (bucket * kTenantsPerBucket + entry_counts[bucket]++) * kWordsPerLine;
    words[index] = tenant_format::encode_id(get_offset(index), tenant);
    for (const auto field : TenantUsage::kFields) {
      ++index;
      words[index] = tenant_format::encode_count(get_offset(index), usage.*field);
    }
  }
  return words;
}

}  // namespace rackpool
