// The tenant table of a pool that a restore or a migration writes, so that its quotas hold from the
// first write on.
#pragma once

#include <unordered_map>

#include "core/quota/tenant_table.h"

namespace rackpool {

class TenantTotals {
 public:
  // It ignores a `slot` that references no value.
  void add_value(const Layout& layout, Slot slot, std::string_view tenant) {
    if (holds_value(layout, slot))
      usages_[get_tenant_id(layout, tenant)] += TenantUsage::from_slot(layout, slot);
  }

  // Returns all words of the table. Each bucket has its largest tenants.
  [[nodiscard]] std::vector<std::uint64_t> encode_table(const Layout& layout) const;

 private:
  std::unordered_map<TenantId, TenantUsage> usages_;
};

}  // namespace rackpool
