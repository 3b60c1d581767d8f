// A session's access to the quotas. A small write far from a quota reads two words of its account,
// and writes one only if it changes the tenant's usage.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>

#include "core/quota/tenant_accounts.h"

namespace rackpool {

// One thread uses it at a time. Each call of the session starts with `begin_writes`.
class QuotaWriter {
 public:
  struct Charge {
    // The sum of the blocks, and the largest of them.
    std::uint64_t bytes;
    std::uint64_t max_block_bytes;
    // Whether it waits for pending writes that keep it from fitting: until no earlier waiter of
    // this node has been admitted for a lease, and at most for five.
    bool may_wait;
  };

  QuotaWriter(const Layout& layout, Runtime& runtime, TenantAccounts& accounts)
      : layout_(layout),
        runtime_(runtime),
        accounts_(accounts),
        stripe_(accounts.assign_stripe()) {}
  QuotaWriter(const QuotaWriter&) = delete;
  // An exception may have skipped `end_writes`.
  ~QuotaWriter() { end_writes(); }

  void begin_writes() {
    if (has_work_ || recent_accounts_.size() > kMaxRecentAccountCount) [[unlikely]] {
      forget_accounts();
    }
    recount_phase_ = accounts_.get_recount_phase();
  }
  // The result is valid until the next `begin_writes`.
  [[nodiscard]] TenantAccount& get_account(TenantId tenant) {
    return tenant == last_tenant_ ? *last_account_ : find_account(tenant);
  }
  // Makes `get_account` take no round trip for `tenants`, which may repeat, in one round trip.
  void load_accounts(std::vector<TenantId> tenants);

  // Returns whether the tenant may write the blocks. A refusal rests on a total from this call.
  // `wait_duration` sums the waits that share one timeout.
  [[nodiscard]] bool admit_blocks(TenantAccount& account, const Charge& charge,
                                  Duration& wait_duration) {
    return (charge.bytes <= TenantUsage::kMaxSmallBlockBytes &&
            std::cmp_less_equal(charge.bytes,
                                account.small_block_budget.load(std::memory_order_relaxed))) ||
           admit_pending_blocks(account, charge, wait_duration);
  }
  // Returns whether the tenant may add a key, by a total from this call.
  [[nodiscard]] bool confirm_insert(TenantAccount& account);
  // Adds the changes so far to the table, and loads the tenant's total.
  void flush_account(TenantAccount& account);
  // The OwnQuota::max_key_count of the account that `confirm_insert` has last seen.
  [[nodiscard]] std::int64_t get_own_max_key_count() const { return own_max_key_count_; }
  // Counts a commit that has replaced `unlinked` with `linked`. Either may be empty.
  void record_commit(TenantAccount& account, Slot linked, Slot unlinked) {
    constexpr std::uint64_t kOffsetMask = (std::uint64_t{1} << Slot::kClassShift) - 1;
    if ((linked.get_word() ^ unlinked.get_word()) <= kOffsetMask && unlinked.is_in_bounds(layout_))
      return;
    add_changes(account, TenantUsage::from_slot(layout_, linked) -
                             TenantUsage::from_slot(layout_, unlinked));
  }
  // Declares that each admitted block is counted by `record_commit`, or will never be linked.
  void end_writes() {
    if (has_work_) settle_writes();
  }

 private:
  static constexpr std::size_t kMaxRecentAccountCount = 256;
  // A session's first write can be in a read section, where malloc could wait for a lock.
  static constexpr std::size_t kInlineAccountCount = 4;

  struct PendingCharge {
    TenantAccount* account;
    // Zero if it was refused.
    std::int64_t bytes;
  };

  TenantAccount& find_account(TenantId tenant);
  void forget_accounts();
  bool admit_pending_blocks(TenantAccount& account, const Charge& charge, Duration& wait_duration);
  // Repeats TenantAccounts::charge_table while the charge is contended, in the order of arrival.
  bool wait_for_admission(TenantAccount& account, const Charge& charge, Duration& wait_duration);
  // Returns whether `changes` fit the budgets beside the account's unflushed ones.
  [[nodiscard]] bool is_within_budget(const TenantAccount& account, const TenantUsage& changes,
                                      std::int64_t byte_budget) const;
  void add_changes(TenantAccount& account, const TenantUsage& changes) {
    if (&account != changed_account_) select_account(&account);
    changes_ += changes;
  }
  // Passes `changes_` to their account, and collects those of `account` from now on.
  void select_account(TenantAccount* account);
  void settle_writes();

  const Layout& layout_;
  Runtime& runtime_;
  TenantAccounts& accounts_;
  const std::size_t stripe_;
  std::uint64_t recount_phase_ = 0;
  // The accounts that this session has used lately.
  boost::container::small_flat_map<TenantId, std::shared_ptr<TenantAccount>, kInlineAccountCount>
      recent_accounts_;
  TenantId last_tenant_ = TenantId::none;
  TenantAccount* last_account_ = nullptr;

  // Whether `settle_writes` has anything to do.
  bool has_work_ = false;
  TenantAccount* changed_account_ = nullptr;
  TenantUsage changes_;
  // The account whose total `flush_account` has last loaded.
  const TenantAccount* confirmed_account_ = nullptr;
  std::int64_t own_max_key_count_ = 0;
  boost::container::small_vector<PendingCharge, kInlineAccountCount> pending_charges_;
};

}  // namespace rackpool
