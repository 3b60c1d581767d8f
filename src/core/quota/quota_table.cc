#include "core/quota/quota_table.h"

#include "core/quota/quota_record.h"
#include "core/quota/tenant_table.h"

namespace rackpool {

QuotaTable load_quota_table(Port& port, const Layout& layout) {
  std::vector<TenantTable::Entry> entries = TenantTable(port, layout).load_entries();
  const std::size_t count = std::ranges::count_if(
      entries, [](const TenantTable::Entry& entry) { return entry.quota != OwnQuota{}; });
  return {count, [&layout, count, entries = std::move(entries)](std::string_view tenant) {
            if (count == 0) return std::string();
            const TenantId id = get_tenant_id(layout, tenant);
            const std::size_t first = get_tenant_bucket(layout, id) * kTenantsPerBucket;
            const OwnQuota quota =
                TenantTable::find_quota(std::span(entries).subspan(first, kTenantsPerBucket), id);
            if (quota == OwnQuota{}) return std::string();
            const Bytes record = encode_quota_record(quota);
            return std::string(reinterpret_cast<const char*>(record.data()), record.size());
          }};
}

}  // namespace rackpool
