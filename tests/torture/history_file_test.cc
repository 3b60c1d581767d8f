#include <gtest/gtest.h>
#include <sys/stat.h>

#include <fstream>

#include "qualification/load/random.h"
#include "qualification/torture/history/history_merger.h"
#include "support/temporary_directory.h"

namespace rackpool::torture {
namespace {

class HistoryFileTest : public testing::Test {
 protected:
  HistoryFileTest() {
    writer_ = HistoryWriter::open(get_node_history_path(directory_, 3));
    EXPECT_TRUE(merger_.add_directory(directory_, {}, /*retained_file_bytes=*/0));
  }

  const TemporaryDirectory temporary_directory_{"/dev/shm"};
  const std::filesystem::path directory_ = temporary_directory_.get_path();
  Result<HistoryWriter> writer_ = make_error(ErrorCode::unavailable);
  HistoryMerger merger_{HistoryMerger::Source::live};
};

TEST_F(HistoryFileTest, CallInProgressHoldsWatermarkUntilItsProcessDies) {
  writer_->append({.start = 10, .end = 10, .node = 3, .kind = RecordKind::put, .is_invocation = 1});
  Result<HistorySlice> slice = merger_.read_slice(100);
  EXPECT_EQ(slice->watermark, 10);
  EXPECT_EQ(slice->slowest_node, 3);
  EXPECT_TRUE(slice->records.empty());

  writer_->append({.start = 150, .end = 150, .node = 3, .kind = RecordKind::process_exited});
  slice = merger_.read_slice(200);
  EXPECT_EQ(slice->watermark, 200);
  ASSERT_EQ(slice->records.size(), 2);
  EXPECT_EQ(slice->records[0].outcome, Outcome::unknown);
}

TEST_F(HistoryFileTest, EachUnfinishedWriteOfBatchBecomesUnknown) {
  Record write{.start = 10, .end = 10, .node = 3, .kind = RecordKind::put, .is_invocation = 1};
  for (write.subject = 0; write.subject < 3; ++write.subject) writer_->append(write);
  writer_->append({.start = 10, .end = 20, .subject = 1, .node = 3, .kind = RecordKind::put});
  const Result<HistorySlice> slice = merger_.read_slice(kMaxTimestamp);
  ASSERT_EQ(slice->records.size(), 3);
  for (const Record& record : slice->records) {
    EXPECT_EQ(record.outcome, record.subject == 1 ? Outcome::ok : Outcome::unknown);
  }
}

TEST_F(HistoryFileTest, FreesStorageOfCheckedRecords) {
  writer_->append(std::vector<Record>(100'000, {.start = 1, .end = 2}));
  EXPECT_EQ(merger_.read_slice(100)->records.size(), 100'000);
  struct stat status{};
  ASSERT_EQ(::stat(get_node_history_path(directory_, 3).c_str(), &status), 0);
  EXPECT_LT(status.st_blocks * 512, status.st_size / 2);
}

TEST_F(HistoryFileTest, RefusesInvalidRecord) {
  std::ofstream(get_node_history_path(directory_, 3)) << std::string(64, 'x');
  EXPECT_TRUE(has_error(merger_.read_slice(100), ErrorCode::corrupt));
}

// Samples an epoch that ticks every 3 ms, with a clock that reads `offset + rate * true time`.
std::vector<Record> sample_epochs(Random& random, Timestamp interval, Timestamp offset,
                                  double rate) {
  std::vector<Record> samples;
  for (Timestamp time = 0; time < 60'000'000'000;
       time += 400'000 + static_cast<Timestamp>(random.draw_below(2 * interval))) {
    const auto local = offset + static_cast<Timestamp>(rate * static_cast<double>(time));
    samples.push_back({.start = local - 100'000,
                       .end = local + 200'000,
                       .value = static_cast<std::uint64_t>(time / 3'000'000)});
  }
  return samples;
}

TEST(ClockAlignmentTest, BoundsTrueTimeClosely) {
  Random random(1);
  const auto reference = sample_epochs(random, 5'000'000, 0, 1);
  const auto alignment =
      ClockAlignment::compute(sample_epochs(random, 50'000'000, 77'000'000'000, 1.0001), reference);
  ASSERT_TRUE(alignment);
  for (Timestamp time = 0; time < 60'000'000'000; time += 123'456'789) {
    const Timestamp local = 77'000'000'000 + time + (time / 10'000);
    EXPECT_LE(alignment->get_earliest(local), time);
    EXPECT_GE(alignment->get_latest(local), time);
    EXPECT_LT(alignment->get_latest(local) - alignment->get_earliest(local), 6'000'000);
  }
}

TEST(ClockAlignmentTest, RefusesClockThatDriftsTooFast) {
  Random random(1);
  const auto reference = sample_epochs(random, 5'000'000, 0, 1);
  EXPECT_FALSE(ClockAlignment::compute(sample_epochs(random, 50'000'000, 0, 1.01), reference));
}

}  // namespace
}  // namespace rackpool::torture
