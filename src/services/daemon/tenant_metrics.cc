#include "services/daemon/tenant_metrics.h"

#include <fmt/format.h>

#include "core/base/parallel.h"
#include "services/daemon/pool_status.h"
#include "services/gateway/tokens.h"

namespace rackpool::daemon {
namespace {

// Health checks queue behind a scrape, which thus must not wait long for a silent pool.
constexpr Duration kLoadTimeout = std::chrono::milliseconds(150);
constexpr Duration kScanDuration = std::chrono::milliseconds(50);

// A label must be UTF-8, and a name may have any bytes. Distinct names keep distinct labels.
std::string format_label(std::string_view name) {
  std::string label;
  for (const char byte : name) {
    label += byte >= ' ' && byte <= '~' && byte != '%' ? std::string(1, byte)
                                                       : fmt::format("%{:02X}", byte & 0xff);
  }
  return label;
}

}  // namespace

Status TenantMetrics::find_names(Session& session, std::span<const TenantQuota> quotas) {
  std::map<std::uint64_t, std::string> names;
  for (const TenantQuota& quota : quotas)
    names[quota.tenant_id] = std::move(names_[quota.tenant_id]);
  names_ = std::move(names);
  auto missing_count =
      std::ranges::count_if(names_, [](const auto& entry) { return entry.second.empty(); });
  const auto record_name = [&](const ScanEntry& entry) {
    const auto name = names_.find(compute_tenant_id(session, entry.key.tenant));
    if (name != names_.end() && name->second.empty()) {
      name->second = entry.key.tenant;
      --missing_count;
    }
    return missing_count != 0;
  };
  const auto deadline = std::chrono::steady_clock::now() + kScanDuration;
  for (int pass_count = 0;
       missing_count != 0 && pass_count < 2 && std::chrono::steady_clock::now() < deadline;) {
    const Result<std::uint64_t> cursor = session.resume_scan({}, scan_cursor_, record_name);
    if (!cursor && !has_error(cursor, ErrorCode::corrupt)) return tl::unexpected(cursor.error());
    scan_cursor_ = cursor.value_or(0);
    pass_count += scan_cursor_ == 0 ? 1 : 0;
  }
  return {};
}

Result<TenantMetrics::Snapshot> TenantMetrics::load_snapshot() {
  RACKPOOL_ASSIGN(session, node_.open_session(Duration()));
  RACKPOOL_ASSIGN(quotas, list_tenant_quotas(session));
  std::erase_if(quotas, [id = compute_tenant_id(session, gateway::kTokenTenant)](
                            const TenantQuota& quota) { return quota.tenant_id == id; });
  std::ranges::sort(quotas, std::greater(), &TenantQuota::get_usage_ratio);
  Snapshot snapshot{quotas.empty() ? 0 : quotas[0].get_usage_ratio()};
  quotas.resize(std::min(quotas.size(), max_tenant_count_));
  RACKPOOL_TRY(find_names(session, quotas));
  for (const TenantQuota& quota : quotas) {
    if (const std::string& name = names_[quota.tenant_id]; !name.empty())
      snapshot.tenants.emplace_back(format_label(name), quota);
  }
  return snapshot;
}

void TenantMetrics::write_activity(MetricWriter& writer) const {
  const ImageServices* const services = image_services_.find_services();
  if (services == nullptr) return;
  const auto tenants = services->store->list_tenant_counters(max_tenant_count_);
  const auto add_series = [&](std::string_view name, std::string_view help,
                              std::uint64_t image::TenantCounters::* field) {
    for (const image::TenantCounters& counters : tenants)
      writer.add_counter(name, help, counters.*field, {{"tenant", format_label(counters.tenant)}});
  };
  add_series("tenant_starts_total", "The tenant's container starts on this node.",
             &image::TenantCounters::start_count);
  add_series("tenant_registry_bytes_total", "Bytes of layers that this node has downloaded for it.",
             &image::TenantCounters::registry_bytes);
}

// A load that outlasts the timeout serves the next scrape.
void TenantMetrics::write_metrics(MetricWriter& writer) {
  write_activity(writer);
  std::ignore = run_with_timeout(kLoadTimeout, [this]() -> Status {
    const std::unique_lock load_lock(load_mutex_, std::try_to_lock);
    if (!load_lock) return {};
    Result<Snapshot> snapshot = catch_exceptions([this] { return load_snapshot(); });
    const std::scoped_lock lock(snapshot_mutex_);
    snapshot_ = std::move(snapshot);
    return {};
  });
  const std::scoped_lock lock(snapshot_mutex_);
  if (!snapshot_) return;
  writer.add_gauge("pool_max_quota_usage_ratio",
                   "The largest share of its quota of bytes or keys that any tenant uses.",
                   snapshot_->max_usage_ratio);
  const auto add_series = [&](std::string_view name, std::string_view help,
                              std::uint64_t TenantQuota::* field) {
    for (const auto& [label, quota] : snapshot_->tenants)
      writer.add_gauge(name, help, quota.*field, {{"tenant", label}});
  };
  add_series("tenant_value_bytes", "Bytes of the tenant's values in the whole pool.",
             &TenantQuota::used_bytes);
  add_series("tenant_max_value_bytes", "Its quota of bytes.", &TenantQuota::max_bytes);
  add_series("tenant_keys", "The tenant's keys in the whole pool.", &TenantQuota::key_count);
  add_series("tenant_max_keys", "Its quota of keys.", &TenantQuota::max_key_count);
}

}  // namespace rackpool::daemon
