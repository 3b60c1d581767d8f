// The linearizability checker against known histories, and against a search of every order.
#include "simulator/checkers/linearizability.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "simulator/engine/random.h"

namespace rackpool::simulation {
namespace {

using Kind = Precondition::Kind;
using History = std::vector<RegisterOperation>;

RegisterOperation make_write(LogicalTime invoked, LogicalTime returned, ValueId value) {
  return {invoked, returned, {}, value, returned == kNever};
}
RegisterOperation make_read(LogicalTime invoked, LogicalTime returned, ValueId value) {
  return {invoked, returned, {Kind::equals, value}};
}
bool is_linearizable(const History& history) {
  return !find_linearizability_violation(history, std::vector<bool>(16));
}

TEST(Linearizability, AcceptsEitherValueDuringAWrite) {
  EXPECT_TRUE(is_linearizable(
      {make_write(1, 2, 1), make_write(3, 8, 2), make_read(4, 5, 1), make_read(6, 7, 2)}));
}

TEST(Linearizability, RejectsAStaleRead) {
  EXPECT_FALSE(is_linearizable({make_write(1, 2, 1), make_write(3, 4, 2), make_read(5, 6, 1)}));
}

TEST(Linearizability, RejectsAValueThatReturnsAfterItsSuccessor) {
  EXPECT_FALSE(is_linearizable(
      {make_write(1, 2, 1), make_write(3, 8, 2), make_read(4, 5, 2), make_read(6, 7, 1)}));
}

TEST(Linearizability, UnfinishedWriteTakesEffectOnceOrNever) {
  EXPECT_TRUE(is_linearizable({make_write(1, kNever, 1), make_read(2, 3, kNoValue)}));
  EXPECT_TRUE(is_linearizable({make_write(1, kNever, 1), make_read(2, 3, 1)}));
  EXPECT_FALSE(is_linearizable(
      {make_write(1, kNever, 1), make_read(2, 3, 1), make_write(4, 5, 2), make_read(6, 7, 1)}));
}

TEST(Linearizability, RejectsTwoWinnersOfOneCondition) {
  EXPECT_FALSE(
      is_linearizable({{1, 4, {Kind::equals, kNoValue}, 1}, {2, 3, {Kind::equals, kNoValue}, 2}}));
}

TEST(Linearizability, AcceptsCorruptOnlyForADamagedValue) {
  const History history{make_write(1, 2, 1), {3, 4, {Kind::is_damaged}}};
  EXPECT_FALSE(find_linearizability_violation(history, {false, true}));
  EXPECT_TRUE(find_linearizability_violation(history, {false, false}));
  EXPECT_FALSE(is_linearizable({{3, 4, {Kind::is_damaged}}}));
  EXPECT_TRUE(is_linearizable({{3, 4, {Kind::is_damaged_or_absent}}}));
}

bool is_valid_order(const History& history, const std::vector<std::size_t>& order,
                    std::uint32_t skipped_mask) {
  ValueId state = kNoValue;
  LogicalTime last_invocation = 0;
  for (const std::size_t index : order) {
    const RegisterOperation& operation = history[index];
    if (operation.is_optional && (skipped_mask >> index & 1) != 0) continue;
    const auto [kind, value] = operation.precondition;
    if (operation.returned < last_invocation || (kind == Kind::equals && state != value) ||
        (kind == Kind::differs && state == value)) {
      return false;
    }
    last_invocation = std::max(last_invocation, operation.invoked);
    state = operation.written.value_or(state);
  }
  return true;
}

bool has_valid_order(const History& history) {
  std::vector<std::size_t> order(history.size());
  std::iota(order.begin(), order.end(), 0);
  do {
    for (std::uint32_t mask = 0; mask < 1U << history.size(); ++mask) {
      if (is_valid_order(history, order, mask)) return true;
    }
  } while (std::ranges::next_permutation(order).found);
  return false;
}

TEST(Linearizability, AgreesWithASearchOfEveryOrder) {
  constexpr ValueId kOperationCount = 5;
  Random random(1);
  std::array<int, 2> verdict_counts{};
  for (int trial = 0; trial < 20'000; ++trial) {
    History history(kOperationCount);
    for (ValueId id = 1; RegisterOperation & operation : history) {
      operation.invoked = 2 * random.draw_below(10);
      operation.returned = operation.invoked + 1 + 2 * random.draw_below(6);
      operation.precondition.kind = random.draw_from({Kind::any, Kind::equals, Kind::differs});
      operation.precondition.value = random.draw_below(kOperationCount + 1);
      operation.written =
          random.draw_from<std::optional<ValueId>>({id, id, kNoValue, std::nullopt});
      operation.is_optional = operation.written && random.draw_percent(25);
      ++id;
    }
    const bool expected = has_valid_order(history);
    ASSERT_EQ(is_linearizable(history), expected) << "trial " << trial;
    ++verdict_counts[expected ? 1 : 0];
  }
  EXPECT_GT(std::ranges::min(verdict_counts), 2000);
}

}  // namespace
}  // namespace rackpool::simulation
