// Starts the processes of a rack on this machine. tools/rack/teardown.h stops them.
#pragma once

#include <functional>
#include <span>

#include "services/daemon/layout.h"
#include "services/daemon/settings.h"

namespace rackpool::rack {

// Creates the pool, starts every process and returns when all nodes are live. After a failure of
// any of the three `start_` functions, the rack directory is as it was before.
[[nodiscard]] Status start_rack(const daemon::RackLayout& rack, const daemon::Settings& settings);

using StartObserver = std::function<void(std::uint64_t ready_count, std::uint64_t total_count)>;
// On a rack of `start_rack`, starts each node that the pool has gained since, and that has never
// joined. It does nothing on any other rack.
[[nodiscard]] Status start_added_nodes(const daemon::RackLayout& rack,
                                       const StartObserver& report_progress);

// Kills the processes that are running, starts new ones with the same settings, and returns when
// those are ready. A process of a systemd unit is started by that unit.
[[nodiscard]] Status restart_nodes(const daemon::RackLayout& rack,
                                   std::span<const NodeId> node_ids);
// Of several devices, it restarts all on this machine.
[[nodiscard]] Status restart_pool_process(const daemon::RackLayout& rack);

// Starts a background process, `rackpool` with the command kSuperviseCommand, which `down` ends.
[[nodiscard]] Status start_supervisor(const daemon::RackLayout& rack);
inline constexpr const char* kSuperviseCommand = "supervise";
// Restarts each node, device and pool process that has died, every second. Returns once the
// supervisor's lock file has been deleted.
[[nodiscard]] Status run_supervisor(const daemon::RackLayout& rack);

enum class StartMode {
  // Replaces the calling process, and returns only on failure.
  foreground,
  // Returns when the new process is ready.
  detached,
};

// Starts only the pool process, on the rack's pool if it has one and otherwise on a new one. Of
// several devices, it starts `settings.device_id`, or all if `settings` has no list of addresses.
[[nodiscard]] Status start_pool_process(const daemon::RackLayout& rack, daemon::Settings settings,
                                        StartMode mode);
// Starts only the node `settings.node_id`, which joins the pool at `settings.pool_address` or, if
// that is empty, the rack's pool. `id_file` is the settings file that the id was read from, if any.
// Without an explicit `node.id`, the node has the id of its last start, or else takes a free one.
[[nodiscard]] Status start_node(const daemon::RackLayout& rack, const daemon::Settings& settings,
                                StartMode mode, const std::filesystem::path& id_file = {});

}  // namespace rackpool::rack
