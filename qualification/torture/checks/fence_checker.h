// The checks on fencing: deadlines, no answer after a fence, and no fence without a fault.
#pragma once

#include "qualification/torture/checks/report.h"
#include "qualification/torture/checks/timeline.h"

namespace rackpool::torture {

// Checks a complete timeline.
//
// A deadline is missed only if a sample that started after it shows the work unfinished, so a slow
// observer causes no violation. The reported times are upper bounds. While the whole rack is down
// no node can fence, so a deadline that overlaps such an outage restarts at its end.
void check_fences(const Timeline& timeline, Duration lease_duration, Report& report);

}  // namespace rackpool::torture
