// Corrects the tenant table from the index, in steps. Nothing waits for it.
//
// Invariants:
// 1. One node counts at a time. Another begins only after that node's revocation.
// 2. A count changes by the least amount that makes it agree with the scan at the scan's start or
//    at its end. Without concurrent changes it thus becomes exact.
// 3. Each change that overlaps a recount requests another, so the counts are exact after the first
//    recount without one. The pause before it grows with the index.
// 4. A recount stores each quota that differs from its record; see core/quota/quota_record.h.
#pragma once

#include <unordered_map>

#include "core/index/damage_reporter.h"
#include "core/index/object_reader.h"
#include "core/membership/section_table.h"
#include "core/quota/tenant_table.h"

namespace rackpool {

// One thread uses it at a time.
class TenantRecount {
 public:
  // A healthy node adds a change to the table within `flush_interval`.
  TenantRecount(Port& port, const Layout& layout, Runtime& runtime, TenantTable& table,
                SectionTable& sections, const DamageReporter& damage, Duration flush_interval);

  // Continues this node's recount, or begins one if `may_begin` and the pool needs it. It takes a
  // few round trips, and returns the time until the next step.
  [[nodiscard]] Duration run_step(bool may_begin);

 private:
  // A read section loads the headers of up to 8 values in each of these buckets.
  static constexpr std::uint64_t kSectionBucketCount = 64;

  enum class State { idle, scanning, awaiting_changes, correcting };
  using UsageByTenant = std::unordered_map<TenantId, TenantUsage>;

  // Each returns the time until the next step.
  Duration try_begin_recount();
  Duration scan_next_part();
  Duration plan_corrections();
  Duration apply_corrections();

  [[nodiscard]] bool is_revoked(Incarnation incarnation);
  // Returns the counts of the table's `entries`, after it has reset the damaged and the duplicate
  // ones.
  UsageByTenant repair_table(std::span<const TenantTable::Entry> entries);
  // Adds the values of `buckets` to `scanned_`, inside one read section.
  void count_buckets(const BucketArray& buckets);
  // `object` is the whole record that `slot` of `buckets` has referenced.
  void restore_quota(const BucketArray& buckets, Slot slot, Bytes object);

  Port& port_;
  const Layout& layout_;
  Runtime& runtime_;
  TenantTable& table_;
  SectionTable& section_table_;
  const DamageReporter& damage_;
  const Duration flush_interval_;

  State state_ = State::idle;
  TimePoint next_step_time_{};
  // When the deferred recount that this node has seen requested may begin.
  std::optional<TimePoint> deferred_time_;
  std::optional<SectionStack> sections_;
  std::uint64_t next_bucket_ = 0;
  // Whether the scan has missed a value behind a transaction's marker.
  bool has_missed_values_ = false;
  UsageByTenant initial_counts_;
  UsageByTenant scanned_;
  std::vector<TenantTable::Change> corrections_;

  // Scratch for one section.
  std::array<std::uint64_t, kSectionBucketCount * kWordsPerLine> words_{};
  std::vector<Slot> slots_;
  std::vector<CachedLoad> loads_;
  std::vector<PrefixBuffer> prefixes_;
};

}  // namespace rackpool
