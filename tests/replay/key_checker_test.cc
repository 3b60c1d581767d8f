#include "qualification/replay/key_checker.h"

#include <gtest/gtest.h>

#include <mutex>
#include <thread>

#include "qualification/load/zipf.h"

namespace rackpool::replay {
namespace {

class KeyCheckerTest : public testing::Test {
 protected:
  WriteId begin_update(std::uint16_t writer) { return {writer, checker_.begin_update(0)}; }
  WriteId complete_update(std::uint16_t writer) {
    const WriteId write_id = begin_update(writer);
    checker_.end_update(0, write_id);
    return write_id;
  }
  Verdict check_write(WriteId write_id, std::uint32_t floor) {
    std::array<std::byte, 16 + kValuePaddingBytes> buffer{};
    generate_value(checker_.get_key_hash(0), write_id, {buffer.data(), 16});
    return checker_.check_value(0, floor, {buffer.data(), 16});
  }
  Verdict check_write(WriteId write_id) { return check_write(write_id, checker_.begin_lookup(0)); }
  Verdict check_absence(std::uint64_t rank) {
    return checker_.check_absence(rank, checker_.begin_lookup(rank));
  }

  KeyChecker checker_{{.name = "t", .key_count = 100000, .initial_key_count = 50000}, 4};
};

TEST_F(KeyCheckerTest, OverwrittenValueIsStaleOnlyForLaterLookups) {
  const WriteId first = complete_update(0);
  const std::uint32_t earlier_floor = checker_.begin_lookup(0);
  const WriteId second = begin_update(1);
  EXPECT_EQ(check_write(first), Verdict::correct);
  checker_.end_update(0, second);
  EXPECT_EQ(check_write(first), Verdict::stale_value);
  EXPECT_EQ(check_write(first, earlier_floor), Verdict::correct);
  complete_update(0);
  EXPECT_EQ(check_write(first), Verdict::stale_value);
}

TEST_F(KeyCheckerTest, PausedWriteMayLandLastAndDoesNotWeakenTheCheck) {
  const WriteId paused = begin_update(0);
  const WriteId first = complete_update(1);
  const WriteId second = complete_update(2);
  EXPECT_EQ(check_write(first), Verdict::stale_value);
  EXPECT_EQ(check_write(paused), Verdict::correct);
  checker_.end_update(0, paused);
  EXPECT_EQ(check_write(paused), Verdict::correct);
  EXPECT_EQ(check_write(second), Verdict::correct);
  complete_update(3);
  EXPECT_EQ(check_write(paused), Verdict::stale_value);
}

TEST_F(KeyCheckerTest, OnlyTheLastWriteOfABatchOutlivesIt) {
  std::array<std::uint32_t, 3> sequences{};
  checker_.begin_updates(std::array<std::uint64_t, 3>{0, 777, 0}, sequences);
  const WriteId first{0, sequences[0]};
  const WriteId last{0, sequences[2]};
  EXPECT_EQ(sequences[1], 0);
  EXPECT_EQ(check_write(first), Verdict::correct);
  checker_.end_update(0, first);
  checker_.end_update(0, last);
  EXPECT_EQ(check_write(first), Verdict::stale_value);
  EXPECT_EQ(check_write(last), Verdict::correct);
  complete_update(1);
  EXPECT_EQ(check_write(first), Verdict::stale_value);
  EXPECT_EQ(check_write(last), Verdict::stale_value);
}

TEST_F(KeyCheckerTest, EarlierWriteOfABatchRaisesTheFloorIfTheLastIsRefused) {
  const WriteId overwritten = complete_update(1);
  checker_.end_erase(0, checker_.begin_erase(0), true);
  std::array<std::uint32_t, 2> sequences{};
  checker_.begin_updates(std::array<std::uint64_t, 2>{0, 0}, sequences);
  const WriteId successful{0, sequences[0]};
  checker_.end_update(0, successful);
  EXPECT_EQ(check_write(overwritten), Verdict::stale_value);
  EXPECT_EQ(check_absence(0), Verdict::missing_value);
  EXPECT_EQ(check_write(successful), Verdict::correct);
  complete_update(1);
  EXPECT_EQ(check_write(successful), Verdict::stale_value);
}

TEST_F(KeyCheckerTest, EachWriteOfABatchMayFollowAConcurrentWrite) {
  std::array<std::uint32_t, 2> sequences{};
  checker_.begin_updates(std::array<std::uint64_t, 2>{0, 0}, sequences);
  complete_update(1);
  const std::uint32_t floor = checker_.begin_lookup(0);
  for (const std::uint32_t sequence : sequences) checker_.end_update(0, {0, sequence});
  for (const std::uint32_t sequence : sequences)
    EXPECT_EQ(check_write({0, sequence}, floor), Verdict::correct);
}

TEST_F(KeyCheckerTest, AbsenceNeedsAnEraseThatIsNotOverwritten) {
  const WriteId first = complete_update(0);
  EXPECT_EQ(check_absence(0), Verdict::missing_value);
  const std::uint32_t ticket = checker_.begin_erase(0);
  EXPECT_EQ(check_absence(0), Verdict::correct);
  checker_.end_erase(0, ticket, true);
  EXPECT_EQ(check_absence(0), Verdict::correct);
  EXPECT_EQ(check_write(first), Verdict::stale_value);
  complete_update(1);
  EXPECT_EQ(check_absence(0), Verdict::missing_value);
}

TEST_F(KeyCheckerTest, TracksThePresenceOfUnsampledKeys) {
  EXPECT_EQ(check_absence(777), Verdict::missing_value);
  checker_.end_erase(777, checker_.begin_erase(777), true);
  EXPECT_EQ(check_absence(777), Verdict::correct);
  EXPECT_FALSE(checker_.may_exist(77777));
  EXPECT_EQ(checker_.begin_update(77777), 0);
  EXPECT_TRUE(checker_.may_exist(77777));
}

TEST_F(KeyCheckerTest, ValueOfAnotherTenantIsWrong) {
  const KeyChecker other({.name = "u", .key_count = 1}, 1);
  std::array<std::byte, 16 + kValuePaddingBytes> buffer{};
  generate_value(other.get_key_hash(0), {}, {buffer.data(), 16});
  EXPECT_EQ(checker_.check_value(0, 0, {buffer.data(), 16}), Verdict::wrong_bytes);
}

TEST_F(KeyCheckerTest, AcceptsEveryHistoryOfALinearizableRegister) {
  std::mutex mutex;
  std::optional<WriteId> value = complete_update(0);
  const auto run_operations = [&](std::uint16_t writer) {
    Random random(writer);
    for (int index = 0; index < 50000; ++index) {
      const std::uint32_t choice = random.draw_between(0, 9);
      const std::uint32_t number = choice < 3    ? checker_.begin_update(0)
                                   : choice == 3 ? checker_.begin_erase(0)
                                                 : checker_.begin_lookup(0);
      std::unique_lock lock(mutex);
      if (choice < 3) value = {writer, number};
      if (choice == 3) value.reset();
      const std::optional<WriteId> result = value;
      lock.unlock();
      if (choice < 3) {
        checker_.end_update(0, *result);
      } else if (choice == 3) {
        checker_.end_erase(0, number, true);
      } else {
        ASSERT_EQ(result ? check_write(*result, number) : checker_.check_absence(0, number),
                  Verdict::correct);
      }
    }
  };
  std::array<std::jthread, 4> threads;
  for (std::uint16_t writer = 0; writer < 4; ++writer) {
    threads.at(writer) = std::jthread(run_operations, writer);
  }
}

}  // namespace
}  // namespace rackpool::replay
