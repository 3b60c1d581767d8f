// A campaign proves nothing about a case that never occurred, so it must exercise all of these.
#pragma once

#include <vector>

#include "simulator/engine/recorder.h"

namespace rackpool::simulation {

// Returns the required cases that have no count in `counts`.
[[nodiscard]] std::vector<std::string_view> list_missed_cases(const CaseCounts& counts);
// The same for the seeds with several devices.
[[nodiscard]] std::vector<std::string_view> list_missed_device_cases(const CaseCounts& counts);

}  // namespace rackpool::simulation
