// Checks that the calls on one key are linearizable, in O(n log n) time and bounded memory.
//
// Every published value has a unique id, so each read names its write. A value is then current for
// one period, which began by `earliest_end` of the calls that name it and lasted until at least
// their `latest_start`. The history is linearizable only if (after Gibbons and Korach):
//
// 1. No read ends before its write starts.
// 2. A value has at most one conditional successor, and no call on it starts after a call on that
//    successor ended. Such a chain counts as one period.
// 3. No period lies inside, or overlaps, the time during which another must have been current.
// 4. Each call that saw "absent", "present" or a conflict has a possible cause that nothing had
//    superseded.
// 5. Each insert consumes an absence of its own, and each erase a value of its own.
//
// Each rule is necessary, so there is no false violation. Rules 1 to 3 are also sufficient for
// histories of reads and puts; journal/decisions/torture-checker.md measures the rest.
#pragma once

#include <optional>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "qualification/torture/checks/damage_checker.h"
#include "qualification/torture/checks/report.h"
#include "qualification/torture/checks/timeline.h"

namespace rackpool::torture {

struct Violation {
  Check check;
  std::string description;
};

class RegisterChecker {
 public:
  // `call` is a read, put, insert, replace or erase.
  void add_call(const Record& call) { pending_calls_.push_back(call); }

  // Checks all that can be decided, given that every call that started before `watermark` has been
  // added, and forgets what no later call can refer to. Returns the first violation.
  [[nodiscard]] std::optional<Violation> advance(Timestamp watermark, const Timeline& timeline);

  // Returns the exposed values that were forgotten since the previous call. The last watermark
  // forgets all.
  [[nodiscard]] std::vector<ExposedValue> take_exposed_values() {
    return std::exchange(exposed_values_, {});
  }

  // Whether a later watermark can decide more without a further call.
  [[nodiscard]] bool has_undecided_calls() const { return has_undecided_calls_; }
  [[nodiscard]] std::size_t get_retained_count() const {
    return pending_calls_.size() + periods_.size() + observations_.size();
  }

 private:
  // The time for which a value is current, or for which the key is absent after an erase.
  struct Period {
    Record write;
    Timestamp latest_start;
    Timestamp earliest_end;
    // False while the write's outcome is unknown and no call has seen its effect.
    bool is_certain;
    // A replace expects a value that was superseded before it started, or that has no write yet.
    bool is_predecessor_missing = false;
    // The earliest end of a conflict which shows that this period was over.
    Timestamp ended_by = kMaxTimestamp;
    // Set by link_chains.
    Period* successor = nullptr;
    bool has_predecessor = false;

    [[nodiscard]] bool is_value() const { return write.kind != RecordKind::erase; }
    [[nodiscard]] Timestamp get_last_time() const { return std::max(latest_start, earliest_end); }
  };
  class Precedence;
  using Finding = std::optional<std::string>;

  void admit_writes(Timestamp watermark, const Timeline& timeline);
  [[nodiscard]] Finding admit_reads(Timestamp watermark, const Timeline& timeline);
  [[nodiscard]] Finding admit_value_read(const Record& read);
  [[nodiscard]] Finding admit_conflict(const Record& replace);
  [[nodiscard]] Finding link_chains(Timestamp watermark);
  [[nodiscard]] Finding check_zones() const;
  [[nodiscard]] std::optional<Violation> check_causes(const Timeline& timeline) const;
  [[nodiscard]] Finding check_consumers(RecordKind kind, Timestamp watermark) const;
  // Whether a wild store may have reached any of the key's values before `time`.
  [[nodiscard]] bool has_exposed_value(Timestamp time, const Timeline& timeline) const;
  [[nodiscard]] bool has_damaged_cause(const Record& call, const Precedence& precedence,
                                       const Timeline& timeline) const;
  [[nodiscard]] Timestamp find_overlap_start(Timestamp time) const;
  void forget_superseded(Timestamp watermark, const Timeline& timeline);
  [[nodiscard]] std::string describe_periods(Timestamp start, Timestamp end) const;

  std::vector<Record> pending_calls_;
  // By value id. Erases get ids of their own.
  std::unordered_map<std::uint64_t, Period> periods_;
  // Calls that saw only whether the key was present.
  std::vector<Record> observations_;
  std::vector<ExposedValue> exposed_values_;
  // Periods that were superseded before this time are forgotten.
  Timestamp retention_start_ = kMinTimestamp;
  std::uint64_t erase_count_ = 0;
  bool has_undecided_calls_ = false;
  bool has_forgotten_exposed_value_ = false;
};

}  // namespace rackpool::torture
