// Each tenant's counted usage and limits, for the commands and the metrics.
#pragma once

#include <vector>

#include "core/quota/quota_table.h"
#include "rackpool/session.h"

namespace rackpool {

struct TenantQuota {
  // A hash of the name, which the pool's table has instead of it.
  std::uint64_t tenant_id = 0;
  // Of the values' blocks.
  std::uint64_t used_bytes = 0;
  std::uint64_t key_count = 0;
  std::uint64_t max_bytes = 0;
  std::uint64_t max_key_count = 0;
  bool has_own_byte_limit = false;
  bool has_own_key_limit = false;

  // Returns the larger of its shares of the two limits.
  [[nodiscard]] double get_usage_ratio() const {
    return std::max(static_cast<double>(used_bytes) / static_cast<double>(max_bytes),
                    static_cast<double>(key_count) / static_cast<double>(max_key_count));
  }
};

[[nodiscard]] std::uint64_t compute_tenant_id(Session& session, std::string_view tenant);
[[nodiscard]] Result<TenantQuota> load_tenant_quota(Session& session, std::string_view tenant);
// Returns the tenants that have values, in no order.
[[nodiscard]] Result<std::vector<TenantQuota>> list_tenant_quotas(Session& session);
// A limit of zero selects the pool's. It returns once every node that is not fenced applies them.
[[nodiscard]] Status set_own_quota(Session& session, std::string_view tenant,
                                   std::uint64_t max_bytes, std::uint64_t max_key_count);

// `session` must outlive the result.
[[nodiscard]] Result<QuotaTable> load_quota_table(Session& session);
// As `set_own_quota`, with the limits of a value of kQuotaTenant. It does not wait for the nodes.
[[nodiscard]] Status apply_quota_record(Session& session, std::string_view tenant, Bytes record);

}  // namespace rackpool
