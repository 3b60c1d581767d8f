#include <gtest/gtest.h>

#include <sstream>

#include "core/base/simulation.h"
#include "simulator/campaign.h"
#include "simulator/run.h"

namespace rackpool::simulation {
namespace {

// Runs leak the memory of their nodes, so they stay in the child processes of a campaign.
void expect_no_failure(std::uint64_t case_count, const CaseFunction& run_case) {
  const CampaignResult result = run_campaign({case_count}, run_case);
  EXPECT_EQ(result.finished_count, case_count);
  for (const FailedCase& failure : result.failures) {
    ADD_FAILURE() << "seed " << failure.case_index << ": " << failure.violation.message;
  }
}

TEST(Replay, ARunDependsOnItsSeedAloneWithOrWithoutATrace) {
  expect_no_failure(40, [](std::uint64_t seed) -> std::optional<Violation> {
    const RunResult first = run_random_rack(draw_configuration(seed), nullptr);
    const RunResult other = run_random_rack(draw_configuration(seed + 1000), nullptr);
    std::ostringstream trace;
    const RunResult second = run_random_rack(draw_configuration(seed), seed < 4 ? &trace : nullptr);
    if (first.history_hash == second.history_hash && first.step_count == second.step_count &&
        first.history_hash != other.history_hash) {
      return std::nullopt;
    }
    return Violation{"replay", "two runs of the seed differ"};
  });
}

TEST(Replay, TheTraceIsTheSameEachTime) {
  expect_no_failure(2, [](std::uint64_t seed) -> std::optional<Violation> {
    std::array<std::ostringstream, 2> traces;
    for (std::ostringstream& trace : traces) run_random_rack(draw_configuration(seed), &trace);
    const std::string text = traces[0].str();
    if (text == traces[1].str() && text.find("put on node") != std::string::npos)
      return std::nullopt;
    return Violation{"replay", "two traces of the seed differ"};
  });
}

TEST(Replay, ASchedulePointIsIdentifiedByItsNameAndNotByItsLine) {
  Scheduler scheduler;
  std::vector<std::uint32_t> sites;
  scheduler.set_step_policy([&](std::uint32_t site) {
    sites.push_back(site);
    return Duration(1);
  });
  scheduler.start_task(scheduler.create_process("process"), "task", [] {
    RACKPOOL_SCHEDULE_POINT(first_name);
    RACKPOOL_SCHEDULE_POINT(first_name);
    RACKPOOL_SCHEDULE_POINT(second_name);
  });
  scheduler.run();
  ASSERT_EQ(sites.size(), 3);
  EXPECT_EQ(sites[0], sites[1]);
  EXPECT_NE(sites[1], sites[2]);
}

TEST(Campaign, ReportsEachFailedCaseAndRunsTheOthers) {
  const CampaignResult result =
      run_campaign({100, 3, 100}, [](std::uint64_t index) -> std::optional<Violation> {
        if (index == 40) std::abort();
        if (index == 41) return Violation{"example", "message"};
        return std::nullopt;
      });
  EXPECT_EQ(result.finished_count, 100);
  ASSERT_EQ(result.failures.size(), 2);
  EXPECT_EQ(result.failures[0].case_index, 40);
  EXPECT_EQ(result.failures[0].violation.checker, "crash");
  EXPECT_EQ(result.failures[1].violation.message, "message");
}

}  // namespace
}  // namespace rackpool::simulation
