// The durable copy of a tenant's own quota: a value of kQuotaTenant whose key is the tenant's name.
// Writers obey only the tenant table, which has hashes instead of names. A recount restores the
// table's quotas from these values, and an export takes the names from them.
#pragma once

#include <cstring>
#include <optional>

#include "core/base/quota_tenant.h"
#include "core/quota/quota_limits.h"
#include "rackpool/types.h"

namespace rackpool {

// The result points into `quota`.
[[nodiscard]] inline Bytes encode_quota_record(const OwnQuota& quota) {
  return std::as_bytes(std::span(&quota, 1));
}

[[nodiscard]] inline std::optional<OwnQuota> decode_quota_record(Bytes value) {
  OwnQuota quota;
  if (value.size() != sizeof quota) return std::nullopt;
  std::memcpy(static_cast<void*>(&quota), value.data(), sizeof quota);
  const auto [min_limit, max_limit] = std::minmax(quota.max_bytes, quota.max_key_count);
  if (min_limit < 0 || max_limit >= tenant_format::kMaxCount) return std::nullopt;
  return quota;
}

}  // namespace rackpool
