#include "core/index/batch_validator.h"

#include <algorithm>
#include <utility>

namespace rackpool {

BatchValidator::BatchValidator(Port& port, const Layout& layout, Runtime& runtime,
                               std::span<const Lookup> lookups, const TransactionTrace& first_pass)
    : port_(port),
      layout_(layout),
      runtime_(runtime),
      lookups_(lookups),
      previous_pass_(first_pass) {
  visit_tenants(
      layout, lookups, [](const Lookup& lookup) { return lookup.key.tenant; },
      [this](const TenantSignature& tenant) {
        tenants_ |= tenant.get_bits();
        const std::size_t index = tenant.get_group(CommitGroup::kCount);
        first_group_index_ = std::min(first_group_index_, index);
        end_group_index_ = std::max(end_group_index_, index + 1);
      });
  update_stripes();
}

OverwriteStripes BatchValidator::load_stripes() {
  const TransactionTable table(port_, layout_);
  const std::span groups = std::span(groups_).first(end_group_index_).subspan(first_group_index_);
  const OverwriteStripes stripes = table.load_overwrite_stripes(first_group_index_, groups);
  commit_count_ = stripes.counts.commit_count;
  const auto has_lost_count = [](const CommitGroup& group) {
    return std::ranges::min(group.stripes) < kMinChangeCount;
  };
  if (stripes.has_lost_count() || std::ranges::any_of(groups, has_lost_count))
    table.repair_counts(runtime_.get_random());
  return stripes;
}

void BatchValidator::reload_commit_stripes() { load_stripes(); }

bool BatchValidator::validate_pass(const TransactionTrace& pass) {
  const TransactionTrace previous = std::exchange(previous_pass_, pass);
  if (is_pass_valid(pass, previous.counts, previous.digest)) return true;
  const std::uint64_t earlier_count = commit_count_;
  const CommitGroups earlier_groups = groups_;
  const bool may_have_overwrite = update_stripes();
  bool has_commits = has_unattributed_change(earlier_count, commit_count_);
  if (has_commits) tenants_ = kAllTenants;
  for (std::size_t index = first_group_index_; index < end_group_index_; ++index) {
    has_commits |= may_stripes_have_risen(earlier_groups[index].stripes.data(),
                                          groups_[index].stripes.data(), tenants_);
  }
  return (!has_commits && !pass.pending_slot) ||
         (!may_have_overwrite && pass.digest == previous.digest);
}

bool BatchValidator::update_stripes() {
  const OverwriteStripes previous_stripes = std::exchange(stripes_, load_stripes());
  const KeyStripes previous_digests = std::exchange(digests_, {});
  // A key that two passes miss may have had a value between them.
  const Version absent{0, ++pass_count_};
  KeyHasher hasher(layout_, ObjectKind::value);
  for (const Lookup& lookup : lookups_) {
    const Version version = lookup.result ? lookup.result->version : absent;
    digests_[get_stripe_index(hasher.hash_key(lookup.key))] +=
        mix_bits(mix_bits(version.writer) + version.sequence);
  }
  for (std::size_t index = 0; index < digests_.size(); ++index) {
    if (may_have_risen(previous_stripes.keys[index], stripes_.keys[index]) &&
        digests_[index] != previous_digests[index])
      return true;
  }
  return false;
}

}  // namespace rackpool
