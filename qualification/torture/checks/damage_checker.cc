#include "qualification/torture/checks/damage_checker.h"

#include <algorithm>

namespace rackpool::torture {

void DamageChecker::advance(Timestamp watermark, const Timeline& timeline) {
  for (; !pending_writes_.empty() && pending_writes_.front().first < watermark;
       pending_writes_.pop_front()) {
    const Record& write = pending_writes_.front().second;
    if (timeline.is_damage_possible(write, kMaxTimestamp)) add_exposed_value({write});
  }
}

void DamageChecker::finish(const Timeline& timeline, Duration lease_duration,
                           Report& report) const {
  // A read section keeps a superseded value readable, and a node may be paused before it reports.
  const auto get_start = [&](const Record& damage) {
    const bool is_mismatch = damage.kind == RecordKind::checksum_mismatch;
    return damage.start - (is_mismatch ? 2 * lease_duration.count() : 0);
  };
  // A writer that supersedes a destroyed header reports a mismatch, and leaves the slot in place.
  // That slot keeps its pool offset until it is cleaned, and then has the offset 0.
  const auto may_have_left_slot = [&](const ExposedValue& value, const Record& later) {
    const bool has_offset = later.kind == RecordKind::checksum_mismatch && later.value != 0;
    return std::ranges::any_of(damage_records_, [&](const Record& damage) {
      return damage.kind == RecordKind::checksum_mismatch &&
             (!has_offset || damage.value == later.value) &&
             get_start(damage) <= value.superseded_by &&
             timeline.is_damage_possible(value.write, damage.end);
    });
  };
  for (const Record& damage : damage_records_) {
    const bool is_mismatch = damage.kind == RecordKind::checksum_mismatch;
    const auto [begin, end] = damage.kind == RecordKind::unrecorded_corrupt_read
                                  ? exposed_values_.equal_range(damage.subject)
                                  : std::pair(exposed_values_.begin(), exposed_values_.end());
    const bool is_explained = std::any_of(begin, end, [&](const auto& entry) {
      const ExposedValue& value = entry.second;
      return value.write.start <= damage.end &&
             timeline.is_damage_possible(value.write, damage.end) &&
             (value.superseded_by >= get_start(damage) || may_have_left_slot(value, damage));
    });
    if (is_explained) continue;
    report.add_violation(
        is_mismatch ? Check::checksum_mismatch : Check::damage_containment,
        "no current value that a wild store could reach explains: " + describe_record(damage));
  }
}

}  // namespace rackpool::torture
