#include "core/quota/tenant_accounts.h"

#include "core/heap/heap.h"

namespace rackpool {
namespace {

// A budget is at most the tenant's headroom divided by this.
constexpr std::int64_t kHeadroomDivisor = 4;
// All nodes together insert about 1 / kKeyOvershootDivisor of a quota on outdated totals, at most.
constexpr std::uint64_t kKeyOvershootDivisor = 16;
// Beyond this many accounts, a node forgets those that no session uses.
constexpr std::size_t kMaxIdleAccountCount = 4096;

}  // namespace

TenantUsage TenantAccount::sum_changes() const {
  TenantUsage sum;
  for (const Stripe& stripe : stripes) sum += stripe.load_changes();
  return sum;
}

TenantUsage TenantAccount::take_changes() {
  TenantUsage sum;
  for (Stripe& stripe : stripes) {
    for (std::size_t index = 0; index < stripe.counts.size(); ++index) {
      if (stripe.counts[index].load() != 0)
        sum.*TenantUsage::kFields[index] += stripe.counts[index].exchange(0);
    }
  }
  return sum;
}

void TenantAccount::revoke_budgets() {
  small_block_budget.store(0, std::memory_order_relaxed);
  large_block_budget.store(0, std::memory_order_relaxed);
  key_budget.store(0, std::memory_order_relaxed);
  may_insert.store(false, std::memory_order_relaxed);
}

TenantAccounts::TenantAccounts(const Layout& layout, Runtime& runtime, TenantTable& table,
                               SegmentTable& segments, const SectionTable& sections,
                               std::function<void()> on_flush_needed)
    : layout_(layout),
      runtime_(runtime),
      table_(table),
      segments_(segments),
      sections_(sections),
      on_flush_needed_(std::move(on_flush_needed)),
      has_limits_(layout.parameters.tenant_quota_percent != 100),
      recount_phase_(table.load_recount_word().get_phase()) {}

std::shared_ptr<TenantAccount> TenantAccounts::get_account(TenantId tenant) {
  std::unique_lock lock(mutex_);
  if (const auto entry = accounts_.find(tenant); entry != accounts_.end()) return entry->second;
  lock.unlock();
  const std::uint64_t quota_serial = quota_serial_.load();
  return add_account(has_limits() ? table_.load_tenant(tenant) : TenantTable::Change{tenant},
                     quota_serial);
}

std::vector<std::shared_ptr<TenantAccount>> TenantAccounts::get_accounts(
    std::span<const TenantId> tenants) {
  std::vector<std::shared_ptr<TenantAccount>> accounts;
  accounts.reserve(tenants.size());
  std::vector<TenantTable::Change> states;
  states.reserve(tenants.size());
  std::unique_lock lock(mutex_);
  for (const TenantId tenant : tenants) {
    const auto entry = accounts_.find(tenant);
    entry != accounts_.end() ? accounts.push_back(entry->second) : states.push_back({tenant});
  }
  lock.unlock();
  const std::uint64_t quota_serial = quota_serial_.load();
  // A change without an addend only loads its tenant.
  if (has_limits()) table_.add_usage(states);
  for (const TenantTable::Change& state : states)
    accounts.push_back(add_account(state, quota_serial));
  return accounts;
}

std::shared_ptr<TenantAccount> TenantAccounts::add_account(const TenantTable::Change& state,
                                                           std::uint64_t quota_serial) {
  auto account = std::make_shared<TenantAccount>(state.tenant);
  const std::lock_guard lock(mutex_);
  update_budgets(*account, state, quota_serial);
  if (accounts_.size() % kMaxIdleAccountCount == kMaxIdleAccountCount - 1) {
    // A session sets the phase before it locks `mutex_` and drops its reference. A flush takes a
    // reference before it clears the phase.
    std::erase_if(accounts_, [](const auto& entry) {
      return entry.second->recount_phase.load() == TenantAccount::kNoChanges &&
             entry.second.use_count() == 1;
    });
  }
  return accounts_.try_emplace(state.tenant, std::move(account)).first->second;
}

bool TenantAccounts::is_outdated(const TenantAccount& account) const {
  const std::uint64_t max_lag =
      2 * get_sealing_interval(layout_) / layout_.parameters.tick_interval;
  return count_lag(account.update_epoch.load(std::memory_order_relaxed),
                   sections_.get_node_epoch()) > max_lag + 1;
}

void TenantAccounts::update_budgets(TenantAccount& account, const TenantTable::Change& state,
                                    std::uint64_t quota_serial,
                                    const std::optional<ByteLimit>& exact_limit) {
  const TenantUsage& total = state.total;
  const ByteLimit limit = exact_limit.value_or(ByteLimit::get_lower_bound(layout_, state.quota));
  const auto segment_bytes = static_cast<std::int64_t>(layout_.geometry.get_segment_bytes());
  const std::int64_t max_key_count = state.quota.get_key_limit(layout_);
  const auto compute_budget = [this](std::int64_t headroom, std::int64_t max_budget) {
    return has_limits() ? std::clamp<std::int64_t>(headroom / kHeadroomDivisor, 0, max_budget)
                        : tenant_format::kMaxCount;
  };
  const auto compute_byte_budget = [&](std::int64_t max_tail_bytes) {
    return compute_budget(limit.get_headroom_bytes(layout_, total, max_tail_bytes),
                          segment_bytes / 2);
  };
  constexpr auto kRelaxed = std::memory_order_relaxed;
  account.small_block_budget.store(compute_byte_budget(TenantUsage::kMaxSmallBlockBytes), kRelaxed);
  account.large_block_budget.store(compute_byte_budget(segment_bytes), kRelaxed);
  account.key_budget.store(
      compute_budget(max_key_count - total.key_count,
                     max_key_count / (kKeyOvershootDivisor * layout_.get_usable_port_count()) + 1),
      kRelaxed);
  const bool is_below_key_limit = !has_limits() || total.key_count < max_key_count;
  account.may_insert.store(is_below_key_limit, kRelaxed);
  account.is_below_key_limit.store(is_below_key_limit, kRelaxed);
  account.update_epoch.store(sections_.get_node_epoch(), kRelaxed);
  account.own_max_bytes.store(state.quota.max_bytes, kRelaxed);
  account.own_max_key_count.store(state.quota.max_key_count, kRelaxed);
  // Either this sees the new serial, or it orders the stores above before the agent's revocation.
  if (quota_serial_.fetch_add(0) != quota_serial && has_limits()) account.revoke_budgets();
}

// The agent's next poll repeats the call, so a preempted session does not delay the lease.
void TenantAccounts::observe_quota_serial(std::uint64_t serial) {
  if (quota_serial_.load() == serial || !has_limits()) return;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return;
  quota_serial_.exchange(serial);
  for (const auto& [tenant, account] : accounts_) account->revoke_budgets();
}

TenantTable::Change TenantAccounts::add_to_table(TenantId tenant, const TenantUsage& changes) {
  TenantTable::Change change{tenant, changes};
  table_.add_usage({&change, 1});
  return change;
}

void TenantAccounts::flush_account(TenantAccount& account, const TenantUsage& changes) {
  const std::uint64_t quota_serial = quota_serial_.load();
  update_budgets(account, add_to_table(account.tenant, account.take_changes() + changes),
                 quota_serial);
}

TenantAccounts::Decision TenantAccounts::charge_table(TenantAccount& account, std::int64_t bytes,
                                                      std::uint64_t max_block_bytes) {
  const std::uint64_t tail_bytes = layout_.geometry.get_segment_bytes() % max_block_bytes;
  const std::uint64_t quota_serial = quota_serial_.load();
  TenantTable::Change state = add_to_table(account.tenant, account.take_changes());
  ByteLimit limit = ByteLimit::get_lower_bound(layout_, state.quota);
  bool is_limit_exact = false;
  // `total` includes the charge.
  const auto decide_charge = [&](const TenantUsage& total) {
    if (limit.get_headroom_bytes(layout_, total, tail_bytes) < 0 &&
        !std::exchange(is_limit_exact, true))
      limit = ByteLimit::from_estimate(
          layout_, {layout_, segments_, runtime_.get_random(), get_thread_arena()}, state.quota);
    const std::int64_t headroom_bytes = limit.get_headroom_bytes(layout_, total, tail_bytes);
    if (headroom_bytes >= 0) return Decision::admitted;
    return headroom_bytes + total.pending_bytes >= bytes ? Decision::contended : Decision::refused;
  };
  // A charge that is sure to fail is not added, since it could make another fail meanwhile.
  const TenantUsage charge{.pending_bytes = bytes};
  Decision decision = decide_charge(state.total + charge);
  if (decision == Decision::admitted) {
    state = add_to_table(account.tenant, charge);
    decision = decide_charge(state.total);
    if (decision != Decision::admitted)
      state = add_to_table(account.tenant, TenantUsage{} - charge);
  }
  update_budgets(account, state, quota_serial, limit);
  return decision;
}

void TenantAccounts::merge_phase(TenantAccount& account, std::uint64_t recount_phase) {
  std::uint64_t previous = account.recount_phase.load();
  while (previous != recount_phase &&
         !account.recount_phase.compare_exchange_weak(
             previous, previous == TenantAccount::kNoChanges ? recount_phase
                                                             : TenantAccount::kSeveralPhases)) {
  }
  if (previous != TenantAccount::kNoChanges) return;
  {
    const std::lock_guard lock(mutex_);
    account.next_changed_account = std::exchange(first_changed_account_, &account);
  }
  request_flush();
}

void TenantAccounts::request_flush() {
  if (!needs_flush_.exchange(true)) on_flush_needed_();
}

void TenantAccounts::observe_recount_word(RecountWord word) {
  // Every write reads this line, so an unchanged word is not stored.
  if (get_recount_phase() != word.get_phase()) recount_phase_.store(word.get_phase());
}

void TenantAccounts::record_damage() {
  has_damage_.store(true);
  request_flush();
}

void TenantAccounts::flush_accounts() {
  // The next sealing repeats the call, so a preempted session does not delay this one.
  std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || !needs_flush_.exchange(false)) return;
  TenantAccount* const first_account = std::exchange(first_changed_account_, nullptr);
  lock.unlock();
  std::vector<std::shared_ptr<TenantAccount>> accounts;
  for (TenantAccount* next = first_account; next != nullptr; next = next->next_changed_account)
    accounts.push_back(next->shared_from_this());
  // In the order of their first changes.
  std::ranges::reverse(accounts);

  std::vector<std::uint64_t> phases;
  std::vector<TenantAccount*> flushed_accounts;
  std::vector<TenantTable::Change> changes;
  for (const std::shared_ptr<TenantAccount>& account : accounts) {
    // A session adds its changes before it reads the phase, so they are taken here or listed again.
    phases.push_back(account->recount_phase.exchange(TenantAccount::kNoChanges));
    const TenantUsage addend = account->take_changes();
    if (addend == TenantUsage{}) continue;
    flushed_accounts.push_back(account.get());
    changes.push_back({account->tenant, addend});
  }
  const std::uint64_t quota_serial = quota_serial_.load();
  table_.add_usage(changes);
  for (std::size_t index = 0; index < changes.size(); ++index)
    update_budgets(*flushed_accounts[index], changes[index], quota_serial);

  const RecountWord word = table_.load_recount_word();
  const bool overlaps_recount = std::ranges::any_of(phases, [&](std::uint64_t phase) {
    return phase != word.get_phase() || word.counter != Incarnation::none;
  });
  if (has_damage_.exchange(false) || (overlaps_recount && !RACKPOOL_MUTANT(ignore_recount_overlap)))
    table_.request_recount(RecountNeed::deferred);
}

// A session raises `charge_count` before it reads `is_closed_`.
bool TenantAccounts::close_accounts() {
  is_closed_.store(true);
  const std::unique_lock lock(mutex_, std::try_to_lock);
  const auto is_charged = [](const auto& entry) {
    return std::ranges::any_of(entry.second->stripes, [](const TenantAccount::Stripe& stripe) {
      return stripe.charge_count.load() != 0;
    });
  };
  return lock && std::ranges::none_of(accounts_, is_charged) &&
         std::ranges::all_of(accounts_,
                             [](const auto& entry) {
                               return entry.second->recount_phase.load() ==
                                      TenantAccount::kNoChanges;
                             }) &&
         !needs_flush();
}

}  // namespace rackpool
