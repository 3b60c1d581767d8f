#include "core/node/tenant_quotas.h"

#include "core/node/access.h"
#include "core/node/session_state.h"
#include "core/quota/quota_record.h"

namespace rackpool {
namespace {

Member& get_member(Session& session) { return detail::Access::get_state(session).get_member(); }

// A count is negative for a moment if an erase is reported before its put.
TenantQuota make_quota(const Layout& layout, TenantId tenant, const TenantUsage& usage,
                       const OwnQuota& own) {
  const auto to_count = [](std::int64_t count) {
    return static_cast<std::uint64_t>(std::max<std::int64_t>(count, 0));
  };
  return {to_integer(tenant),
          to_count(usage.block_bytes),
          to_count(usage.key_count),
          to_count(ByteLimit::compute_quota_bytes(layout, own, /*pinned_count=*/0)),
          to_count(own.get_key_limit(layout)),
          own.max_bytes != 0,
          own.max_key_count != 0};
}

// A quota may be what ends a full pool's shortage, so there it only removes the outdated record.
Status store_quota_record(Session& session, std::string_view tenant, const OwnQuota& quota) {
  const Key key{kQuotaTenant, tenant};
  if (quota != OwnQuota{}) {
    const Result<Version> version = session.put(key, encode_quota_record(quota));
    if (!has_error(version, ErrorCode::full)) return version.map([](Version) {});
  }
  const Status status = session.erase(key);
  return has_error(status, ErrorCode::not_found) ? Status() : status;
}

Status store_own_quota(Session& session, std::string_view tenant, std::uint64_t max_bytes,
                       std::uint64_t max_key_count) {
  RACKPOOL_TRY(check_key(ObjectKind::value, {tenant, "key"}));
  RACKPOOL_TRY(session.check_attached());
  Member& member = get_member(session);
  if (member.layout.parameters.tenant_quota_percent == 100) {
    return make_error(ErrorCode::invalid_argument,
                      "the pool enforces no quotas, because its tenant_quota_percent is 100");
  }
  if (std::cmp_greater_equal(std::max(max_bytes, max_key_count), tenant_format::kMaxCount)) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("a limit must be below ", tenant_format::kMaxCount));
  }
  const OwnQuota quota{static_cast<std::int64_t>(max_bytes),
                       static_cast<std::int64_t>(max_key_count)};
  RACKPOOL_TRY(store_quota_record(session, tenant, quota));
  if (member.tenants.try_store_quota(get_tenant_id(member.layout, tenant), quota)) return {};
  if (const Status status = session.check_attached(); !status)
    return make_error(ErrorCode::outcome_unknown, status.error().message);
  RACKPOOL_TRY(store_quota_record(session, tenant, {}));
  return make_error(ErrorCode::full,
                    concatenate("the tenant's part of the quota table is full: ", kTenantsPerBucket,
                                " other tenants with own quotas share it"));
}

}  // namespace

std::uint64_t compute_tenant_id(Session& session, std::string_view tenant) {
  return to_integer(get_tenant_id(get_member(session).layout, tenant));
}

Result<TenantQuota> load_tenant_quota(Session& session, std::string_view tenant) {
  RACKPOOL_TRY(check_key(ObjectKind::value, {tenant, "key"}));
  RACKPOOL_TRY(session.check_attached());
  Member& member = get_member(session);
  const TenantTable::Change state =
      member.tenants.load_tenant(get_tenant_id(member.layout, tenant));
  RACKPOOL_TRY(session.check_attached());
  return make_quota(member.layout, state.tenant, state.total, state.quota);
}

Result<std::vector<TenantQuota>> list_tenant_quotas(Session& session) {
  RACKPOOL_TRY(session.check_attached());
  Member& member = get_member(session);
  const std::vector<TenantTable::Entry> entries = member.tenants.load_entries();
  RACKPOOL_TRY(session.check_attached());
  const TenantId record_tenant = get_tenant_id(member.layout, kQuotaTenant);
  std::vector<TenantQuota> quotas;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const TenantTable::Entry& entry = entries[index];
    if (entry.tenant == TenantId::none || entry.tenant == record_tenant ||
        entry.usage.key_count <= 0)
      continue;
    const auto bucket =
        std::span(entries).subspan(index - index % kTenantsPerBucket, kTenantsPerBucket);
    quotas.push_back(make_quota(member.layout, entry.tenant, entry.usage,
                                TenantTable::find_quota(bucket, entry.tenant)));
  }
  return quotas;
}

Status set_own_quota(Session& session, std::string_view tenant, std::uint64_t max_bytes,
                     std::uint64_t max_key_count) {
  RACKPOOL_TRY(store_own_quota(session, tenant, max_bytes, max_key_count));
  if (const Status status = get_member(session).wait_for_polls(); !status)
    return make_error(ErrorCode::outcome_unknown, status.error().message);
  return {};
}

Result<QuotaTable> load_quota_table(Session& session) {
  RACKPOOL_TRY(session.check_attached());
  Member& member = get_member(session);
  QuotaTable table = load_quota_table(member.port, member.layout);
  RACKPOOL_TRY(session.check_attached());
  return table;
}

Status apply_quota_record(Session& session, std::string_view tenant, Bytes record) {
  const std::optional<OwnQuota> quota = decode_quota_record(record);
  if (!quota) return make_error(ErrorCode::invalid_argument, "the quota's record is malformed");
  return store_own_quota(session, tenant, quota->max_bytes, quota->max_key_count);
}

}  // namespace rackpool
