// Checks that an injected wild store explains each checksum mismatch that a node has reported. The
// library reloads a damaged page, so a stale cache line has no other trace in a history.
#pragma once

#include <map>
#include <vector>

#include "qualification/torture/checks/damage_checker.h"

namespace rackpool::torture {

class MismatchChecker {
 public:
  void add_wild_store(const Record& store);
  void add_mismatch(const Record& mismatch) { pending_mismatches_.push_back(mismatch); }
  // Decides the mismatches before `watermark`. Every earlier wild store has been added.
  void advance(Timestamp watermark, DamageChecker& damage, Report& report);

 private:
  [[nodiscard]] bool has_wild_store(const Record& mismatch) const;

  // By pool offset.
  std::map<std::uint64_t, Timestamp> first_store_times_;
  Timestamp first_store_time_ = kMaxTimestamp;
  std::vector<Record> pending_mismatches_;
};

}  // namespace rackpool::torture
