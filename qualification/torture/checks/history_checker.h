// Checks a history against every promise, slice by slice.
#pragma once

#include <map>
#include <set>
#include <unordered_map>
#include <unordered_set>

#include "qualification/torture/checks/lock_checker.h"
#include "qualification/torture/checks/mismatch_checker.h"
#include "qualification/torture/checks/register_checker.h"
#include "qualification/torture/checks/report.h"
#include "qualification/torture/checks/timeline.h"
#include "qualification/torture/history/history_merger.h"

namespace rackpool::torture {

// No call waits for anything that takes this long; the longest timeout is 10 s.
inline constexpr Duration kMaxCallDuration = std::chrono::seconds(20);

class HistoryChecker {
 public:
  // Watermarks must not decrease.
  void add_slice(const HistorySlice& slice);
  void add_external_fault(const Fault& fault);
  // Decides all that remains. The history must be complete.
  [[nodiscard]] Report finish();

  [[nodiscard]] const Report& get_report() const { return report_; }

 private:
  void add_event(const Record& event);
  void check_outcome(const Record& call);
  void count_call(const Record& call);
  void dispatch_call(const Record& call);
  void check_load(const Record& load);
  void advance_registers(Timestamp watermark);
  void advance_locks(Timestamp watermark);

  using LockName = std::pair<std::uint8_t, std::uint64_t>;

  Report report_;
  Timeline timeline_;
  MismatchChecker mismatches_;
  DamageChecker damage_;
  Duration lease_duration_ = std::chrono::seconds(2);
  Timestamp first_progress_ = kMaxTimestamp;
  Timestamp last_progress_ = kMinTimestamp;
  Timestamp last_scribble_time_ = kMinTimestamp;
  // Calls that started at or after the watermark.
  std::vector<Record> early_calls_;
  std::unordered_map<std::uint64_t, RegisterChecker> registers_;
  std::unordered_set<std::uint64_t> changed_keys_;
  // A key is reported once; its later calls would repeat the violation.
  std::unordered_set<std::uint64_t> failed_keys_;
  std::map<LockName, LockChecker> locks_;
  std::set<LockName> changed_locks_;
  // By source, the loads that a later one could overlap.
  std::unordered_map<std::uint64_t, std::vector<Record>> running_loads_;
};

}  // namespace rackpool::torture
