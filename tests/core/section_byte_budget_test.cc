#include "core/node/section_byte_budget.h"

#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

class SectionByteBudgetTest : public testing::Test {
 protected:
  static constexpr Duration kFastDuration = 62ms;
  static constexpr Duration kSlowDuration = 126ms;

  std::size_t get_bytes() const { return budget_.get_bytes(now_); }
  // Records `thread_count` concurrent sections, and returns the new budget.
  std::size_t run_sections(std::size_t byte_count, Duration duration, int thread_count = 1) {
    for (int thread = 0; thread < thread_count; ++thread)
      budget_.record_section(byte_count, now_, now_ + duration);
    now_ += duration;
    return get_bytes();
  }

  SectionByteBudget budget_{1s};
  TimePoint now_;
};

TEST_F(SectionByteBudgetTest, DoublesAfterFastFullSections) {
  EXPECT_EQ(run_sections(4096, kFastDuration), kMebibyte);
  for (const std::size_t expected : {2, 4, 8, 8})
    EXPECT_EQ(run_sections(get_bytes(), kFastDuration), expected * kMebibyte);
}

TEST_F(SectionByteBudgetTest, HalvesAfterSlowSectionsAndRecoversAfterSmallOnes) {
  for (const std::size_t expected : {512, 256, 256})
    EXPECT_EQ(run_sections(4096, kSlowDuration), expected << 10);
  for (const std::size_t expected : {512, 1024, 1024})
    EXPECT_EQ(run_sections(4096, kFastDuration), expected << 10);
}

TEST_F(SectionByteBudgetTest, GrowsByAQuarterBetweenTheBounds) {
  EXPECT_EQ(run_sections(4096, 100ms), kMebibyte);
  EXPECT_EQ(run_sections(kMebibyte, 100ms), kMebibyte * 5 / 4);
}

TEST_F(SectionByteBudgetTest, VerySlowSectionHalvesItDespiteAnIncrease) {
  const TimePoint start_time = now_;
  EXPECT_EQ(run_sections(kMebibyte, kFastDuration), 2 * kMebibyte);
  for (int count = 0; count < 2; ++count)
    budget_.record_section(kMebibyte, start_time, start_time + 251ms);
  EXPECT_EQ(get_bytes(), kMebibyte);
}

TEST_F(SectionByteBudgetTest, KeepsWhatARecentSectionHasTransferredInTime) {
  run_sections(kMebibyte, kFastDuration);
  EXPECT_EQ(run_sections(2 * kMebibyte, kFastDuration), 4 * kMebibyte);
  // The confirmation lasts for 1 s.
  for (int count = 0; count < 7; ++count)
    EXPECT_EQ(run_sections(2 * kMebibyte, kSlowDuration), 2 * kMebibyte);
  EXPECT_EQ(run_sections(2 * kMebibyte, kSlowDuration), kMebibyte);
}

TEST_F(SectionByteBudgetTest, ConcurrentSectionsCauseOneChange) {
  EXPECT_EQ(run_sections(kMebibyte, kFastDuration, 3), 2 * kMebibyte);
  EXPECT_EQ(run_sections(2 * kMebibyte, kSlowDuration, 3), kMebibyte);
}

TEST_F(SectionByteBudgetTest, RestartsAfterIdlePeriod) {
  run_sections(kMebibyte, kFastDuration);
  EXPECT_EQ(run_sections(2 * kMebibyte, kFastDuration), 4 * kMebibyte);
  now_ += 1s;
  EXPECT_EQ(get_bytes(), kMebibyte);
  EXPECT_EQ(run_sections(kMebibyte, kFastDuration), 2 * kMebibyte);
}

}  // namespace
}  // namespace rackpool::test
