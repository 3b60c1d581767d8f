// Exhaustive failures: a victim node performs one operation, and fails at each of its steps in
// turn.
#pragma once

#include <string_view>
#include <vector>

#include "simulator/run.h"

namespace rackpool::simulation {

[[nodiscard]] std::vector<std::string_view> list_scenarios();

// The failures of one scenario: each step of the operation, with each of a crash, a pause and a cut
// link, under each of `schedule_count` schedules.
class CrashEnumeration {
 public:
  // Counts the steps, by running the scenario without a failure. `scenario` is one of
  // `list_scenarios()`.
  CrashEnumeration(std::string_view scenario, std::uint64_t schedule_count);

  [[nodiscard]] std::uint64_t get_case_count() const { return cases_.size(); }
  RunResult run_case(std::uint64_t case_index, std::ostream* trace_stream) const;

 private:
  struct Case {
    std::uint64_t schedule_seed;
    // The failure is injected before this step of the operation, if there is one.
    std::uint64_t step_index;
    FaultKind fault;
  };

  // Sets `step_count` to the number of steps that the operation took without a failure.
  RunResult run_scenario(const Case& failure, std::ostream* trace_stream,
                         std::uint64_t& step_count) const;

  std::size_t scenario_index_;
  std::vector<Case> cases_;
};

}  // namespace rackpool::simulation
