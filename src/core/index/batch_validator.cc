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
  update_stripes();
}

bool BatchValidator::validate_pass(const TransactionTrace& pass) {
  const TransactionTrace previous = std::exchange(previous_pass_, pass);
  if (is_pass_valid(pass, previous.counts, previous.digest)) return true;
  const bool may_have_overwrite = update_stripes();
  return !may_have_overwrite && pass.digest == previous.digest;
}

bool BatchValidator::update_stripes() {
  const OverwriteStripes previous_stripes =
      std::exchange(stripes_, TransactionTable(port_, layout_).load_overwrite_stripes());
  const auto [commit_count, overwrite_count] = previous_pass_.counts;
  if (std::min({commit_count, overwrite_count, std::ranges::min(stripes_)}) < kMinChangeCount)
    TransactionTable(port_, layout_).repair_counts(runtime_.get_random());
  const OverwriteStripes previous_digests = std::exchange(digests_, {});
  // A key that two passes miss may have had a value between them.
  const Version absent{0, ++pass_count_};
  KeyHasher hasher(layout_, ObjectKind::value);
  for (const Lookup& lookup : lookups_) {
    const Version version = lookup.result ? lookup.result->version : absent;
    digests_[get_stripe_index(hasher.hash_key(lookup.key))] +=
        mix_bits(mix_bits(version.writer) + version.sequence);
  }
  for (std::size_t index = 0; index < stripes_.size(); ++index) {
    if (may_have_risen(previous_stripes[index], stripes_[index]) &&
        digests_[index] != previous_digests[index])
      return true;
  }
  return false;
}

}  // namespace rackpool
