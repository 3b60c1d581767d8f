// Runs one scenario, given as JSON in the first argument, and prints each phase's rates as JSON.
#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>
#include <iostream>

#include "workload.h"

namespace rackpool::bench {

Clock::time_point wait_for_start(PhaseState& state, std::uint64_t thread_count) {
  // std::atomic::wait does not wake other processes.
  if (++state.arrival_count == thread_count) {
    state.start_time = Clock::now();
    state.is_started = 1;
    syscall(SYS_futex, &state.is_started, FUTEX_WAKE, INT_MAX);
  }
  while (state.is_started == 0) syscall(SYS_futex, &state.is_started, FUTEX_WAIT, 0, nullptr);
  return state.start_time;
}

namespace {

int run_scenario(Scenario scenario) {
  for (Phase& phase : scenario.phases) {
    if (phase.node_count == 0) phase.node_count = scenario.node_count;
    if (phase.thread_count == 0) phase.thread_count = scenario.thread_count;
    if (phase.batch_size == 0 || phase.batch_size > kMaxBatchSize) {
      throw std::invalid_argument("batch_size must be from 1 to 256");
    }
  }
  const replay::SharedArray<PhaseState> states(scenario.phases.size() + 1);
  nlohmann::json report = run_system(scenario, states);
  std::uint64_t wrong_count = states[0].wrong_count;
  report["phases"] = nlohmann::json::array();
  for (const PhaseState& state : states.subspan(1)) {
    const double seconds =
        std::chrono::duration<double>(state.end_time.load() - state.start_time.load()).count();
    report["phases"].push_back(
        {{"operations_per_s", static_cast<double>(state.operation_count) / seconds},
         {"updates_per_s", static_cast<double>(state.update_count) / seconds},
         {"processor_ns_per_operation",
          static_cast<double>(state.processor_ns) / static_cast<double>(state.operation_count)}});
    wrong_count += state.wrong_count;
  }
  report["wrong_count"] = wrong_count;
  std::cout << report << '\n';
  return wrong_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace rackpool::bench

int main(int argument_count, char** arguments) try {
  if (argument_count != 2) throw std::invalid_argument("usage: index_load SCENARIO_JSON");
  return rackpool::bench::run_scenario(nlohmann::json::parse(arguments[1]));
} catch (const std::exception& error) {
  std::cerr << "index_load: " << error.what() << '\n';
  return 1;
}
