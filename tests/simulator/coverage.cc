#include "simulator/coverage.h"

#include "required_cases.h"

namespace rackpool::simulation {

std::vector<std::string_view> list_missed_cases(const CaseCounts& counts) {
  std::vector<std::string_view> missed;
  for (const std::string_view name : kRequiredCases) {
    if (!counts.contains(name) || counts.at(name) == 0) missed.push_back(name);
  }
  return missed;
}

}  // namespace rackpool::simulation
