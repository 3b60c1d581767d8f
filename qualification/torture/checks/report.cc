#include "qualification/torture/checks/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>

namespace rackpool::torture {
namespace {

constexpr std::size_t kMaxExampleCount = 3;

struct CheckDescription {
  std::string_view name;
  std::string_view promises;
  std::string_view statement;
};

constexpr std::array<CheckDescription, kCheckCount> kDescriptions{{
    {"linearizability", "P1 P4", "Each key is linearizable; saved values survive"},
    {"value_bytes", "P1 P5", "Each value is whole and belongs to its key"},
    {"view_stability", "P2", "A value does not change under an open section"},
    {"fence_deadline", "P3", "A failed node is fenced within the lease"},
    {"failure_after_fence", "P3", "Every call fails after a fence"},
    {"false_fence", "P3", "No healthy node is fenced"},
    {"recovery_deadline", "P4", "Partial updates are rolled back within the lease"},
    {"lock_availability", "P4", "A fenced node's locks are free"},
    {"lock_exclusion", "P4", "A lock has one holder, and its tokens rise"},
    {"pool_consistency", "P5", "The index and the segments are consistent"},
    {"leak", "P5", "Every byte is free after the last erase"},
    {"damage_containment", "P6", "Wrong requests reach only a node's last 100 ms"},
    {"liveness", "P6", "No node crashes, blocks or fails undocumented"},
    {"tenant_isolation", "P7", "No tenant receives another tenant's bytes"},
    {"page_bytes", "P2 P7", "The page cache returns the source's bytes"},
    {"single_flight", "P8", "No two nodes load one page at the same time"},
    {"single_load", "P8", "A source that all nodes read is loaded once"},
    {"checksum_mismatch", "P1 P2", "Only wild stores cause checksum mismatches"},
    {"atomicity", "P1 P4", "Batches see atomic publishes whole"},
    {"export_atomicity", "P1 P4", "Exports hold atomic publishes whole"},
}};

std::string_view get_verdict(const CheckResult& result) {
  if (result.violation_count != 0) return "FAILED";
  if (result.case_count != 0) return "ok";
  return result.is_required ? "NOT EXERCISED" : "not applicable";
}

std::vector<std::string_view> list_missing_faults(const Report& report) {
  std::vector<std::string_view> names;
  for (std::size_t kind = 0; kind < kInjectedFaultKindCount; ++kind) {
    if (report.required_faults[kind] && report.fault_counts[kind] == 0) {
      names.push_back(to_string(static_cast<FaultKind>(kind)));
    }
  }
  return names;
}

// A correlated failure is counted as the single faults that make it up.
std::uint64_t get_total_fault_count(const Report& report) {
  return std::accumulate(report.fault_counts.begin(),
                         report.fault_counts.begin() + static_cast<int>(FaultKind::quarter_rack),
                         report.external_fault_count);
}

double to_milliseconds(Duration duration) { return static_cast<double>(duration.count()) / 1e6; }

double get_rate(const Report& report, std::uint64_t count) {
  return static_cast<double>(count) * 1e3 / std::max(to_milliseconds(report.load_duration), 1.0);
}

std::string format_summary(const Report& report) {
  std::vector<std::string> faults;
  for (std::size_t kind = 0; kind < kInjectedFaultKindCount; ++kind) {
    if (report.fault_counts[kind] == 0) continue;
    faults.push_back(
        fmt::format("{} {}", report.fault_counts[kind], to_string(static_cast<FaultKind>(kind))));
  }
  if (report.external_fault_count != 0) {
    faults.push_back(fmt::format("{} external", report.external_fault_count));
  }
  std::string text = fmt::format(
      "Load     {} nodes for {:.0f} s: {:.0f} lookups/s, {:.0f} updates/s; {} updates refused, {} "
      "interrupted\nFaults   {}{}{}\nFences   {}; slowest fence {:.0f} ms, slowest recovery {:.0f} "
      "ms\n",
      report.node_count, to_milliseconds(report.load_duration) / 1e3,
      get_rate(report, report.lookup_count), get_rate(report, report.update_count),
      report.refused_count, report.interrupted_write_count, get_total_fault_count(report),
      faults.empty() ? "" : ": ", fmt::join(faults, ", "), report.fence_count,
      to_milliseconds(report.max_fence_time), to_milliseconds(report.max_recovery_time));
  if (report.host_stall_fence_count != 0) {
    text += fmt::format("Steal    {} healthy nodes were fenced while the host had stopped a core\n",
                        report.host_stall_fence_count);
  }
  if (report.max_clock_uncertainty != Duration::zero()) {
    text += fmt::format("Clocks   aligned to within {:.1f} ms\n",
                        to_milliseconds(report.max_clock_uncertainty));
  }
  return text;
}

}  // namespace

void Report::add_violation(Check check, std::string description) {
  CheckResult& result = get_result(check);
  ++result.violation_count;
  if (result.examples.size() < kMaxExampleCount) result.examples.push_back(std::move(description));
}

void Report::require_faults(FaultKindSet kinds, bool has_external_faults) {
  required_faults = kinds;
  const auto contains = [&](FaultKind kind) { return kinds[static_cast<std::size_t>(kind)]; };
  const bool has_fences = has_external_faults || contains(FaultKind::kill) ||
                          contains(FaultKind::cut) || contains(FaultKind::pause) ||
                          contains(FaultKind::stall) || contains(FaultKind::stuck_reader);
  for (const Check check :
       {Check::fence_deadline, Check::recovery_deadline, Check::lock_availability}) {
    get_result(check).is_required = has_fences;
  }
  // A killed process makes no further call.
  get_result(Check::failure_after_fence).is_required =
      contains(FaultKind::cut) || contains(FaultKind::pause) || contains(FaultKind::stall);
  get_result(Check::damage_containment).is_required = contains(FaultKind::scribble);
  // A bulk load or a slow network lets no export complete.
  get_result(Check::export_atomicity).is_required = false;
}

std::uint64_t Report::count_violations() const {
  std::uint64_t count = 0;
  for (const CheckResult& result : results) count += result.violation_count;
  return count;
}

bool Report::has_passed() const {
  return list_missing_faults(*this).empty() &&
         std::ranges::all_of(results, [](const CheckResult& result) {
           return result.violation_count == 0 && (result.case_count != 0 || !result.is_required);
         });
}

std::string format_table(const Report& report) {
  constexpr std::string_view kRowFormat = "{:<8} {:<49} {:>11} {:>10}  {}\n";
  std::string text;
  for (std::size_t check = 0; check < kCheckCount; ++check) {
    for (const std::string& example : report.results[check].examples) {
      text += fmt::format("Violation of {}: {}\n\n", kDescriptions[check].name, example);
    }
  }
  text += format_summary(report) + "\n";
  text += fmt::format(kRowFormat, "Promise", "Check", "Cases", "Violations", "Result");
  for (std::size_t check = 0; check < kCheckCount; ++check) {
    const CheckResult& result = report.results[check];
    text += fmt::format(kRowFormat, kDescriptions[check].promises, kDescriptions[check].statement,
                        result.case_count, result.violation_count, get_verdict(result));
  }
  if (const auto missing = list_missing_faults(report); !missing.empty()) {
    text += fmt::format("\nNever injected: {}. Increase --duration or --faults-per-s.\n",
                        fmt::join(missing, ", "));
  }
  return text + (report.has_passed() ? "\nPASSED\n" : "\nFAILED\n");
}

std::string format_json(const Report& report) {
  nlohmann::ordered_json json{
      {"passed", report.has_passed()},
      {"node_count", report.node_count},
      {"load_duration_ms", to_milliseconds(report.load_duration)},
      {"lookups_per_s", get_rate(report, report.lookup_count)},
      {"updates_per_s", get_rate(report, report.update_count)},
      {"refused_count", report.refused_count},
      {"interrupted_write_count", report.interrupted_write_count},
      {"fault_count", get_total_fault_count(report)},
      {"fence_count", report.fence_count},
      {"host_stall_fence_count", report.host_stall_fence_count},
      {"max_fence_ms", to_milliseconds(report.max_fence_time)},
      {"max_recovery_ms", to_milliseconds(report.max_recovery_time)},
      {"max_clock_uncertainty_ms", to_milliseconds(report.max_clock_uncertainty)}};
  for (std::size_t kind = 0; kind < kInjectedFaultKindCount; ++kind) {
    json["faults"][to_string(static_cast<FaultKind>(kind))] = report.fault_counts[kind];
  }
  for (std::size_t check = 0; check < kCheckCount; ++check) {
    const CheckResult& result = report.results[check];
    json["checks"][kDescriptions[check].name] = {{"result", get_verdict(result)},
                                                 {"case_count", result.case_count},
                                                 {"violation_count", result.violation_count},
                                                 {"examples", result.examples}};
  }
  return json.dump(2) + "\n";
}

}  // namespace rackpool::torture
