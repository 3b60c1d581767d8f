#include "core/quota/quota_writer.h"

#include <algorithm>
#include <bit>

#include "core/base/backoff.h"

namespace rackpool {
namespace {

// A charge's position among this node's waiters for one account.
class Ticket {
 public:
  explicit Ticket(TenantAccount& account)
      : first_number_(account.first_ticket), number_(account.next_ticket++) {}
  Ticket(const Ticket&) = delete;
  ~Ticket() {
    std::uint64_t expected = number_;
    first_number_.compare_exchange_strong(expected, TenantAccount::kNoTicket);
  }

  [[nodiscard]] bool is_first() const { return number_ <= first_number_.load(); }
  // Makes later tickets wait. Each waiter repeats it, since the end of the first names no
  // successor.
  void announce_wait() {
    std::uint64_t first = first_number_.load();
    while (number_ < first && !first_number_.compare_exchange_weak(first, number_)) {
    }
  }

 private:
  std::atomic<std::uint64_t>& first_number_;
  const std::uint64_t number_;
};

}  // namespace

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
  const bool is_admitted = charge.may_wait
                               ? wait_for_admission(account, charge, wait_duration)
                               : accounts_.charge_table(account, bytes, charge.max_block_bytes) ==
                                     TenantAccounts::Decision::admitted;
  if (is_admitted) pending.bytes = bytes;
  return is_admitted;
}

// Without an order, the threads whose writes end would charge again before any waiter wakes.
bool QuotaWriter::wait_for_admission(TenantAccount& account, const Charge& charge,
                                     Duration& wait_duration) {
  using Decision = TenantAccounts::Decision;
  constexpr int kMaxLeaseCount = 5;
  const Duration lease_duration = layout_.parameters.lease_duration;
  const Duration min_delay = layout_.parameters.tick_interval / 2;
  Backoff backoff(runtime_, min_delay, std::max(lease_duration / 64, min_delay));
  Ticket ticket(account);
  std::uint64_t admitted_count = account.admitted_ticket_count.load();
  Duration timeout = lease_duration;
  for (bool has_waited = false;; has_waited = true) {
    if (const std::uint64_t count = account.admitted_ticket_count.load();
        std::exchange(admitted_count, count) != count)
      timeout = std::min(wait_duration + lease_duration, kMaxLeaseCount * lease_duration);
    const bool is_last_attempt = wait_duration >= timeout;
    const bool is_first = ticket.is_first();
    if (is_first || is_last_attempt) {
      const Decision decision = accounts_.charge_table(
          account, static_cast<std::int64_t>(charge.bytes), charge.max_block_bytes);
      if (decision == Decision::admitted && has_waited) ++account.admitted_ticket_count;
      if (decision != Decision::contended || is_last_attempt) return decision == Decision::admitted;
    }
    ticket.announce_wait();
    const Duration delay = is_first ? backoff.get_next_delay() : min_delay;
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
