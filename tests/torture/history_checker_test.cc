// The checks on fences, locks, pages and outcomes reject the histories that break their promise.

#include <gmock/gmock.h>

#include "torture/history_builder.h"

namespace rackpool::torture {
namespace {

class FenceTest : public HistoryTest {
 protected:
  FenceTest() {
    for (std::uint16_t node = 0; node < 2; ++node) add_record(RecordKind::joined, 1, 1, node);
  }

  // Samples the pool for 20 s. It has unrecovered segments until `recovery_time`.
  void add_samples(Timestamp recovery_time = 0) {
    for (Timestamp time = 10; time < 20'000; time += 10) {
      Record& sample = add_record(RecordKind::pool_sample, time, time + 1);
      sample.expected = time < recovery_time ? 1 : 0;
      sample.variant = 1;
    }
  }

  void add_failover(Timestamp start, Timestamp end, Timestamp steal_time = 0) {
    Record& record = add_record(RecordKind::fault_began, start, end);
    record.subject = records_.size() - 1;
    record.variant = static_cast<std::uint8_t>(FaultKind::device);
    record.incarnation = Incarnation::none;
    record.value = steal_time * kMillisecond;
  }
};

TEST_F(FenceTest, AcceptsAndMeasuresTimelyFence) {
  add_samples(2500);
  add_fault(FaultKind::kill, 0, 1000, 1500);
  add_revocation(0, 2100);
  expect_no_violation();
  EXPECT_EQ(check_history().max_fence_time, std::chrono::milliseconds(1100));
  EXPECT_EQ(check_history().max_recovery_time, std::chrono::milliseconds(1501));
}

TEST_F(FenceTest, RejectsLateOrMissingFence) {
  add_samples();
  add_fault(FaultKind::pause, 0, 1000, 4000);
  expect_violation(Check::fence_deadline);
  add_revocation(0, 3010);
  EXPECT_EQ(check_history().get_result(Check::fence_deadline).violation_count, 1);
}

TEST_F(FenceTest, ShortPauseMayOrMayNotFence) {
  add_samples();
  add_fault(FaultKind::pause, 0, 1000, 2100);
  expect_no_violation();
  add_revocation(0, 2150);
  expect_no_violation();
}

TEST_F(FenceTest, RejectsLateRecovery) {
  add_samples(3100);
  add_fault(FaultKind::cut, 0, 1000, 1010);
  add_revocation(0, 2000);
  expect_violation(Check::recovery_deadline);
}

TEST_F(FenceTest, DeadlineRestartsAfterOutageOfWholeRack) {
  add_samples();
  add_fault(FaultKind::kill, 0, 1000, 5000);
  add_fault(FaultKind::whole_rack, 0, 1000, 5000);
  add_record(RecordKind::joined, 5100, 5100, 2);
  add_revocation(0, 7000);
  expect_no_violation();
  records_.pop_back();
  add_revocation(0, 7200);
  EXPECT_EQ(check_history().get_result(Check::fence_deadline).violation_count, 1);
}

TEST_F(FenceTest, FailoverExtendsTheDeadlineByItsDuration) {
  add_samples();
  add_fault(FaultKind::kill, 0, 1000, 5000);
  add_failover(1500, 2000);
  add_revocation(0, 3500);
  expect_no_violation();
  records_.pop_back();
  add_revocation(0, 3600);
  EXPECT_EQ(check_history().get_result(Check::fence_deadline).violation_count, 1);
}

TEST_F(FenceTest, RejectsFailoverOfMoreThanTwoSecondsUnlessAllDevicesRestart) {
  add_failover(1000, 3000);
  add_failover(4000, 6500, /*steal_time=*/500);
  add_fault(FaultKind::pool_restart, 0, 7000, 7900);
  expect_no_violation();
  add_failover(8000, 10'501, /*steal_time=*/500);
  expect_violation(Check::liveness);
  add_fault(FaultKind::pool_restart, 0, 9000, 9500);
  expect_no_violation();
}

TEST_F(FenceTest, RejectsFenceOfHealthyNode) {
  add_samples();
  add_fault(FaultKind::delay, 0, 1000, 1100);
  add_fault(FaultKind::delay, 1, 4000, 5000);
  add_revocation(0, 5000);
  expect_violation(Check::false_fence);
}

TEST_F(FenceTest, AcceptsFenceOfHealthyNodeOnlyDuringStallOfItsHost) {
  add_samples();
  add_record(RecordKind::joined, 1, 1, 2);
  add_revocation(2, 5000);
  add_record(RecordKind::host_stall, 3000, 4900, 0).subject = 4;
  add_record(RecordKind::host_stall, 5001, 6000, 0).subject = 4;
  add_record(RecordKind::host_stall, 4000, 5100, 0).subject = 2;
  add_record(RecordKind::host_stall, 4000, 5100, 3).subject = 5;
  expect_violation(Check::false_fence);
  add_record(RecordKind::host_stall, 4000, 5100, 2).subject = 1;
  expect_no_violation();
  EXPECT_EQ(check_history().host_stall_fence_count, 1);
}

TEST_F(FenceTest, RequiresFenceOfPausedNodeUnlessAllNodesPause) {
  add_samples();
  add_fault(FaultKind::pause, 0, 1000, 4000);
  add_record(RecordKind::attachment_check, 4100, 4101, 0);
  expect_violation(Check::fence_deadline);
  add_fault(FaultKind::whole_rack, 0, 1000, 4000);
  expect_no_violation();
}

TEST_F(FenceTest, SectionAgesOnlyOutsideAPauseOfAllNodes) {
  add_samples();
  add_fault(FaultKind::whole_rack, 0, 1500, 4000);
  add_fault(FaultKind::stuck_reader, 0, 1000, 4100);
  expect_no_violation();
  add_fault(FaultKind::stuck_reader, 1, 1000, 5600);
  expect_violation(Check::fence_deadline);
}

TEST_F(FenceTest, RejectsAnswerAfterRevocation) {
  add_fault(FaultKind::delay, 0, 1000, 2100);
  add_revocation(0, 2000);
  add_record(RecordKind::read, 1990, 2050, 0, Outcome::not_found);
  expect_no_violation();
  add_record(RecordKind::read, 2001, 2002, 0, Outcome::not_found);
  expect_violation(Check::failure_after_fence);
}

TEST_F(FenceTest, RejectsAnswerAfterReportedFence) {
  add_fault(FaultKind::delay, 0, 1000, 2100);
  add_record(RecordKind::attachment_check, 2000, 2001, 0, Outcome::fenced);
  expect_no_violation();
  add_record(RecordKind::put, 2002, 2003, 0, Outcome::ok, 1);
  expect_violation(Check::failure_after_fence);
}

TEST_F(FenceTest, DatesExternalFaultByLastAnswer) {
  add_samples();
  add_record(RecordKind::attachment_check, 1500, 1501);
  for (const Timestamp revocation_time : {3400, 3600}) {
    add_revocation(0, revocation_time);
    HistoryChecker checker;
    checker.add_external_fault({FaultKind::external, 0, Incarnation::none, 1000 * kMillisecond,
                                1000 * kMillisecond, 9000 * kMillisecond, 9000 * kMillisecond});
    checker.add_slice({.records = records_});
    EXPECT_EQ(checker.finish().get_result(Check::fence_deadline).violation_count,
              revocation_time == 3600 ? 1 : 0);
    records_.pop_back();
  }
}

class LockTest : public HistoryTest {
 protected:
  void add_acquisition(Timestamp start, Timestamp end, std::uint16_t node, std::uint64_t token) {
    add_record(RecordKind::lock_acquire, start, end, node,
               token == 0 ? Outcome::timeout : Outcome::ok, token);
  }
};

TEST_F(LockTest, RejectsTwoHolders) {
  add_acquisition(1, 2, 0, 10);
  add_acquisition(3, 6, 1, 11);
  add_record(RecordKind::lock_check, 4, 7, 0, Outcome::ok, 10);
  expect_no_violation();
  add_record(RecordKind::lock_release, 8, 9, 0, Outcome::ok, 10);
  expect_violation(Check::lock_exclusion);
}

TEST_F(LockTest, RejectsTokenThatDoesNotRise) {
  for (const std::uint64_t token : {9, 10}) {
    records_.resize(1);
    add_acquisition(1, 2, 0, 10);
    add_record(RecordKind::lock_release, 3, 4, 0, Outcome::ok, 10);
    add_acquisition(5, 6, 1, token);
    expect_violation(Check::lock_exclusion);
  }
}

TEST_F(LockTest, RejectsLockThatOutlivesItsHolder) {
  add_acquisition(1, 2, 0, 10);
  add_acquisition(3, 4, 1, 0);
  add_revocation(0, 10);
  expect_no_violation();
  add_acquisition(11, 12, 1, 0);
  expect_violation(Check::lock_availability);
}

TEST_F(LockTest, CountsTakeoverFromRevokedHolder) {
  add_acquisition(1, 2, 0, 10);
  add_revocation(0, 10);
  add_acquisition(11, 12, 1, 11);
  EXPECT_EQ(check_history().get_result(Check::lock_availability).case_count, 1);
}

TEST_F(HistoryTest, RejectsOverlappingLoadsOfOnePage) {
  const auto add_load = [&](Timestamp start, Timestamp end, std::uint64_t offset, Outcome outcome) {
    add_record(RecordKind::page_load, start, end, 0, outcome, offset).expected = 4096;
  };
  add_load(1, 10, 0, Outcome::ok);
  add_load(2, 5, 4096, Outcome::ok);
  add_load(3, 5, 0, Outcome::fenced);
  add_load(11, 15, 0, Outcome::ok);
  expect_no_violation();
  add_load(12, 13, 2048, Outcome::ok);
  expect_violation(Check::single_flight);
}

TEST_F(HistoryTest, AcceptsOverlappingLoadsOnlySoonAfterALoaderWasSlowed) {
  const auto add_loads = [&](Timestamp start, std::initializer_list<std::uint16_t> nodes) {
    for (const std::uint16_t node : nodes) {
      add_record(RecordKind::page_load, start, start + 2, node, Outcome::ok, 0).expected = 4096;
    }
  };
  add_fault(FaultKind::delay, 0, 10, 20);
  add_loads(15, {0, 1});
  expect_no_violation();
  const auto accepted_records = records_;
  add_loads(18, {1, 2});
  expect_violation(Check::single_flight);
  records_ = accepted_records;
  add_loads(18, {0, 0});
  expect_violation(Check::single_flight);
  records_ = accepted_records;
  add_loads(1100, {0, 1});
  expect_violation(Check::single_flight);
}

TEST_F(HistoryTest, AcceptsTheTakeoverOfALoadOnlyIfItWasStarved) {
  add_record(RecordKind::page_load, 0, 600, 0).expected = 4096;
  add_record(RecordKind::page_load, 300, 302, 1).expected = 4096;
  expect_no_violation();
  const auto accepted_records = records_;
  add_record(RecordKind::page_load, 1000, 1600, 0).expected = 4096;
  add_record(RecordKind::page_load, 1001, 1600, 1).expected = 4096;
  expect_violation(Check::single_flight);
  records_ = accepted_records;
  add_record(RecordKind::page_load, 1000, 1400, 0).expected = 4096;
  add_record(RecordKind::page_load, 1300, 1302, 1).expected = 4096;
  expect_violation(Check::single_flight);
}

TEST_F(HistoryTest, ReportsEachWrongOutcomeUnderItsCheck) {
  const std::vector<std::tuple<RecordKind, Outcome, Check>> cases{
      {RecordKind::read, Outcome::wrong_bytes, Check::value_bytes},
      {RecordKind::view_load, Outcome::wrong_bytes, Check::view_stability},
      {RecordKind::view_load, Outcome::corrupt, Check::view_stability},
      {RecordKind::page_read, Outcome::wrong_bytes, Check::page_bytes},
      {RecordKind::page_read, Outcome::wrong_tenant, Check::tenant_isolation},
      {RecordKind::read, Outcome::output_not_zeroed, Check::failure_after_fence},
      {RecordKind::page_read, Outcome::full, Check::liveness},
      {RecordKind::page_read, Outcome::corrupt, Check::liveness},
      {RecordKind::put, Outcome::undocumented_error, Check::liveness},
      {RecordKind::process_exited, Outcome::undocumented_error, Check::liveness}};
  for (const auto& [kind, outcome, check] : cases) {
    records_.resize(1);
    add_record(kind, 1, 2, 0, outcome);
    expect_violation(check);
  }
}

TEST_F(HistoryTest, RejectsBlockedCall) {
  add_record(RecordKind::put, 1, 30'000, 0, Outcome::ok, 1);
  expect_violation(Check::liveness);
}

TEST_F(HistoryTest, RejectsFailedAudit) {
  add_record(RecordKind::audit, 1, 1, 0, Outcome::undocumented_error).variant =
      static_cast<std::uint8_t>(Check::leak);
  expect_violation(Check::leak);
}

TEST_F(HistoryTest, AcceptsDamagedScanOnlyAfterAWildStore) {
  add_record(RecordKind::audit, 20, 20, 0, Outcome::corrupt).variant =
      static_cast<std::uint8_t>(Check::damage_containment);
  add_fault(FaultKind::pause, 1, 10, 11);
  add_fault(FaultKind::scribble, 1, 30, 31);
  expect_violation(Check::damage_containment);
  add_fault(FaultKind::scribble, 2, 12, 13);
  expect_violation(Check::damage_containment);
  add_record(RecordKind::put, 1, 2, 2, Outcome::ok, 1);
  expect_violation(Check::damage_containment);
  add_fault(FaultKind::executor, 0, 3, 4);
  expect_no_violation();
  add_record(RecordKind::put, 15, 16, 3, Outcome::ok, 2);
  expect_violation(Check::damage_containment);
}

TEST_F(HistoryTest, DamagedScanMayLackOnlyAnAbsentOrExposedKey) {
  add_record(RecordKind::read, 20, 21, 0, Outcome::not_found).variant = 1;
  expect_no_violation();
  add_record(RecordKind::put, 1, 2, 2, Outcome::ok, 1);
  add_fault(FaultKind::executor, 0, 3, 4);
  add_fault(FaultKind::scribble, 1, 10, 11);
  expect_violation(Check::linearizability);
  add_fault(FaultKind::scribble, 2, 12, 13);
  expect_no_violation();
}

TEST_F(HistoryTest, CorruptKeyWithoutAHistoryNeedsAnExposedWrite) {
  add_fault(FaultKind::executor, 0, 495, 496);
  add_fault(FaultKind::scribble, 1, 500, 501);
  add_record(RecordKind::unrecorded_corrupt_read, 600, 601).subject = 7;
  add_record(RecordKind::unrecorded_write, 490, 491, 1).subject = 8;
  add_record(RecordKind::unrecorded_write, 490, 491, 2).subject = 7;
  add_record(RecordKind::unrecorded_write, 10, 11, 1).subject = 7;
  expect_violation(Check::damage_containment);
  add_record(RecordKind::unrecorded_write, 480, 481, 1).subject = 7;
  expect_no_violation();
}

TEST(ReportTest, FailsIfCheckOrFaultHadNoCase) {
  Report report;
  for (CheckResult& result : report.results) result.case_count = 1;
  EXPECT_TRUE(report.has_passed());
  report.get_result(Check::leak).case_count = 0;
  EXPECT_FALSE(report.has_passed());
  EXPECT_THAT(format_table(report), testing::HasSubstr("NOT EXERCISED"));

  report.count_cases(Check::leak);
  report.require_faults(FaultKindSet().set(static_cast<std::size_t>(FaultKind::cut)), false);
  EXPECT_FALSE(report.has_passed());
  EXPECT_THAT(format_table(report), testing::HasSubstr("Never injected: cut"));
}

}  // namespace
}  // namespace rackpool::torture
