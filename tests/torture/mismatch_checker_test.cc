#include "torture/history_builder.h"

namespace rackpool::torture {
namespace {

class MismatchTest : public HistoryTest {
 protected:
  void add_wild_store(Timestamp time, std::uint64_t offset) {
    add_record(RecordKind::wild_store, time, time, 1, Outcome::ok, offset);
  }
  // The block has the offsets from 4096 to 8191.
  void add_mismatch(Timestamp time, bool is_value) {
    Record& record = add_record(RecordKind::checksum_mismatch, time, time, 0, Outcome::ok, 4096);
    record.expected = 4096;
    record.variant = is_value ? 1 : 0;
  }
};

TEST_F(MismatchTest, WildStoreIntoPageExplainsItsMismatch) {
  add_mismatch(20, /*is_value=*/false);
  add_wild_store(10, 8128);
  expect_no_violation();
}

TEST_F(MismatchTest, WildStoresElsewhereOrLaterExplainNoPage) {
  add_wild_store(10, 4032);
  add_wild_store(10, 8192);
  add_mismatch(20, /*is_value=*/false);
  add_wild_store(30, 4096);
  expect_violation(Check::checksum_mismatch);
}

TEST_F(MismatchTest, ValueNeedsAnEarlierWildStore) {
  add_mismatch(20, /*is_value=*/true);
  expect_violation(Check::checksum_mismatch);
  add_wild_store(10, 0);
  expect_violation(Check::checksum_mismatch);
  add_wild_store(10, 4096);
  expect_no_violation();
}

TEST_F(MismatchTest, MovedValueExplainsAMismatchOnlyUntilItIsSuperseded) {
  add_record(RecordKind::put, 1, 2, 1, Outcome::ok, 1);
  add_fault(FaultKind::executor, 0, 3, 4);
  add_fault(FaultKind::scribble, 1, 9, 11);
  add_wild_store(10, 0);
  add_mismatch(9000, /*is_value=*/true);
  expect_no_violation();
  add_record(RecordKind::put, 500, 501, 2, Outcome::ok, 2);
  expect_violation(Check::checksum_mismatch);
}

TEST_F(MismatchTest, SupersededValueExplainsOnlyMismatchesOfItsOwnSlot) {
  add_record(RecordKind::put, 1, 10, 1, Outcome::ok, 1);
  add_fault(FaultKind::scribble, 1, 9, 11);
  add_wild_store(10, 0);
  add_mismatch(400, /*is_value=*/true);
  add_record(RecordKind::put, 500, 501, 2, Outcome::ok, 2);
  add_mismatch(9000, /*is_value=*/true);
  expect_no_violation();
  Record& other = add_record(RecordKind::checksum_mismatch, 9001, 9001, 0, Outcome::ok, 8192);
  other.expected = 4096;
  other.variant = 1;
  expect_violation(Check::checksum_mismatch);
}

}  // namespace
}  // namespace rackpool::torture
