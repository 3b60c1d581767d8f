// rackpool-simulator: see README.md.
#include <CLI/CLI.hpp>
#include <fstream>
#include <iostream>
#include <thread>

#include "simulator/campaign.h"
#include "simulator/coverage.h"
#include "simulator/crash_points.h"
#include "simulator/engine/hooks.h"

namespace rackpool::simulation {
namespace {

struct Arguments {
  std::uint64_t first_seed = 0;
  std::uint64_t seed_count = 1000;
  std::string seed_file;
  std::uint32_t part_index = 0;
  std::uint32_t part_count = 1;
  std::vector<std::string> features;
  std::uint32_t node_count = 0;
  std::string mutant;
  std::vector<std::string> expected_checkers;
  std::string scenario;
  std::uint64_t schedule_count = 1;
  std::optional<std::uint64_t> traced_case;
  std::uint32_t job_count = std::thread::hardware_concurrency();
  std::uint64_t max_failure_count = 20;
  bool requires_coverage = false;
  bool prints_cases = false;
};

struct SeedCase {
  std::uint64_t seed = 0;
  // 0 lets the seed choose.
  std::uint32_t node_count = 0;
};

bool has_features(const Arguments& arguments, std::uint64_t seed) {
  const std::vector<std::string>& required = arguments.features;
  if (required.empty()) return true;
  const std::vector<std::string_view> features =
      list_features(draw_configuration(seed, arguments.node_count));
  return std::ranges::all_of(
      required, [&](const std::string& name) { return std::ranges::count(features, name) != 0; });
}

// Each line is blank, a comment that starts with '#', or a seed and its options.
std::vector<SeedCase> list_seeds(const Arguments& arguments) {
  std::vector<SeedCase> seeds;
  if (arguments.seed_file.empty()) {
    // Bounded, since no seed may have all the features.
    for (std::uint64_t seed = arguments.first_seed;
         seeds.size() < arguments.seed_count &&
         (seed - arguments.first_seed) / 1000 < arguments.seed_count;
         ++seed) {
      if (has_features(arguments, seed)) seeds.push_back({seed, arguments.node_count});
    }
    return seeds;
  }
  std::ifstream file(arguments.seed_file);
  for (std::string line; std::getline(file >> std::ws, line);) {
    if (line.starts_with('#')) continue;
    seeds.push_back({.node_count = arguments.node_count});
    CLI::App parser;
    parser.add_option("seed", seeds.back().seed)->required();
    parser.add_option("--node-count", seeds.back().node_count);
    parser.parse(line);
  }
  return seeds;
}

RunResult run_seed(const Arguments& arguments, SeedCase seed_case, std::ostream* trace_stream,
                   bool is_mutant_enabled = true) {
  Configuration configuration = draw_configuration(seed_case.seed, seed_case.node_count);
  if (!arguments.mutant.empty()) {
    set_mutant_enabled(arguments.mutant, is_mutant_enabled);
    const bool skips_checksums = is_mutant_enabled && arguments.mutant == "skip_checksums";
    configuration.has_checksums = configuration.has_damage() && !skips_checksums;
  }
  return run_random_rack(configuration, trace_stream);
}

int print_trace_result(const RunResult& result) {
  std::cout << result.step_count << " steps, history hash " << format_hex(result.history_hash)
            << '\n';
  if (result.violation)
    std::cout << result.violation->checker << ' ' << result.violation->message << '\n';
  return result.violation ? 1 : 0;
}

// `describe_case` names a case in the way that `--trace` accepts it.
CampaignResult run_and_print(const Arguments& arguments, std::uint64_t case_count,
                             const CaseFunction& run_case,
                             const std::function<std::string(std::uint64_t)>& describe_case) {
  CampaignOptions options{case_count, arguments.job_count, arguments.max_failure_count};
  // Stored seeds include large racks, each of which keeps over 1 GiB under the address sanitizer.
  if (!arguments.seed_file.empty()) options.batch_size = 1;
  CampaignResult result = run_campaign(options, run_case);
  for (const auto& [case_index, violation] : result.failures) {
    std::cout << describe_case(case_index) << ": " << violation.checker << ": " << violation.message
              << '\n';
  }
  for (const auto& [name, count] : result.case_counts) {
    if (arguments.prints_cases) std::cout << std::setw(14) << count << "  " << name << '\n';
  }
  std::cout << result.finished_count << " runs, " << result.failures.size() << " failed, "
            << format_duration(result.processor_time /
                               std::max<std::uint64_t>(result.finished_count, 1))
            << " of processor time each\n";
  return result;
}

int run_seeds(const Arguments& arguments) {
  if (arguments.traced_case)
    return print_trace_result(
        run_seed(arguments, {*arguments.traced_case, arguments.node_count}, &std::cout));
  const std::vector<SeedCase> all_seeds = list_seeds(arguments);
  std::vector<SeedCase> seeds;
  for (auto index = arguments.part_index; index < all_seeds.size(); index += arguments.part_count)
    seeds.push_back(all_seeds[index]);
  const CampaignResult result = run_and_print(
      arguments, seeds.size(),
      [&](std::uint64_t index) { return run_seed(arguments, seeds[index], nullptr).violation; },
      [&](std::uint64_t index) { return concatenate("seed ", seeds[index].seed); });
  const std::vector<std::string_view> missed = arguments.first_seed >= kFirstShardedSeed
                                                   ? list_missed_device_cases(result.case_counts)
                                                   : list_missed_cases(result.case_counts);
  for (const std::string_view name : missed) {
    if (arguments.requires_coverage) std::cout << "no run exercised the case " << name << '\n';
  }
  return !seeds.empty() && result.failures.empty() &&
                 (missed.empty() || !arguments.requires_coverage)
             ? 0
             : 1;
}

// A seed counts only if it fails with the mutant and passes without it.
int detect_mutant(const Arguments& arguments) {
  const std::vector<SeedCase> seeds = list_seeds(arguments);
  const auto run_case = [&](std::uint64_t index) {
    return run_seed(arguments, seeds[index], nullptr).violation;
  };
  const auto is_expected = [&](const Violation& violation) {
    return std::ranges::count(arguments.expected_checkers, violation.checker) != 0;
  };
  const CampaignResult mutated =
      run_campaign({seeds.size(), arguments.job_count, 1, is_expected}, run_case);
  if (mutated.failures.empty()) {
    std::cout << arguments.mutant << " survived " << seeds.size() << " seeds\n";
    return 1;
  }
  const auto& [index, violation] = mutated.failures.front();
  std::cout << arguments.mutant << ": seed " << seeds[index].seed << ": " << violation.checker
            << ": " << violation.message << '\n';
  const SeedCase seed = seeds[index];
  const CampaignResult original = run_campaign(
      {1}, [&](std::uint64_t) { return run_seed(arguments, seed, nullptr, false).violation; });
  if (!original.failures.empty()) std::cout << "but that seed also fails without the mutant\n";
  return original.failures.empty() ? 0 : 1;
}

int enumerate_crash_points(const Arguments& arguments) {
  const CrashEnumeration enumeration(arguments.scenario, arguments.schedule_count);
  if (arguments.traced_case)
    return print_trace_result(enumeration.run_case(*arguments.traced_case, &std::cout));
  const CampaignResult result = run_and_print(
      arguments, enumeration.get_case_count(),
      [&](std::uint64_t index) { return enumeration.run_case(index, nullptr).violation; },
      [&](std::uint64_t index) { return concatenate(arguments.scenario, " case ", index); });
  return result.failures.empty() ? 0 : 1;
}

int run_program(int argument_count, char** argument_values) {
  Arguments arguments;
  CLI::App app("Runs RackPool's core library in a deterministic simulator.");
  app.option_defaults()->always_capture_default();
  app.add_option("--first-seed", arguments.first_seed, "The first seed to run");
  app.add_option("--seed-count", arguments.seed_count, "How many seeds to run");
  app.add_option("--seed-file", arguments.seed_file, "Run the seeds in this file instead")
      ->check(CLI::ExistingFile);
  app.add_option("--part-count", arguments.part_count, "Divide the seeds into this many parts")
      ->check(CLI::PositiveNumber);
  app.add_option("--part-index", arguments.part_index, "The part to run, from 0");
  app.add_option("--features", arguments.features,
                 "Skip seeds without these frequent faults or operations");
  app.add_option("--node-count", arguments.node_count, "Nodes in each rack; 0 lets the seed choose")
      ->check(CLI::Range(0U, kMaxNodeCount));
  auto* mutant = app.add_option("--mutant", arguments.mutant, "Enable this deliberate defect");
  app.add_option("--expect", arguments.expected_checkers,
                 "Succeed only if one of these checkers detects the mutant")
      ->needs(mutant);
  app.add_option("--crash-points", arguments.scenario,
                 "Fail a node at every step of this operation")
      ->check(CLI::IsMember(list_scenarios()))
      ->excludes(mutant);
  app.add_option("--schedule-count", arguments.schedule_count, "Schedules for each crash point");
  app.add_option("--trace", arguments.traced_case,
                 "Print the trace of this one seed or crash case");
  app.add_option("--jobs", arguments.job_count, "Parallel processes")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", arguments.max_failure_count, "Stop after this many failures")
      ->check(CLI::PositiveNumber);
  app.add_flag("--require-coverage", arguments.requires_coverage,
               "Fail unless every checker's cases occurred");
  app.add_flag("--print-cases", arguments.prints_cases, "Print how often each case occurred");
  CLI11_PARSE(app, argument_count, argument_values);
  if (std::ranges::count(arguments.features, "resize") != 0 &&
      arguments.first_seed % kFirstGrowthSeed < kFirstResizeSeed)
    arguments.first_seed += kFirstResizeSeed;
  if (std::ranges::count(arguments.features, "mapped_devices") != 0 &&
      arguments.first_seed < kFirstShardedSeed)
    arguments.first_seed += kFirstMappedSeed;
  if (std::ranges::count(arguments.features, "devices") != 0 &&
      arguments.first_seed < kFirstShardedSeed)
    arguments.first_seed += kFirstShardedSeed;
  if (std::ranges::count(arguments.features, "growth") != 0 &&
      arguments.first_seed % kFirstShardedSeed < kFirstGrowthSeed)
    arguments.first_seed += kFirstGrowthSeed;
  // The trace must be complete even if the run ends in a failed assertion.
  if (arguments.traced_case) std::setvbuf(stdout, nullptr, _IOLBF, 0);
  if (!arguments.scenario.empty()) return enumerate_crash_points(arguments);
  return arguments.expected_checkers.empty() ? run_seeds(arguments) : detect_mutant(arguments);
}

}  // namespace
}  // namespace rackpool::simulation

// Crashed nodes never unwind, so the process exits without a leak check.
int main(int argument_count, char** argument_values) try {
  const int exit_code = rackpool::simulation::run_program(argument_count, argument_values);
  std::cout.flush();
  std::_Exit(exit_code);
} catch (const CLI::ParseError& error) {
  std::cerr << "invalid line in --seed-file: " << error.what() << '\n';
  return 2;
}
