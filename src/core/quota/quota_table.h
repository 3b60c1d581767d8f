// A copy of the own quotas in the tenant table, for an export.
#pragma once

#include <functional>
#include <string>

namespace rackpool {

class Port;
struct Layout;

struct QuotaTable {
  std::size_t quota_count = 0;
  // Thread-safe. Returns the tenant's quota as a value of kQuotaTenant, or no bytes without one.
  std::function<std::string(std::string_view tenant)> find_record;
};

// `layout` must outlive the result.
[[nodiscard]] QuotaTable load_quota_table(Port& port, const Layout& layout);

}  // namespace rackpool
