#include "core/quota/quota_writer.h"

#include <algorithm>
#include <bit>

#include "core/base/backoff.h"

namespace rackpool {

TenantAccount& QuotaWriter::find_account(TenantId tenant) {
  auto entry = recent_accounts_.find(tenant);
  if (entry == recent_accounts_.end())
    entry = recent_accounts_.emplace(tenant, accounts_.get_account(tenant)).first;
  last_tenant_ = tenant;
  last_account_ = entry->second.get();
  return *last_account_;
}

void QuotaWriter::load_accounts(std::vector<TenantId> tenants) {
  std::erase_if(tenants, [this](TenantId tenant) { return recent_accounts_.contains(tenant); });
  if (tenants.empty()) return;
  std::ranges::sort(tenants);
  tenants.erase(std::ranges::unique(tenants).begin(), tenants.end());
  for (const std::shared_ptr<TenantAccount>& account : accounts_.get_accounts(tenants))
    recent_accounts_.emplace(account->tenant, account);
}

// Other sessions write the other stripes, so they are read only when this session's stripe passes a
// multiple of about an eighth of a budget.
bool QuotaWriter::is_within_budget(const TenantAccount& account, const TenantUsage& changes,
                                   std::int64_t byte_budget) const {
  const std::int64_t key_budget = account.key_budget.load(std::memory_order_relaxed);
  const auto passes_step = [](std::int64_t count, std::int64_t change, std::uint64_t budget) {
    return static_cast<std::uint64_t>(count ^ (count + change)) >=
           std::bit_floor(budget / TenantAccount::kStripeCount);
  };
  const auto get_bytes = [](const TenantUsage& usage) {
    return usage.block_bytes + usage.pending_bytes;
  };
  const TenantUsage own = account.stripes[stripe_].load_changes();
  if (!passes_step(get_bytes(own), get_bytes(changes), byte_budget) &&
      !passes_step(own.key_count, changes.key_count, key_budget))
    return true;
  const TenantUsage sum = account.sum_changes() + changes;
  return std::abs(get_bytes(sum)) <= byte_budget && std::abs(sum.key_count) <= key_budget;
}

bool QuotaWriter::admit_pending_blocks(TenantAccount& account, const Charge& charge,
                                       Duration& wait_duration) {
  if (!accounts_.has_limits()) return true;
  has_work_ = true;
  PendingCharge& pending = pending_charges_.emplace_back(&account, 0);
  ++account.stripes[stripe_].charge_count;
  // The node is leaving, so the write will be fenced.
  if (accounts_.is_closed()) return true;

  const auto bytes = static_cast<std::int64_t>(charge.bytes);
  const std::atomic<std::int64_t>& budget =
      charge.max_block_bytes <= TenantUsage::kMaxSmallBlockBytes ? account.small_block_budget
                                                                 : account.large_block_budget;
  if (is_within_budget(account, {.pending_bytes = bytes}, budget.load(std::memory_order_relaxed))) {
    account.stripes[stripe_].add_changes({.pending_bytes = bytes});
    pending.bytes = bytes;
    return true;
  }
  const PoolParameters& parameters = layout_.parameters;
  Backoff backoff(runtime_, parameters.tick_interval / 2, parameters.lease_duration / 8);
  while (true) {
    const auto decision = accounts_.charge_table(account, bytes, charge.max_block_bytes);
    if (decision == TenantAccounts::Decision::admitted) {
      pending.bytes = bytes;
      return true;
    }
    if (decision == TenantAccounts::Decision::refused || !charge.may_wait ||
        wait_duration >= parameters.lease_duration)
      return false;
    const Duration delay = backoff.get_next_delay();
    const TimePoint sleep_time = runtime_.get_time();
    runtime_.sleep_for(delay);
    wait_duration += std::max(delay, runtime_.get_time() - sleep_time);
  }
}

void QuotaWriter::flush_account(TenantAccount& account) {
  add_changes(account, {});
  confirmed_account_ = &account;
  accounts_.flush_account(account, std::exchange(changes_, {}));
}

bool QuotaWriter::confirm_insert(TenantAccount& account) {
  add_changes(account, {});
  if (confirmed_account_ != &account || changes_ != TenantUsage{}) flush_account(account);
  own_max_key_count_ = account.own_max_key_count.load(std::memory_order_relaxed);
  return account.is_below_key_limit.load(std::memory_order_relaxed);
}

void QuotaWriter::select_account(TenantAccount* account) {
  has_work_ = true;
  TenantAccount* const previous = std::exchange(changed_account_, account);
  if (previous == nullptr) return;
  const TenantUsage changes = std::exchange(changes_, {});
  // Other nodes may have brought the tenant to its quota since an outdated total, and must then see
  // an erase at once.
  const bool is_awaited =
      changes.block_bytes < 0 && accounts_.has_limits() && accounts_.is_outdated(*previous);
  if (!is_awaited &&
      is_within_budget(*previous, changes,
                       previous->small_block_budget.load(std::memory_order_relaxed))) {
    previous->stripes[stripe_].add_changes(changes);
  } else {
    accounts_.flush_account(*previous, changes);
  }
  accounts_.record_changes(*previous, recount_phase_);
}

void QuotaWriter::settle_writes() {
  for (PendingCharge& charge : pending_charges_)
    add_changes(*charge.account, {.pending_bytes = -std::exchange(charge.bytes, 0)});
  select_account(nullptr);
  for (const PendingCharge& charge : pending_charges_)
    --charge.account->stripes[stripe_].charge_count;
  pending_charges_.clear();
  confirmed_account_ = nullptr;
  has_work_ = false;
}

void QuotaWriter::forget_accounts() {
  end_writes();
  recent_accounts_.clear();
  last_tenant_ = TenantId::none;
}

}  // namespace rackpool
