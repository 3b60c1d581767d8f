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

// Records that `node_id` is the `node.id` of `id_file`, which may be empty. Each stopped node that
// had its id from the same file becomes a former id.
void record_id_file(const daemon::RackLayout& rack, NodeId node_id,
                    const std::filesystem::path& id_file);

// The local nodes without the former ids of a unit or a settings file, unless only those exist.
[[nodiscard]] std::vector<NodeId> list_current_nodes(const daemon::RackLayout& rack);

// Whether a unit made the last start of the process of `layout`.
[[nodiscard]] bool has_unit(const daemon::ProcessLayout& layout);
// Enqueues the systemctl command `verb` for that unit alone, and does not wait for its completion.
[[nodiscard]] Status enqueue_unit_job(const daemon::ProcessLayout& layout, const std::string& verb);

}  // namespace rackpool::rack
