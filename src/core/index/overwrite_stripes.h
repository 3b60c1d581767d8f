// Counts that tell a reader whose keys may have changed. Each starts at kMinChangeCount, or is
// raised to that by the first reader.
//
// - A key stripe rises before an erase of a value whose hash selects it, and before a put or an
//   erase replaces such an atomic version.
// - An erase stripe rises before each erase of a value, and a commit stripe with the commit count.
//   A tenant's group has one of each for each bit of a signature. A writer may raise any of them,
//   and a reader checks all. So a writer can avoid the stripes of a tenant whose reader starves.
// - A writer that raises those adds kAttributedIncrement to the key stripe or the commit count. Any
//   other change, such as that of a node of release 0.3.0, may belong to any tenant.
#pragma once

#include "core/index/tenant_signature.h"
#include "core/index/transaction_format.h"
#include "core/layout/reservation_words.h"

namespace rackpool {

inline constexpr std::uint64_t kAttributedIncrement = std::uint64_t{1} << 24;

// Whether a count may have changed between two loads by anything but kAttributedIncrement.
[[nodiscard]] constexpr bool has_unattributed_change(std::uint64_t earlier, std::uint64_t later) {
  return (later - earlier) % kAttributedIncrement != 0 ||
         std::min(earlier, later) < kMinChangeCount;
}

// Whether one of the stripes that `filter` selects may have risen between two loads of their group.
[[nodiscard]] inline bool may_stripes_have_risen(const std::uint64_t* earlier,
                                                 const std::uint64_t* later, TenantFilter filter) {
  for (; filter != 0; filter &= filter - 1) {
    const int index = std::countr_zero(filter);
    if (may_have_risen(earlier[index], later[index])) return true;
  }
  return false;
}

// As loaded in one round trip, in no particular order.
struct OverwriteStripes {
  static constexpr std::size_t kEraseGroupCount = 8;
  using EraseStripes = std::array<std::uint64_t, kEraseGroupCount * kTenantFilterBits>;

  ChangeCounts counts;
  KeyStripes keys{};
  EraseStripes erases{};

  [[nodiscard]] static std::size_t get_first_erase_stripe(const TenantSignature& tenant) {
    return tenant.get_group(kEraseGroupCount) * kTenantFilterBits;
  }
  [[nodiscard]] bool has_lost_count() const {
    return std::min({counts.commit_count, counts.overwrite_count, std::ranges::min(keys),
                     std::ranges::min(erases)}) < kMinChangeCount;
  }
};

// For each erase group, the tenants whose stripes the erases of other tenants should not raise.
using AvoidedTenants = std::array<TenantFilter, OverwriteStripes::kEraseGroupCount>;

// The words that the transactions of one group of tenants share with its readers.
struct CommitGroup {
  static constexpr std::size_t kCount = 24;

  // As the pause word of the transaction table, for the pauses of single tenants.
  std::uint64_t pause_word = 0;
  std::array<std::uint64_t, kTenantFilterBits> stripes{};
  std::uint64_t unused_word = 0;
};

[[nodiscard]] inline PoolOffset get_erase_stripes_offset(const Layout& layout) {
  return layout.root_extension + kReservationWordsEnd;
}
[[nodiscard]] inline PoolOffset get_commit_group_offset(const Layout& layout,
                                                        std::size_t group_index) {
  return get_erase_stripes_offset(layout) + sizeof(OverwriteStripes::EraseStripes) +
         group_index * sizeof(CommitGroup);
}
[[nodiscard]] inline PoolOffset get_commit_stripe_offset(const Layout& layout,
                                                         std::size_t group_index, int bit_index) {
  return get_commit_group_offset(layout, group_index) + offsetof(CommitGroup, stripes) +
         bit_index * kWordBytes;
}
static_assert(sizeof(OverwriteStripes::EraseStripes) % kLineBytes == 0 &&
              sizeof(CommitGroup) % kLineBytes == 0 &&
              kReservationWordsEnd + sizeof(OverwriteStripes::EraseStripes) +
                      CommitGroup::kCount * sizeof(CommitGroup) <=
                  kRootExtensionBytes);

}  // namespace rackpool
