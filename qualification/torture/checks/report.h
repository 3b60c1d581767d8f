// What the checks found, and the table that presents it.
#pragma once

#include <array>
#include <bitset>
#include <string>
#include <vector>

#include "qualification/torture/history/record.h"

namespace rackpool::torture {

enum class Check : std::uint8_t {
  linearizability,
  value_bytes,
  view_stability,
  fence_deadline,
  failure_after_fence,
  false_fence,
  recovery_deadline,
  lock_availability,
  lock_exclusion,
  pool_consistency,
  leak,
  damage_containment,
  liveness,
  tenant_isolation,
  page_bytes,
  single_flight,
  single_load,
  checksum_mismatch,
  atomicity,
  export_atomicity,
};
inline constexpr std::size_t kCheckCount = static_cast<std::size_t>(Check::export_atomicity) + 1;

using FaultKindSet = std::bitset<kInjectedFaultKindCount>;

struct CheckResult {
  std::uint64_t case_count = 0;
  std::uint64_t violation_count = 0;
  // Descriptions of the first violations.
  std::vector<std::string> examples;
  // False if the run's options rule out every case. A required check without a case fails.
  bool is_required = true;
};

struct Report {
  void count_cases(Check check, std::uint64_t count = 1) { get_result(check).case_count += count; }
  void add_violation(Check check, std::string description);
  [[nodiscard]] CheckResult& get_result(Check check) {
    return results.at(static_cast<std::size_t>(check));
  }
  // Makes a run fail unless it injected each of `kinds`, and waives the checks that need others.
  void require_faults(FaultKindSet kinds, bool has_external_faults);
  [[nodiscard]] std::uint64_t count_violations() const;
  // Whether there is no violation, and every required check and fault kind had a case.
  [[nodiscard]] bool has_passed() const;

  std::array<CheckResult, kCheckCount> results;
  FaultKindSet required_faults;
  std::array<std::uint64_t, kInjectedFaultKindCount> fault_counts{};
  std::uint64_t external_fault_count = 0;

  std::uint32_t node_count = 0;
  // From the first to the last call of the nodes under load.
  Duration load_duration{};
  std::uint64_t lookup_count = 0;
  std::uint64_t update_count = 0;
  std::uint64_t refused_count = 0;
  std::uint64_t interrupted_write_count = 0;
  std::uint64_t fence_count = 0;
  // Healthy nodes that were fenced while the host of their virtual machine had stopped a core.
  std::uint64_t host_stall_fence_count = 0;
  Duration max_fence_time{};
  Duration max_recovery_time{};
  Duration max_clock_uncertainty{};
};

[[nodiscard]] std::string format_table(const Report& report);
[[nodiscard]] std::string format_json(const Report& report);

}  // namespace rackpool::torture
