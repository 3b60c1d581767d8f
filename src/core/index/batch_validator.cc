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
      [this](const TenantSignature& tenant) { tenants_ |= tenant.get_bits(); });
  update_stripes();
  commit_stripes_ = stripes_;
}

void BatchValidator::reload_commit_stripes() {
  commit_stripes_ = TransactionTable(port_, layout_).load_overwrite_stripes();
}

bool BatchValidator::validate_pass(const TransactionTrace& pass) {
  const TransactionTrace previous = std::exchange(previous_pass_, pass);
  if (is_pass_valid(pass, previous.counts, previous.digest)) return true;
  const bool may_have_overwrite = update_stripes();
  const OverwriteStripes earlier = std::exchange(commit_stripes_, stripes_);
  const bool is_unattributed =
      has_unattributed_change(earlier.counts.commit_count, stripes_.counts.commit_count);
  if (is_unattributed) tenants_ = kAllTenants;
  const bool has_commits =
      is_unattributed ||
      stripes_.may_have_risen_since(earlier, OverwriteStripes::kFirstCommitStripe, tenants_);
  return (!has_commits && !pass.pending_slot) ||
         (!may_have_overwrite && pass.digest == previous.digest);
}

bool BatchValidator::update_stripes() {
  const OverwriteStripes previous_stripes =
      std::exchange(stripes_, TransactionTable(port_, layout_).load_overwrite_stripes());
  if (stripes_.has_lost_count())
    TransactionTable(port_, layout_).repair_counts(runtime_.get_random());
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
