// Qualifies a rack: runs node processes under load and faults, records what their clients sent and
// got, and checks that history against each promise. tests/torture/README.md describes it.
#pragma once

#include <filesystem>
#include <vector>

#include "qualification/torture/checks/report.h"
#include "qualification/torture/control/run_options.h"

namespace rackpool::torture {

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
