// Bounds the bytes of each tenant's values. It rests on samples of the pool and on no counter in
// it, so it is right after any crash. See journal/decisions/byte-quota.md.
//
// Between two samples a node adds at most a segment plus its share of 0.5% of the pool, and less
// for a tenant that is near its quota. A charge of over a segment is declared to the other nodes,
// and then confirmed by a sample of its own.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <string_view>
#include <vector>

#include "core/heap/segment_table.h"
#include "core/reclamation/tenant_usage.h"
#include "core/reclamation/write_declarations.h"

namespace rackpool {

// Thread-safe. Lock order: `sample_mutex_`, `mutex_`.
class ByteQuota {
  // An admitted charge that a sample of the index would miss.
  struct PendingWrite {
    std::uint64_t tenant_hash;
    std::uint64_t bytes;
    // The part of the charge that has only replaced other blocks.
    TenantBytes credit{};
  };
  using PendingWrites = std::vector<PendingWrite>;

 public:
  struct Charge {
    std::string_view tenant;
    // The sum of the blocks, and the largest of them.
    std::uint64_t bytes;
    std::uint64_t max_block_bytes;
    // Such a call takes and waits for only samples with a bounded number of round trips.
    bool is_in_section;
    // Whether a refusal must rest on a sample from the same call, so that an erase takes effect at
    // once. Outside a section, the call then also waits up to a lease for pending writes to end.
    bool confirms_refusal = true;
  };

  // A session's access to the quota. One thread uses it at a time.
  class Writer {
   public:
    explicit Writer(ByteQuota& quota, std::uint64_t reserved_bytes = 0)
        : quota_(quota), reserved_bytes_(reserved_bytes), generation_(quota.generation_.load()) {}
    Writer(const Writer&) = delete;
    ~Writer() { end_writes(); }

    // Returns whether the tenant may write the blocks, and then counts them.
    [[nodiscard]] bool admit_write(const Charge& charge) {
      if (!quota_.is_enabled_.load(std::memory_order_relaxed)) return true;
      if (generation_ != quota_.generation_.load() || reserved_bytes_ < charge.bytes)
        renew_reservation(charge.bytes);
      reserved_bytes_ -= charge.bytes;
      return (!quota_.needs_sample() && !quota_.is_large(charge) &&
              quota_.tracked_mask_.load(std::memory_order_relaxed) == 0) ||
             quota_.admit_tracked_write(charge, pending_);
    }
    // Declares that an admitted block of `bytes` has replaced one of `replaced_bytes`. Only the
    // growth then brings the next sample closer. A shrinkage earns nothing, because other nodes may
    // use that room too.
    void credit_overwrite(std::string_view tenant, std::uint64_t bytes,
                          std::uint64_t replaced_bytes) {
      const std::uint64_t credit_bytes = std::min(bytes, replaced_bytes);
      reserved_bytes_ += credit_bytes;
      if (!pending_.empty()) quota_.credit_pending(tenant, credit_bytes, pending_);
    }
    // Declares that each admitted block is in the index, or never will be.
    void end_writes() {
      if (reserved_bytes_ > 2 * quota_.reservation_bytes_)
        quota_.return_bytes(std::exchange(reserved_bytes_, 0));
      if (!pending_.empty()) quota_.release_pending(pending_);
    }

   private:
    // Ensures that at least `min_bytes` are reserved from the latest sample's budget.
    void renew_reservation(std::uint64_t min_bytes);

    ByteQuota& quota_;
    // Its part of what the node may write before the next sample. It spares most calls a write to a
    // shared counter.
    std::uint64_t reserved_bytes_;
    // The quota's generation in which `reserved_bytes_` is valid, and the bytes reserved in it.
    std::uint64_t generation_;
    std::uint64_t total_reserved_bytes_ = 0;
    PendingWrites pending_;
  };

  ByteQuota(Port& port, const Layout& layout, Runtime& runtime, SegmentTable& table);

  // Admits every write from now on.
  void disable() { is_enabled_.store(false); }
  [[nodiscard]] std::uint64_t get_sample_count() const { return sample_count_.load(); }

 private:
  enum class Decision {
    admitted,
    // The charge fits only if some pending writes fail, or are counted twice.
    contended,
    refused,
  };

  struct Sample {
    double quota_bytes = 0;
    // Whether it has read the index. Otherwise `default_usage` bounds the usage of every tenant.
    bool has_tenants = false;
    TenantBytes default_usage;
    std::unordered_map<std::uint64_t, TenantBytes> usages;
    PeerDeclarations declarations;
    // The margin for the error of a coarse sample of the index. Zero at the maximum precision.
    double margin_bytes = 0;

    // Only such a sample can refuse a charge.
    [[nodiscard]] bool is_precise() const { return has_tenants && margin_bytes == 0; }
  };

  // The latest sample that a thread inside a read section has taken for all such threads. Guarded
  // by `mutex_`.
  struct SharedSample {
    std::uint64_t started_count = 0;
    // The start time and the output of the latest load. The output expires if that load throws.
    TimePoint start_time{};
    std::weak_ptr<const Sample> latest_output;
    // `number` is the value of `started_count` during the load of `sample`.
    std::uint64_t number = 0;
    std::shared_ptr<const Sample> sample;
  };

  struct Account {
    // With what this node has admitted since the sample.
    TenantBytes usage;
    // What this node may write for the tenant before the next sample.
    double budget_bytes;
    // Of this node's writes that were pending during the sample.
    double unsampled_bytes = 0;
  };

  void reserve_bytes(std::uint64_t bytes);
  void return_bytes(std::uint64_t bytes);
  [[nodiscard]] bool needs_sample() const { return needs_sample_.load(std::memory_order_relaxed); }
  [[nodiscard]] bool is_large(const Charge& charge) const {
    return charge.bytes > layout_.geometry.get_segment_bytes();
  }
  bool admit_tracked_write(const Charge& charge, PendingWrites& pending);
  // As `add_charge`, but takes a new sample where that is needed.
  Decision decide_charge(const Charge& charge, PendingWrites& pending);
  // Decides on the latest sample, and on what this node has admitted since.
  Decision add_charge(const Charge& charge, PendingWrites& pending);
  // Declares `charge`, which is the last of `pending`. Removes it again and returns false unless it
  // fits beside the declarations of other nodes.
  bool confirm_charge(const Charge& charge, PendingWrites& pending);
  void credit_pending(std::string_view tenant, std::uint64_t bytes, PendingWrites& pending) const;
  void release_pending(PendingWrites& pending);
  // Unless `needs_tenants`, it reads the index only if the values of all tenants together may have
  // reached the quota of one, and at the maximum precision only if a tenant is near its quota.
  [[nodiscard]] Sample load_sample(bool is_in_section, bool needs_tenants);
  // Returns a sample that has begun during the call. Concurrent calls share it. Whatever the number
  // of threads, each waits for at most one load and `renew_deadline / kLoadIntervalDivisor`.
  [[nodiscard]] std::shared_ptr<const Sample> load_shared_sample(bool needs_tenants);
  // Needs `sample_mutex_`.
  void update_sample(bool is_in_section, bool needs_tenants);
  // Needs `mutex_`.
  [[nodiscard]] double get_budget_bytes(const TenantBytes& usage) const;

  Port& port_;
  const Layout& layout_;
  Runtime& runtime_;
  SegmentTable& table_;
  // The most that a session reserves at a time for smaller charges.
  const std::uint64_t reservation_bytes_;
  const double min_budget_bytes_;
  const double max_budget_bytes_;
  std::atomic<bool> is_enabled_;
  std::atomic<bool> needs_sample_{true};
  // Rises after each sample has renewed the budget, which voids all earlier reservations.
  std::atomic<std::uint64_t> generation_{0};
  // Has the bit of each tenant whose writes must be added to its account.
  std::atomic<std::uint64_t> tracked_mask_{0};

  // What sessions may reserve before the next sample.
  alignas(kLineBytes) std::atomic<std::int64_t> unreserved_bytes_{0};
  // Its value after the latest sample.
  std::atomic<std::int64_t> max_unreserved_bytes_{0};
  // The number of samples that have begun.
  std::atomic<std::uint64_t> sample_count_{0};
  // See PeerDeclarations.
  std::atomic<std::uint64_t> idle_declaration_count_{0};
  Mutex sample_mutex_;
  // Whether the latest sample is precise. Guarded by `sample_mutex_`.
  bool has_precise_sample_ = false;
  // Without and with `needs_tenants`.
  std::array<SharedSample, 2> shared_samples_;
  // Notified after each load of a shared sample.
  EventCount shared_sample_event_{runtime_};

  // Guards all below.
  Mutex mutex_;
  double quota_bytes_;
  std::unordered_map<std::uint64_t, Account> accounts_;
  // By tenant: the bytes of pending writes, and of those that were pending at any time since the
  // latest sample began.
  BytesByTenant pending_bytes_;
  BytesByTenant unsampled_bytes_;
  OwnDeclaration own_declaration_{port_, layout_};
  // Of the latest sample.
  PeerDeclarations peer_declarations_;
  double margin_bytes_ = 0;
  // For a tenant that has none in `accounts_`.
  Account default_account_{};
};

}  // namespace rackpool
