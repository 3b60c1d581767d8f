// Runs many cases in child processes. A crashed node never unwinds and so leaks its memory; each
// child therefore runs a bounded batch and exits. A case that aborts or spins ends only its child.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "simulator/engine/recorder.h"

namespace rackpool::simulation {

struct CampaignOptions {
  std::uint64_t case_count = 0;
  std::uint32_t job_count = 1;
  // No further batch starts once this many cases have failed.
  std::uint64_t max_failure_count = 1;
  // Other violations are ignored.
  std::function<bool(const Violation&)> is_failure = [](const Violation&) { return true; };
  // The cases that share one process, which keeps the memory of each until it exits.
  std::uint64_t batch_size = 32;
};

struct FailedCase {
  std::uint64_t case_index;
  Violation violation;
};

struct CampaignResult {
  std::uint64_t finished_count = 0;
  // In ascending order of case index.
  std::vector<FailedCase> failures;
  CaseCounts case_counts;
  Duration processor_time{};
};

using CaseFunction = std::function<std::optional<Violation>(std::uint64_t case_index)>;

// Calls `run_case` for each index below `options.case_count`.
[[nodiscard]] CampaignResult run_campaign(const CampaignOptions& options,
                                          const CaseFunction& run_case);

}  // namespace rackpool::simulation
