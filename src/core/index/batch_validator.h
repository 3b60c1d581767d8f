// Decides whether a pass over a batch of lookups has seen all or none of each transaction.
//
// A pass that has seen a part of one has read a key after a commit during the pass. So:
//
// 1. The commit count and a commit stripe of the key's tenant have risen, or the pass has met the
//    transaction's pending marker.
// 2. That key has an atomic version that the previous pass did not find, or its atomic version has
//    been overwritten during the pass.
// 3. In the second case the overwrite count and the key's stripe have risen, and the key is absent
//    or has another version than in the previous pass.
//
// A pass is valid if one of these is false. See journal/decisions/atomic-publish.md.
#pragma once

#include "core/index/index_reader.h"
#include "core/index/transaction_table.h"

namespace rackpool {

// Applies the rules that need no stripes. `earlier_counts` were loaded before the pass began.
[[nodiscard]] inline bool is_pass_valid(const TransactionTrace& pass, ChangeCounts earlier_counts,
                                        std::uint64_t previous_digest = 0) {
  const bool has_commits = may_have_risen(earlier_counts.commit_count, pass.counts.commit_count);
  const bool has_overwrites =
      may_have_risen(earlier_counts.overwrite_count, pass.counts.overwrite_count);
  if (RACKPOOL_MUTANT(skip_batch_confirmation)) return true;
  if (RACKPOOL_MUTANT(confirm_by_count_alone) && !has_commits) return true;
  return (!has_commits && !pass.pending_slot) ||
         (!has_overwrites && pass.digest == previous_digest);
}

// Applies all rules to the repetitions of one batch.
class BatchValidator {
 public:
  // `lookups` hold the results of `first_pass`, and later those of each repetition.
  BatchValidator(Port& port, const Layout& layout, Runtime& runtime,
                 std::span<const Lookup> lookups, const TransactionTrace& first_pass);

  // The tenants whose commits can invalidate a pass.
  [[nodiscard]] TenantFilter get_tenants() const { return tenants_; }
  // Call it before a pass, so that commits since the previous one do not invalidate it.
  void reload_commit_stripes();
  [[nodiscard]] bool validate_pass(const TransactionTrace& pass);

 private:
  using CommitGroups = std::array<CommitGroup, CommitGroup::kCount>;

  // Also sets `commit_count_` and `groups_`, and repairs the counts that have lost their memory.
  OverwriteStripes load_stripes();
  // Returns whether a key that may have changed lies in a stripe that may have risen.
  bool update_stripes();

  Port& port_;
  const Layout& layout_;
  Runtime& runtime_;
  std::span<const Lookup> lookups_;
  TransactionTrace previous_pass_;
  std::uint64_t pass_count_ = 0;
  TenantFilter tenants_ = 0;
  // The indexes of those tenants' commit groups, as a range.
  std::size_t first_group_index_ = CommitGroup::kCount;
  std::size_t end_group_index_ = 0;
  OverwriteStripes stripes_{};
  // The latest that were loaded before the next pass.
  std::uint64_t commit_count_ = 0;
  CommitGroups groups_{};
  // For each key stripe, a hash of the versions of its keys.
  KeyStripes digests_{};
};

}  // namespace rackpool
