#include "core/index/absence_validator.h"

#include <algorithm>
#include <utility>

#include "core/base/errors.h"

namespace rackpool {

EraseDetector::EraseDetector(const Port& port, const Layout& layout,
                             const OverwriteStripes& earlier, const OverwriteStripes& later)
    : layout_(layout),
      earlier_(earlier),
      later_(later),
      is_read_only_(port.get_shard_loss() != nullptr),
      hasher_(layout, ObjectKind::value) {}

bool EraseDetector::may_have_erased(const Key& key) {
  // A read-only pool executes no erase, and may have lost its stripes for good.
  if (is_read_only_) return false;
  if (std::exchange(tenant_, key.tenant) != key.tenant) {
    const TenantSignature tenant(layout_, key.tenant);
    const std::size_t first_index = OverwriteStripes::get_first_erase_stripe(tenant);
    may_tenant_have_erased_ = may_stripes_have_risen(
        &earlier_.erases[first_index], &later_.erases[first_index], tenant.get_bits());
  }
  const std::size_t index = get_stripe_index(hasher_.hash_key(key));
  return may_tenant_have_erased_
             ? may_have_risen(earlier_.keys[index], later_.keys[index])
             : has_unattributed_change(earlier_.keys[index], later_.keys[index]);
}

OverwriteStripes load_erase_stripes(Port& port, const Layout& layout, Runtime& runtime) {
  const TransactionTable table(port, layout);
  const OverwriteStripes stripes = table.load_overwrite_stripes();
  if (stripes.has_lost_count() && port.get_shard_loss() == nullptr)
    table.repair_counts(runtime.get_random());
  return stripes;
}

AbsenceValidator::AbsenceValidator(Port& port, const Layout& layout, Runtime& runtime,
                                   std::span<const Lookup> lookups, OverwriteStripes& stripes)
    : port_(port), layout_(layout), runtime_(runtime), lookups_(lookups), stripes_(stripes) {
  std::ignore = validate_pass();
}

AbsenceValidator::Outcome AbsenceValidator::validate_pass() {
  const auto is_absent = [](const Lookup& lookup) {
    return has_error(lookup.result, ErrorCode::not_found);
  };
  bool has_absent_key = false;
  std::uint64_t digest = 0;
  for (std::size_t index = 0; index < lookups_.size(); ++index) {
    if (!is_absent(lookups_[index])) continue;
    has_absent_key = true;
    digest += mix_bits(index + 1);
  }
  const bool has_changed = std::exchange(previous_digest_, digest) != digest;
  if (!has_absent_key) return Outcome::valid;

  const OverwriteStripes initial_stripes = std::exchange(
      earlier_stripes_, std::exchange(stripes_, load_erase_stripes(port_, layout_, runtime_)));
  if (has_changed) return Outcome::changed;
  EraseDetector erases(port_, layout_, initial_stripes, stripes_);
  const bool is_unconfirmed = std::ranges::any_of(lookups_, [&](const Lookup& lookup) {
    return is_absent(lookup) && erases.may_have_erased(lookup.key);
  });
  return is_unconfirmed ? Outcome::unconfirmed : Outcome::valid;
}

}  // namespace rackpool
