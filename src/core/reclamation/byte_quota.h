// Bounds the bytes of each tenant's values. It rests on samples of the pool and on no counter in
// it, so it is right after any crash. See journal/byte-quota.md.
//
// Between two samples a node admits at most a segment plus its share of 0.5% of the pool, and less
// to a tenant that is near its quota.
#pragma once

#include <atomic>
#include <string_view>
#include <vector>

#include "core/heap/segment_table.h"
#include "core/reclamation/tenant_usage.h"

namespace rackpool {

// Thread-safe. Lock order: `sample_mutex_`, `mutex_`.
class ByteQuota {
  // The tenant's hash and the bytes of each admitted write that a sample of the index would miss.
  using PendingWrites = std::vector<std::pair<std::uint64_t, std::uint64_t>>;

 public:
  struct Charge {
    std::string_view tenant;
    // The sum of the blocks, and the largest of them.
    std::uint64_t bytes;
    std::uint64_t max_block_bytes;
    // Such a call waits for no other thread's sample, and bounds the round trips of its own.
    bool is_in_section;
    // Whether a refusal must rest on a sample from the same call, so that an erase takes effect at
    // once.
    bool confirms_refusal = true;
  };

  // A session's access to the quota. One thread uses it at a time.
  class Writer {
   public:
    explicit Writer(ByteQuota& quota, std::uint64_t reserved_bytes = 0)
        : quota_(quota), reserved_bytes_(reserved_bytes) {}
    Writer(const Writer&) = delete;
    ~Writer() { end_writes(); }

    // Returns whether the tenant may write the blocks, and then counts them.
    [[nodiscard]] bool admit_write(const Charge& charge) {
      if (!quota_.is_enabled_.load(std::memory_order_relaxed)) return true;
      if (reserved_bytes_ < charge.bytes) reserved_bytes_ += quota_.reserve_bytes(charge.bytes);
      reserved_bytes_ -= charge.bytes;
      return (!quota_.needs_sample() &&
              quota_.tracked_mask_.load(std::memory_order_relaxed) == 0) ||
             quota_.admit_tracked_write(charge, pending_);
    }
    // Declares that each admitted block is in the index, or never will be.
    void end_writes() {
      if (!pending_.empty()) quota_.release_pending(pending_);
    }

   private:
    ByteQuota& quota_;
    // Its part of what the node may write before the next sample. It spares most calls a write to a
    // shared counter.
    std::uint64_t reserved_bytes_;
    PendingWrites pending_;
  };

  ByteQuota(Port& port, const Layout& layout, Runtime& runtime, SegmentTable& table);

  // Admits every write from now on.
  void disable() { is_enabled_.store(false); }

 private:
  struct Account {
    TenantBytes usage;
    // What this node may write for the tenant before the next sample.
    double budget_bytes;
  };

  // Returns at least `min_bytes`.
  std::uint64_t reserve_bytes(std::uint64_t min_bytes);
  [[nodiscard]] bool needs_sample() const { return needs_sample_.load(std::memory_order_relaxed); }
  bool admit_tracked_write(const Charge& charge, PendingWrites& pending);
  // Decides on the latest sample, and on what this node has admitted since.
  bool add_charge(const Charge& charge, PendingWrites& pending);
  void release_pending(PendingWrites& pending);
  // Needs `sample_mutex_`. Unless `needs_tenants`, it reads the index only if the values of all
  // tenants together may have reached the quota of one.
  void update_sample(bool is_in_section, bool needs_tenants);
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
  Mutex sample_mutex_;
  // Whether the latest sample has read the index. Guarded by `sample_mutex_`.
  bool has_tenants_ = false;

  // Guards all below.
  Mutex mutex_;
  double quota_bytes_;
  std::unordered_map<std::uint64_t, Account> accounts_;
  // By tenant: the bytes of pending writes, and of those that were pending at any time since the
  // latest sample began.
  std::unordered_map<std::uint64_t, std::uint64_t> pending_bytes_;
  std::unordered_map<std::uint64_t, std::uint64_t> unsampled_bytes_;
  // For a tenant that has none in `accounts_`.
  Account default_account_{};
};

}  // namespace rackpool
