// The systemd unit that runs a node or pool process. systemd restarts that process after any death,
// and stops only a process that it has started, so commands stop and start it through the unit.
#pragma once

#include <string>
#include <vector>

#include "rackpool/result.h"
#include "services/daemon/layout.h"

namespace rackpool::rack {

// For a start in the foreground. The units set $RACKPOOL_UNIT to their names.
void record_unit(const daemon::ProcessLayout& layout);
// For a start outside any unit.
void remove_unit_record(const daemon::ProcessLayout& layout);

// The local nodes without a unit's former ids, unless only those exist.
[[nodiscard]] std::vector<NodeId> list_current_nodes(const daemon::RackLayout& rack);

// Whether a unit made the last start of the process of `layout`.
[[nodiscard]] bool has_unit(const daemon::ProcessLayout& layout);
// Enqueues the systemctl command `verb` for that unit alone, and does not wait for its completion.
[[nodiscard]] Status enqueue_unit_job(const daemon::ProcessLayout& layout, const std::string& verb);

}  // namespace rackpool::rack
