#include "core/index/absence_validator.h"

#include <algorithm>
#include <bitset>
#include <utility>

#include "core/base/errors.h"

namespace rackpool {

AbsenceValidator::AbsenceValidator(Port& port, const Layout& layout, Runtime& runtime,
                                   std::span<const Lookup> lookups, OverwriteStripes& stripes)
    : port_(port), layout_(layout), runtime_(runtime), lookups_(lookups), stripes_(stripes) {
  std::ignore = validate_pass();
}

AbsenceValidator::Outcome AbsenceValidator::validate_pass() {
  std::bitset<std::tuple_size_v<OverwriteStripes>> absent_stripes;
  std::uint64_t digest = 0;
  KeyHasher hasher(layout_, ObjectKind::value);
  for (std::size_t index = 0; index < lookups_.size(); ++index) {
    if (!has_error(lookups_[index].result, ErrorCode::not_found)) continue;
    absent_stripes.set(get_stripe_index(hasher.hash_key(lookups_[index].key)));
    digest += mix_bits(index + 1);
  }
  const bool has_changed = std::exchange(previous_digest_, digest) != digest;
  if (absent_stripes.none()) return Outcome::valid;

  const TransactionTable table(port_, layout_);
  const OverwriteStripes initial_stripes =
      std::exchange(earlier_stripes_, std::exchange(stripes_, table.load_overwrite_stripes()));
  if (has_changed) return Outcome::changed;
  // A read-only pool executes no erase, and may have lost its stripes for good.
  if (port_.get_shard_loss() != nullptr) return Outcome::valid;
  if (std::ranges::min(stripes_) < kMinChangeCount) table.repair_counts(runtime_.get_random());
  for (std::size_t index = 0; index < stripes_.size(); ++index) {
    if (absent_stripes[index] && may_have_risen(initial_stripes[index], stripes_[index]))
      return Outcome::unconfirmed;
  }
  return Outcome::valid;
}

}  // namespace rackpool
