#include "tools/cli/reserved_records.h"

#include <algorithm>
#include <iostream>

#include "core/base/errors.h"
#include "tools/cli/table.h"

namespace rackpool::cli {
namespace {

std::string copy_bytes(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace

void QuotaExport::find_quota(const ScanEntry& entry, QuotasByTenant& quotas) const {
  const auto [tenant, name] = entry.key;
  const std::string_view owner = ReservedImport::is_reserved_tenant(tenant) ? name : tenant;
  if (quotas.contains(owner)) return;
  std::string record = table_.find_record(owner);
  if (record.empty() && tenant == kQuotaTenant) record = copy_bytes(entry.value);
  if (!record.empty()) quotas.emplace(owner, std::move(record));
}

void QuotaExport::add_quotas(QuotasByTenant quotas) {
  const std::scoped_lock lock(mutex_);
  quotas_.merge(quotas);
}

Result<std::size_t> QuotaExport::write_records(BackupWriter& writer) const {
  std::size_t unnamed_count = table_.quota_count;
  for (const auto& [tenant, quota] : quotas_) {
    std::string payload;
    append_record({{kQuotaTenant, tenant}, to_bytes(quota)}, payload);
    RACKPOOL_TRY(writer.write_block(payload));
    if (unnamed_count != 0 && !table_.find_record(tenant).empty()) --unnamed_count;
  }
  return unnamed_count;
}

void TokenExport::add_entry(const ScanEntry& entry) {
  if (entry.key.tenant != gateway::kTokenTenant) return;
  const std::scoped_lock lock(mutex_);
  gateway::collect_token_hashes(entry.key.name, entry.value, hashes_);
}

Result<bool> TokenExport::write_incomplete_records(Session* session, BackupWriter& writer) const {
  std::vector<std::string> names;
  if (session != nullptr && !hashes_.empty()) {
    RACKPOOL_ASSIGN(revoked_names, gateway::find_revoked_tokens(*session, hashes_));
    names = std::move(revoked_names);
  }
  names.emplace_back(gateway::kIncompleteExportName);
  for (const std::string& name : names) {
    std::string payload;
    append_record({{gateway::kTokenTenant, name}}, payload);
    RACKPOOL_TRY(writer.write_block(payload));
  }
  return !hashes_.empty();
}

void ReservedImport::add_record(const BackupRecord& record) {
  if (!is_reserved_tenant(record.key.tenant)) return;
  const std::scoped_lock lock(mutex_);
  const std::string name(record.key.name);
  if (record.key.tenant == kQuotaTenant) {
    if (record.value) quotas_[name] = copy_bytes(*record.value);
  } else if (record.value) {
    token_values_[name] = copy_bytes(*record.value);
  } else {
    token_values_[name].reset();
  }
}

std::size_t ReservedImport::get_token_value_count() const {
  return std::ranges::count_if(token_values_,
                               [](const auto& pair) { return pair.second.has_value(); });
}

Status ReservedImport::apply_records(Session& session) const {
  Status token_status = gateway::import_tokens(
      session, token_values_,
      [](std::string_view tenant, const gateway::TokenHash& hash, bool is_revoked) {
        if (tenant.empty()) {
          std::cerr << "Revoked token " << gateway::format_token_id(hash)
                    << ", which the export lacks\n";
          return;
        }
        std::cerr << (is_revoked ? "Skipped revoked token " : "Restored token ")
                  << gateway::format_token_id(hash) << " of tenant '" << escape_text(tenant)
                  << "'\n";
      });
  for (const auto& [tenant, quota] : quotas_) {
    const Status status = apply_quota_record(session, tenant, to_bytes(quota));
    // This pool may enforce no quotas, or have a smaller table.
    if (!has_error(status, ErrorCode::invalid_argument) && !has_error(status, ErrorCode::full))
      RACKPOOL_TRY(status);
    std::cerr << (status ? "Restored" : "Skipped") << " the quota of tenant '"
              << escape_text(tenant) << (status ? "'" : "': " + status.error().message) << '\n';
  }
  return token_status;
}

}  // namespace rackpool::cli
