#include "qualification/torture/checks/mismatch_checker.h"

#include <algorithm>

namespace rackpool::torture {

void MismatchChecker::add_wild_store(const Record& store) {
  Timestamp& time = first_store_times_.try_emplace(store.value, store.start).first->second;
  time = std::min(time, store.start);
  first_store_time_ = std::min(first_store_time_, store.start);
}

void MismatchChecker::advance(Timestamp watermark, DamageChecker& damage, Report& report) {
  std::erase_if(pending_mismatches_, [&](const Record& mismatch) {
    if (has_wild_store(mismatch)) return true;
    if (mismatch.end >= watermark) return false;
    // A damaged value keeps its damage when it is moved to another offset.
    if (mismatch.variant != 0 && first_store_time_ <= mismatch.end) {
      damage.add_damage(mismatch);
      return true;
    }
    report.add_violation(Check::checksum_mismatch, "no wild store explains a checksum mismatch: " +
                                                       describe_record(mismatch));
    return true;
  });
}

bool MismatchChecker::has_wild_store(const Record& mismatch) const {
  return std::any_of(
      first_store_times_.lower_bound(mismatch.value),
      first_store_times_.lower_bound(std::max(mismatch.value, mismatch.value + mismatch.expected)),
      [&](const auto& entry) { return entry.second <= mismatch.end; });
}

}  // namespace rackpool::torture
