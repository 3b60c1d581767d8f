// A node's view of the tenant table, and the changes that it has yet to add.
//
// Invariants:
// 1. An account's unflushed changes stay within about twice its budgets, which are a quarter of the
//    tenant's headroom at most. Near a quota, each change thus reaches the table before its call
//    returns. Otherwise the next sealing adds it.
// 2. A charge beyond the budget is added to the table first and judged by the resulting total, so
//    concurrent large writes of all nodes share one quota.
// 3. No thread holds the mutex during a round trip.
// 4. Once this node has observed a quota serial, no account has budgets from an earlier load.
#pragma once

#include <memory>
#include <unordered_map>

#include "core/membership/section_table.h"
#include "core/quota/quota_limits.h"
#include "core/quota/tenant_table.h"

namespace rackpool {

// Thread-safe. Each field is a word of its own, so a reader may mix two updates.
struct TenantAccount : std::enable_shared_from_this<TenantAccount> {
  static constexpr std::size_t kStripeCount = 8;
  // In `recount_phase`. RecountWord::get_phase returns neither.
  static constexpr std::uint64_t kNoChanges = 0;
  static constexpr std::uint64_t kSeveralPhases = 1;
  static constexpr std::uint64_t kNoTicket = UINT64_MAX;

  // Sessions use different stripes, so that they seldom write the same line.
  struct alignas(kLineBytes) Stripe {
    // The unflushed changes, in the order of TenantUsage::kFields.
    std::array<std::atomic<std::int64_t>, TenantUsage::kFields.size()> counts{};
    // The number of charges that are not released yet.
    std::atomic<std::int64_t> charge_count{0};

    [[nodiscard]] TenantUsage load_changes() const {
      TenantUsage changes;
      for (std::size_t index = 0; const auto field : TenantUsage::kFields)
        changes.*field = counts[index++].load(std::memory_order_relaxed);
      return changes;
    }
    void add_changes(const TenantUsage& changes) {
      for (std::size_t index = 0; index < counts.size(); ++index) {
        if (const std::int64_t change = changes.*TenantUsage::kFields[index]; change != 0)
          counts[index].fetch_add(change);
      }
    }
  };

  explicit TenantAccount(TenantId tenant) : tenant(tenant) {}

  [[nodiscard]] TenantUsage sum_changes() const;
  // Removes and returns the unflushed changes.
  [[nodiscard]] TenantUsage take_changes();
  // Makes the next write load the tenant's total and quota.
  void revoke_budgets();

  const TenantId tenant;
  // These six follow from the latest total that a thread of this node has seen. The byte budgets
  // are for blocks up to TenantUsage::kMaxSmallBlockBytes and for any block.
  std::atomic<std::int64_t> small_block_budget{0};
  std::atomic<std::int64_t> large_block_budget{0};
  std::atomic<std::int64_t> key_budget{0};
  std::atomic<bool> may_insert{false};
  // The same as `may_insert`, except that `revoke_budgets` does not clear it.
  std::atomic<bool> is_below_key_limit{false};
  std::atomic<Epoch> update_epoch{};
  // Its OwnQuota at that time, for error messages.
  std::atomic<std::int64_t> own_max_bytes{0};
  std::atomic<std::int64_t> own_max_key_count{0};
  // The order of this node's charges that wait for pending writes: the next ticket, the lowest that
  // waits or kNoTicket, and how many have been admitted.
  std::atomic<std::uint64_t> next_ticket{0};
  std::atomic<std::uint64_t> first_ticket{kNoTicket};
  std::atomic<std::uint64_t> admitted_ticket_count{0};
  // Before this time, a refusal is final; see core/node/expiry_search.h.
  std::atomic<TimePoint> next_search_time{};
  // The phase of the recount word before the changes that no flush has compared with it yet.
  std::atomic<std::uint64_t> recount_phase{kNoChanges};
  // The link of TenantAccounts' list of changed accounts. Valid while there is a `recount_phase`.
  TenantAccount* next_changed_account = nullptr;
  std::array<Stripe, kStripeCount> stripes;
};

// Thread-safe unless stated.
class TenantAccounts {
 public:
  enum class Decision {
    admitted,
    // The charge fits only if pending writes fail, or replace other blocks.
    contended,
    refused,
  };

  // `on_flush_needed` is called when `needs_flush` becomes true, and must not block.
  TenantAccounts(const Layout& layout, Runtime& runtime, TenantTable& table, SegmentTable& segments,
                 const SectionTable& sections, std::function<void()> on_flush_needed);

  // Admits every write from now on, and still counts it. It must precede this node's first write.
  void disable_limits() { has_limits_.store(false); }
  [[nodiscard]] bool has_limits() const { return has_limits_.load(std::memory_order_relaxed); }

  // It takes a round trip for a tenant that this node has not written lately.
  [[nodiscard]] std::shared_ptr<TenantAccount> get_account(TenantId tenant);
  // The same for distinct `tenants`, in one round trip.
  [[nodiscard]] std::vector<std::shared_ptr<TenantAccount>> get_accounts(
      std::span<const TenantId> tenants);
  [[nodiscard]] std::size_t assign_stripe() { return next_stripe_++ % TenantAccount::kStripeCount; }
  // Whether the account's total is older than two flushes.
  [[nodiscard]] bool is_outdated(const TenantAccount& account) const;

  // Adds `changes` and the account's unflushed ones to the table, and renews its budgets.
  void flush_account(TenantAccount& account, const TenantUsage& changes);
  // As invariant 2. An admitted charge of `bytes` is pending in the table.
  [[nodiscard]] Decision charge_table(TenantAccount& account, std::int64_t bytes,
                                      std::uint64_t max_block_bytes);

  // A caller reads the phase before it changes anything, and passes it to `record_changes`
  // afterwards.
  [[nodiscard]] std::uint64_t get_recount_phase() const {
    return recount_phase_.load(std::memory_order_relaxed);
  }
  void record_changes(TenantAccount& account, std::uint64_t recount_phase) {
    if (account.recount_phase.load() != recount_phase) merge_phase(account, recount_phase);
  }
  // `word` is from this node's latest poll.
  void observe_recount_word(RecountWord word);
  // As invariant 4. `serial` is from this node's latest poll. It does not block.
  void observe_quota_serial(std::uint64_t serial);
  // Damage may have removed values, or hidden their tenant. It does not block.
  void record_damage();

  [[nodiscard]] bool needs_flush() const { return needs_flush_.load(); }
  // Adds all unflushed changes to the table. One thread calls it at a time.
  void flush_accounts();
  // Before a departure, while no commit can run. Returns whether the table has every change of this
  // node. No later charge reaches the table.
  [[nodiscard]] bool close_accounts();
  [[nodiscard]] bool is_closed() const { return is_closed_.load(); }

 private:
  void merge_phase(TenantAccount& account, std::uint64_t recount_phase);
  void request_flush();
  // Creates the account of `state.tenant`, unless another thread has, and returns it. Here and
  // below, the caller has read `quota_serial` before it loaded `state`.
  std::shared_ptr<TenantAccount> add_account(const TenantTable::Change& state,
                                             std::uint64_t quota_serial);
  TenantTable::Change add_to_table(TenantId tenant, const TenantUsage& changes);
  // By default, with the lower bound of the limit.
  void update_budgets(TenantAccount& account, const TenantTable::Change& state,
                      std::uint64_t quota_serial, const std::optional<ByteLimit>& exact_limit = {});

  const Layout& layout_;
  Runtime& runtime_;
  TenantTable& table_;
  SegmentTable& segments_;
  const SectionTable& sections_;
  const std::function<void()> on_flush_needed_;
  std::atomic<bool> has_limits_;
  std::atomic<bool> is_closed_{false};
  std::atomic<std::uint64_t> recount_phase_;

  alignas(kLineBytes) std::atomic<bool> needs_flush_{false};
  std::atomic<bool> has_damage_{false};
  std::atomic<std::size_t> next_stripe_{0};
  // The last that this node has observed. It changes under the mutex.
  std::atomic<std::uint64_t> quota_serial_{0};
  // Guards all below.
  Mutex mutex_;
  std::unordered_map<TenantId, std::shared_ptr<TenantAccount>> accounts_;
  // The list of those with a `recount_phase`. It is intrusive, because a write in a read section
  // must not wait for malloc.
  TenantAccount* first_changed_account_ = nullptr;
};

}  // namespace rackpool
