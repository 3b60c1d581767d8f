// Compares RegisterChecker with an exhaustive search over all orders, on random small histories.

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "qualification/load/random.h"
#include "qualification/torture/checks/register_checker.h"

namespace rackpool::torture {
namespace {

using History = std::vector<Record>;

// Applies `call` to the key's value id, where 0 is absent. Returns its outcome.
Outcome apply_call(Record& call, std::uint64_t& state) {
  if (call.kind == RecordKind::read) call.value = state;
  if (call.kind == RecordKind::read || call.kind == RecordKind::erase) {
    const bool is_present = state != 0;
    if (is_present && has_expected_value(call) && call.expected != state) return Outcome::conflict;
    if (call.kind == RecordKind::erase) state = 0;
    return is_present ? Outcome::ok : Outcome::not_found;
  }
  if (call.kind != RecordKind::put && call.expected != state) return Outcome::conflict;
  state = call.value;
  return Outcome::ok;
}

bool search_orders(const History& history, std::uint32_t remaining, std::uint64_t state,
                   std::set<std::pair<std::uint32_t, std::uint64_t>>& visited) {
  if (remaining == 0) return true;
  if (!visited.emplace(remaining, state).second) return false;
  Timestamp earliest_end = kMaxTimestamp;
  for (std::size_t i = 0; i < history.size(); ++i) {
    if ((remaining >> i & 1) != 0) earliest_end = std::min(earliest_end, history[i].end);
  }
  for (std::size_t i = 0; i < history.size(); ++i) {
    if ((remaining >> i & 1) == 0 || history[i].start > earliest_end) continue;
    Record call = history[i];
    std::uint64_t next_state = state;
    const bool is_unknown = call.outcome == Outcome::unknown;
    const bool is_match =
        apply_call(call, next_state) == call.outcome && call.value == history[i].value;
    const std::uint32_t rest = remaining & ~(1U << i);
    if ((is_match || is_unknown) && search_orders(history, rest, next_state, visited)) return true;
    if (is_unknown && search_orders(history, rest, state, visited)) return true;
  }
  return false;
}

bool is_linearizable(const History& history) {
  std::set<std::pair<std::uint32_t, std::uint64_t>> visited;
  return search_orders(history, (1U << history.size()) - 1, 0, visited);
}

// Returns a linearizable history. With `defect_count`, the key's state reverts that many times.
History generate_history(Random& random, std::span<const RecordKind> kinds, std::size_t size,
                         int defect_count) {
  History history;
  std::vector<std::uint64_t> states{0};
  const std::uint64_t max_slack = random.draw_between(1, 60);
  for (std::size_t i = 1; i <= size; ++i) {
    const auto time = static_cast<Timestamp>(100 + (10 * i));
    Record call{.start = time - static_cast<Timestamp>(random.draw_below(max_slack)),
                .end = time + static_cast<Timestamp>(random.draw_below(max_slack)),
                .incarnation = Incarnation{i},
                .value = i,
                .kind = kinds[random.draw_below(kinds.size())]};
    std::uint64_t state = states.back();
    if (random.draw_below(size) < static_cast<std::uint64_t>(defect_count)) {
      state =
          states[states.size() - 1 - random.draw_below(std::min<std::size_t>(states.size(), 4))];
    }
    if (call.kind == RecordKind::replace ||
        (call.kind == RecordKind::erase && random.draw_one_in(2))) {
      // A client can only name a version whose write it has seen end.
      const auto seen = std::find_if(history.rbegin(), history.rend(), [&](const Record& other) {
        return other.outcome == Outcome::ok && other.kind != RecordKind::erase &&
               other.end < call.start;
      });
      call.expected = seen == history.rend() ? 0 : seen->value;
      if (call.expected == 0) call.kind = RecordKind::put;
    }
    const bool is_unknown = call.kind != RecordKind::read && random.draw_one_in(10);
    if (!is_unknown || random.draw_one_in(2)) call.outcome = apply_call(call, state);
    if (is_unknown) call.outcome = Outcome::unknown;
    if (call.kind != RecordKind::read) states.push_back(state);
    history.push_back(call);
  }
  return history;
}

// Advances the watermark in steps of `step`, as the live checker does.
bool is_accepted(History history, Timestamp step) {
  Timeline timeline;
  for (const Record& call : history) {
    timeline.add_record(
        {.end = call.end, .incarnation = call.incarnation, .kind = RecordKind::revoked});
  }
  std::ranges::sort(history, {}, &Record::start);
  RegisterChecker checker;
  auto next = history.begin();
  for (Timestamp watermark = step; next != history.end(); watermark += step) {
    for (; next != history.end() && next->start < watermark; ++next) checker.add_call(*next);
    if (checker.advance(watermark, timeline)) return false;
  }
  return !checker.advance(kMaxTimestamp, timeline);
}

constexpr std::array kAllKinds{RecordKind::read,   RecordKind::read,    RecordKind::put,
                               RecordKind::insert, RecordKind::replace, RecordKind::erase};

// Returns the share of the non-linearizable histories that the checker rejects.
double measure_detection(std::span<const RecordKind> kinds) {
  Random random(1);
  int wrong_count = 0;
  int rejected_count = 0;
  for (int trial = 0; trial < 30'000; ++trial) {
    const History history = generate_history(random, kinds, 12, 2);
    const bool is_right = is_linearizable(history);
    const bool is_rejected =
        !is_accepted(history, static_cast<Timestamp>(random.draw_between(5, 300)));
    EXPECT_FALSE(is_right && is_rejected) << "trial " << trial;
    wrong_count += is_right ? 0 : 1;
    rejected_count += is_rejected ? 1 : 0;
  }
  EXPECT_GT(wrong_count, 1000);
  std::cout << "rejected " << rejected_count << " of " << wrong_count << " wrong histories\n";
  return static_cast<double>(rejected_count) / wrong_count;
}

TEST(ExhaustiveSearchTest, AgreesOnReadsAndPuts) {
  EXPECT_EQ(measure_detection(std::array{RecordKind::read, RecordKind::put}), 1.0);
}

TEST(ExhaustiveSearchTest, RejectsNearlyAllWrongHistoriesOfEveryKindOfCall) {
  EXPECT_GT(measure_detection(kAllKinds), 0.95);
}

TEST(ExhaustiveSearchTest, AcceptsLongLinearizableHistories) {
  Random random(2);
  for (int trial = 0; trial < 300; ++trial) {
    ASSERT_TRUE(is_accepted(generate_history(random, kAllKinds, 1000, 0),
                            static_cast<Timestamp>(random.draw_between(5, 500))))
        << "trial " << trial;
  }
}

// Clock alignment widens the calls of each machine by another amount.
void widen_calls(Random& random, History& history) {
  for (Record& call : history) {
    call.start -= static_cast<Timestamp>(random.draw_below(50));
    call.end += static_cast<Timestamp>(random.draw_below(50));
  }
}

TEST(ExhaustiveSearchTest, SlicesHideFewerThanOneViolationInAThousand) {
  Random random(4);
  for (const bool is_widened : {false, true}) {
    int wrong_count = 0;
    int rejected_count = 0;
    int hidden_count = 0;
    for (int trial = 0; trial < 30'000; ++trial) {
      History history = generate_history(random, kAllKinds, 12, 2);
      if (is_widened) widen_calls(random, history);
      const bool is_rejected =
          !is_accepted(history, static_cast<Timestamp>(random.draw_between(5, 100)));
      if (is_linearizable(history)) {
        ASSERT_FALSE(is_rejected) << "trial " << trial;
        continue;
      }
      ++wrong_count;
      rejected_count += is_rejected ? 1 : 0;
      hidden_count += !is_rejected && !is_accepted(history, /*step=*/1000) ? 1 : 0;
    }
    std::cout << "rejected " << rejected_count << " of " << wrong_count << " wrong histories\n";
    EXPECT_GT(wrong_count, 1000);
    EXPECT_LT(hidden_count * 1000, wrong_count);
  }
}

TEST(ExhaustiveSearchTest, AcceptsLinearizableHistoriesWithWidenedCalls) {
  Random random(3);
  for (int trial = 0; trial < 300; ++trial) {
    History history = generate_history(random, kAllKinds, 300, 0);
    widen_calls(random, history);
    ASSERT_TRUE(is_accepted(history, static_cast<Timestamp>(random.draw_between(5, 500))))
        << "trial " << trial;
  }
}

}  // namespace
}  // namespace rackpool::torture
