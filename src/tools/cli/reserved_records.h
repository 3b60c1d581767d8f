// The records of an export of all tenants that hold the gateway's tokens and the tenants' quotas.
#pragma once

#include <map>

#include "core/base/quota_tenant.h"
#include "core/node/tenant_quotas.h"
#include "services/gateway/tokens.h"
#include "tools/cli/backup_format.h"

namespace rackpool::cli {

// The values of kQuotaTenant.
using QuotasByTenant = std::map<std::string, std::string, std::less<>>;

// Finds the names of the tenants that have own quotas. A quota that release 0.3.0 has set has no
// record in the pool, so only a value or a token reveals its name.
class QuotaExport {
 public:
  explicit QuotaExport(QuotaTable table) : table_(std::move(table)) {}

  // Thread-safe. Adds the quota whose tenant `entry` names, if any, to `quotas`.
  void find_quota(const ScanEntry& entry, QuotasByTenant& quotas) const;
  // Thread-safe.
  void add_quotas(QuotasByTenant quotas);
  // Returns how many quotas it could not write for lack of a name.
  [[nodiscard]] Result<std::size_t> write_records(BackupWriter& writer) const;

 private:
  QuotaTable table_;
  std::mutex mutex_;
  QuotasByTenant quotas_;
};

// Keeps an import from taking a token that the export could not read for a revoked one.
class TokenExport {
 public:
  // Thread-safe. It ignores an entry of another tenant.
  void add_entry(const ScanEntry& entry);
  // Writes the amendments of an export that has skipped damaged values. Without a `session`, they
  // revoke no token. Returns whether the export has any token.
  [[nodiscard]] Result<bool> write_incomplete_records(Session* session, BackupWriter& writer) const;

 private:
  std::mutex mutex_;
  std::set<gateway::TokenHash> hashes_;
};

// Collects the records that `import` must not simply save.
class ReservedImport {
 public:
  [[nodiscard]] static bool is_reserved_tenant(std::string_view tenant) {
    return tenant == kQuotaTenant || tenant == gateway::kTokenTenant;
  }

  // Thread-safe. Ignores a record of another tenant. A later record of a key overrides an earlier.
  void add_record(const BackupRecord& record);
  [[nodiscard]] std::size_t get_token_value_count() const;
  // Lists each token and quota that it restores or skips on standard error.
  [[nodiscard]] Status apply_records(Session& session) const;

 private:
  std::mutex mutex_;
  gateway::TokenValues token_values_;
  QuotasByTenant quotas_;
};

}  // namespace rackpool::cli
