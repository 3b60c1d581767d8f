// Writes small histories by hand. Times are milliseconds.
#pragma once

#include <gtest/gtest.h>

#include "qualification/torture/checks/history_checker.h"

namespace rackpool::torture {

inline constexpr Timestamp kMillisecond = 1'000'000;

class HistoryTest : public testing::Test {
 protected:
  HistoryTest() {
    records_.push_back({.subject = 8, .value = 2000 * kMillisecond, .kind = RecordKind::header});
  }

  // Node `n` has the incarnation `n + 1`, unless the caller changes the record.
  Record& add_record(RecordKind kind, Timestamp start, Timestamp end, std::uint16_t node = 0,
                     Outcome outcome = Outcome::ok, std::uint64_t value = 0) {
    return records_.emplace_back(Record{.start = start * kMillisecond,
                                        .end = end * kMillisecond,
                                        .incarnation = Incarnation{node + 1U},
                                        .value = value,
                                        .version = value,
                                        .node = node,
                                        .kind = kind,
                                        .outcome = outcome});
  }

  void add_fault(FaultKind kind, std::uint16_t node, Timestamp start, Timestamp end) {
    const std::uint64_t id = records_.size();
    for (const auto& [record_kind, time] :
         {std::pair(RecordKind::fault_began, start), std::pair(RecordKind::fault_ended, end)}) {
      Record& record = add_record(record_kind, time, time, node);
      record.subject = id;
      record.variant = static_cast<std::uint8_t>(kind);
      if (kind != FaultKind::scribble) record.incarnation = Incarnation::none;
    }
  }

  void add_revocation(std::uint16_t node, Timestamp time) {
    add_record(RecordKind::revoked, time - 1, time, node);
  }

  [[nodiscard]] Report check_history() const {
    HistoryChecker checker;
    checker.add_slice({.records = records_});
    return checker.finish();
  }

  void expect_no_violation() const {
    const Report report = check_history();
    EXPECT_EQ(report.count_violations(), 0) << format_table(report);
  }

  void expect_violation(Check check) const {
    Report report = check_history();
    EXPECT_GT(report.get_result(check).violation_count, 0) << format_table(report);
    EXPECT_EQ(report.count_violations(), report.get_result(check).violation_count)
        << format_table(report);
  }

  std::vector<Record> records_;
};

}  // namespace rackpool::torture
