// Checks the signs of damage that no key's history can judge: a scan or a checksum mismatch, which
// names no key, and a `corrupt` read of a key that has no history. Each needs an exposed value,
// which was in its writer's fault box when that issued wild stores.
#pragma once

#include <deque>
#include <unordered_map>
#include <vector>

#include "qualification/torture/checks/report.h"
#include "qualification/torture/checks/timeline.h"

namespace rackpool::torture {

struct ExposedValue {
  Record write;
  Timestamp superseded_by = kMaxTimestamp;
};

class DamageChecker {
 public:
  void add_exposed_value(const ExposedValue& value) {
    exposed_values_.emplace(value.write.subject, value);
  }
  // `write` counts as exposed or not once the watermark has passed `decision_time`.
  void add_unrecorded_write(const Record& write, Timestamp decision_time) {
    pending_writes_.emplace_back(decision_time, write);
  }
  // `record` is the audit of a `corrupt` scan, a checksum_mismatch or an unrecorded_corrupt_read.
  void add_damage(const Record& record) { damage_records_.push_back(record); }

  void advance(Timestamp watermark, const Timeline& timeline);
  // Every exposed value has been added.
  void finish(const Timeline& timeline, Duration lease_duration, Report& report) const;

 private:
  // By key index.
  std::unordered_multimap<std::uint64_t, ExposedValue> exposed_values_;
  std::deque<std::pair<Timestamp, Record>> pending_writes_;
  std::vector<Record> damage_records_;
};

}  // namespace rackpool::torture
