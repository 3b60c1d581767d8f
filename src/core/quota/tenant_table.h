// The pool's counts of each tenant's values. Nodes add their changes, and
// core/quota/tenant_recount.h corrects the totals from the index. See
// journal/decisions/counted-quotas.md.
//
// Invariants:
// 1. Whoever may have made a count wrong requests a recount.
// 2. A tenant that finds its bucket full replaces the entry with the lowest `compute_priority`, and
//    a recount keeps the highest. Any number of tenants thus works, and only those that are far
//    from their limits are undercounted.
// 3. The last words of each entry hold the own quota of any one tenant of its bucket. They are
//    independent of the entry's counts, and arrive with each load of those.
#pragma once

#include <span>
#include <vector>

#include "core/fabric/port.h"
#include "core/layout/tenant_format.h"
#include "core/quota/quota_limits.h"

namespace rackpool {

[[nodiscard]] inline TenantId get_tenant_id(const Layout& layout, std::string_view tenant) {
  return tenant_format::make_tenant_id(hash_tenant(layout, tenant));
}

[[nodiscard]] inline std::uint64_t get_tenant_bucket(const Layout& layout, TenantId tenant) {
  return reduce_to_range(mix_bits(to_integer(tenant)), layout.tenant_bucket_count);
}

// Thread-safe.
class TenantTable {
 public:
  struct Entry {
    PoolOffset offset;
    TenantId tenant = TenantId::none;
    TenantUsage usage;
    // Then `usage` is zero, and `tenant` is `none` unless the id word is intact.
    bool is_damaged = false;
    // All zero if their words are damaged, which also sets `is_damaged`.
    std::int64_t quota_owner = 0;
    OwnQuota quota;
  };

  struct Change {
    TenantId tenant;
    TenantUsage addend;
    // Set by `add_usage`: the tenant's new total, or only `addend` if its count is lost.
    TenantUsage total;
    OwnQuota quota;
  };

  // The index of an entry's word with Entry::quota_owner. The two of its OwnQuota follow.
  static constexpr std::size_t kQuotaOwnerIndex = 1 + TenantUsage::kFields.size();
  static_assert(kQuotaOwnerIndex + 3 == kWordsPerLine);

  TenantTable(Port& port, const Layout& layout) : port_(port), layout_(layout) {}

  // Takes one round trip. A tenant without an intact entry has no usage.
  [[nodiscard]] Change load_tenant(TenantId tenant);
  [[nodiscard]] TenantUsage load_usage(TenantId tenant) { return load_tenant(tenant).total; }
  // Fails if other tenants' quotas fill the bucket, or the port is detached. The limits are below
  // tenant_format::kMaxCount. It counts a RareEvent::quota_change.
  [[nodiscard]] bool try_store_quota(TenantId tenant, const OwnQuota& quota);
  [[nodiscard]] static OwnQuota find_quota(std::span<const Entry> bucket, TenantId tenant);
  // Returns how much the count of a tenant with `usage` and `quota` matters. Without an own quota,
  // that is TenantUsage::get_share.
  [[nodiscard]] double compute_priority(const TenantUsage& usage, const OwnQuota& quota) const;
  // The tenants are distinct. It takes two round trips unless it loses a race for an entry.
  void add_usage(std::span<Change> changes);

  // Returns all entries, bucket by bucket.
  [[nodiscard]] std::vector<Entry> load_entries();
  // Makes `entries` unused, but keeps their intact quotas. A concurrent change may remain in them.
  void reset_entries(std::span<const Entry> entries);

  [[nodiscard]] RecountWord load_recount_word() {
    return RecountWord::decode(port_.load_word(get_recount_offset()));
  }
  // Returns whether the word was `expected`, or else stores what it was in `expected`.
  bool change_recount_word(RecountWord& expected, RecountWord desired);
  void request_recount(RecountNeed need);

 private:
  [[nodiscard]] PoolOffset get_recount_offset() const {
    return layout_.get_signal_offset(Signal::tenant_recount);
  }
  // A put may call these inside a read section, where it must not allocate from the heap.
  ArenaVector<Entry> load_buckets(std::span<const std::uint64_t> buckets);
  // Returns the intact entry of `tenant` in `bucket`, or null. Lowers `need` if it sees an error.
  static Entry* find_entry(std::span<Entry> bucket, TenantId tenant, RecountNeed& need);
  // Returns the changes that must be repeated, because another tenant has taken their entry.
  ArenaVector<Change*> try_add_usage(std::span<Change* const> changes, RecountNeed& need);
  // Returns the need that follows from overwriting a count with `priority`.
  RecountNeed record_replacement(double priority);
  // Follows the store of a quota in `bucket`.
  void announce_quota(std::span<const Entry> bucket);

  Port& port_;
  const Layout& layout_;
  // The sum of `compute_priority` over the entries that this node has replaced since it last
  // requested an immediate recount.
  std::atomic<double> replaced_share_{0};
};

}  // namespace rackpool
