// Bounds the bytes of each tenant's values. It rests on samples of the pool and on no counter in
// it, so it is right after any crash. See journal/byte-quota.md.
//
// Between two samples a node admits at most a segment plus its share of 0.5% of the pool, and less
// to a tenant that is near its quota.
#pragma once

#include <atomic>
#include <string_view>

#include "core/heap/segment_table.h"
#include "core/reclamation/tenant_usage.h"

namespace rackpool {

// Thread-safe. Lock order: `sample_mutex_`, `mutex_`.
class ByteQuota {
 public:
  struct Charge {
    std::string_view tenant;
    // The sum of the blocks, and the largest of them.
    std::uint64_t bytes;
    std::uint64_t max_block_bytes;
    // Whether the call may take a sample. Otherwise it uses the latest one.
    bool may_sample;
  };

  ByteQuota(Port& port, const Layout& layout, Runtime& runtime, SegmentTable& table);

  // Admits every write from now on.
  void disable() { is_enabled_.store(false); }
  [[nodiscard]] bool is_enabled() const { return is_enabled_.load(std::memory_order_relaxed); }

  // Returns whether the tenant may write the blocks, and then counts them. If `charge.may_sample`,
  // a refusal rests on a sample from the same call, so an erase takes effect at once.
  // `reserved_bytes` is the calling session's part of what the node may write before its next
  // sample. It spares most calls a write to a shared counter.
  [[nodiscard]] bool admit_write(const Charge& charge, std::uint64_t& reserved_bytes) {
    if (!is_enabled()) return true;
    if (reserved_bytes < charge.bytes) reserved_bytes += reserve_bytes(charge.bytes);
    reserved_bytes -= charge.bytes;
    return (!needs_sample() && tracked_mask_.load(std::memory_order_relaxed) == 0) ||
           admit_tracked_write(charge);
  }

  [[nodiscard]] bool needs_sample() const { return needs_sample_.load(std::memory_order_relaxed); }
  // Takes a sample if one is needed and no other thread is taking one.
  void try_update_sample();

 private:
  struct Account {
    TenantBytes usage;
    // What this node may write for the tenant before the next sample.
    double budget_bytes;
    // What it has admitted since the latest sample began.
    double recent_bytes = 0;
  };

  // Returns at least `min_bytes`.
  std::uint64_t reserve_bytes(std::uint64_t min_bytes);
  bool admit_tracked_write(const Charge& charge);
  // Decides on the latest sample, and on what this node has admitted since.
  bool add_charge(const Charge& charge);
  // Needs `sample_mutex_`. Unless `needs_tenants_`, it reads the index only if the values of all
  // tenants together may have reached the quota of one.
  void update_sample();
  // Needs `mutex_`.
  [[nodiscard]] double get_budget_bytes(const TenantBytes& usage) const;

  Port& port_;
  const Layout& layout_;
  Runtime& runtime_;
  SegmentTable& table_;
  const double min_budget_bytes_;
  const double max_budget_bytes_;
  std::atomic<bool> is_enabled_;
  std::atomic<bool> needs_sample_{false};
  // Has the bit of each tenant whose writes must be added to its account.
  std::atomic<std::uint64_t> tracked_mask_{0};

  // What sessions may reserve before the next sample.
  alignas(kLineBytes) std::atomic<std::int64_t> unreserved_bytes_{0};
  // The number of samples that have begun.
  std::atomic<std::uint64_t> sample_count_{0};
  // Set by a refusal, which the next sample must decide on the tenant's own usage.
  std::atomic<bool> needs_tenants_{false};
  Mutex sample_mutex_;
  // Whether the latest sample has read the index. Guarded by `sample_mutex_`.
  bool has_tenants_ = false;

  // Guards all below.
  Mutex mutex_;
  double quota_bytes_;
  std::unordered_map<std::uint64_t, Account> accounts_;
  // For a tenant that has none in `accounts_`.
  Account default_account_{};
};

}  // namespace rackpool
