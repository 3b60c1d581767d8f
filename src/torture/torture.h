// Qualifies a rack: runs node processes under load and faults, records what their clients sent and
// got, and checks that history against each promise. docs/torture.md describes it.
#pragma once

#include <filesystem>
#include <optional>

#include "daemon/settings.h"
#include "torture/checks/report.h"
#include "torture/control/fault_schedule.h"
#include "torture/load/workload.h"

namespace rackpool::torture {

struct RunOptions {
  std::uint32_t first_node = 0;
  std::uint32_t node_count = 32;
  Duration duration = std::chrono::minutes(1);
  LoadOptions load;
  FaultOptions faults;
  // A directory that is new or empty. If it is not set, the history is discarded as it is checked.
  std::filesystem::path history_directory;
  // An existing pool that holds no data. If it is not set, the run creates one from `pool`.
  std::optional<PoolLocation> location;
  // A zero `pool_bytes` selects a pool small enough for constant reuse.
  PoolOptions pool{.cache_mode = CacheMode::adversarial};
  daemon::Transport transport = daemon::Transport::file;

  [[nodiscard]] bool has_own_pool_process() const {
    return !location && transport != daemon::Transport::file;
  }
};

// Runs every node on this machine, and checks the history meanwhile. An error means that the run
// could not take place; a violation is in the report.
[[nodiscard]] Result<Report> run_torture(const RunOptions& options);

// Runs this machine's share of the nodes, and keeps their history for check_histories. The
// reference machine also records the revocations, and audits the pool once the nodes have left.
[[nodiscard]] Status record_history(const RunOptions& options, bool is_reference);

// Merges and checks the histories of all machines of a run. Each line of the optional
// `external_faults_path` is `START END FIRST_NODE LAST_NODE [outage]`.
[[nodiscard]] Result<Report> check_histories(const std::vector<std::filesystem::path>& directories,
                                             const std::filesystem::path& external_faults_path);

}  // namespace rackpool::torture
