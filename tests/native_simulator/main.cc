// rackpool-native-simulator; see docs/testing.md.
#include <CLI/CLI.hpp>
#include <iostream>

#include "core/base/cores.h"
#include "native_simulator/native_rack.h"
#include "simulator/campaign.h"
#include "simulator/engine/hooks.h"

int main(int argc, char** argv) {
  using namespace rackpool::simulation;
  CampaignOptions options{.case_count = 1000,
                          .job_count = static_cast<std::uint32_t>(rackpool::get_core_count())};
  std::uint64_t first_seed = 0;
  std::string mutant;
  std::string expected_checker;
  bool is_tracing = false;
  CLI::App parser("Runs the native back end on simulated hosts whose caches are not coherent.");
  parser.add_option("--first-seed", first_seed)->capture_default_str();
  parser.add_option("--seed-count", options.case_count)->capture_default_str();
  parser.add_option("--jobs", options.job_count)->check(CLI::PositiveNumber);
  parser.add_option("--mutant", mutant, "Enable this deliberate defect");
  parser.add_option("--expect", expected_checker, "Succeed only if this checker fails");
  parser.add_flag("--trace", is_tracing, "Print every event of the first seed");
  CLI11_PARSE(parser, argc, argv);

  set_mutant_enabled(mutant, true);
  if (is_tracing) return run_native_rack(first_seed, &std::cout) ? 1 : 0;
  if (!expected_checker.empty()) {
    options.is_failure = [&](const Violation& found) { return found.checker == expected_checker; };
  }
  const CampaignResult result = run_campaign(
      options, [&](std::uint64_t index) { return run_native_rack(first_seed + index, nullptr); });
  for (const auto& [name, count] : result.case_counts) std::cout << name << ": " << count << '\n';
  for (const auto& [index, violation] : result.failures) {
    std::cout << "seed " << first_seed + index << ": " << violation.checker << ": "
              << violation.message << '\n';
  }
  std::cout << result.finished_count << " runs, " << result.failures.size() << " failed, "
            << format_duration(result.processor_time) << " of processor time\n";
  return result.failures.empty() == expected_checker.empty() ? 0 : 1;
}
