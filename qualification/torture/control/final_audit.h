// The checks on the pool itself, once the load has ended.
#pragma once

#include "qualification/torture/checks/report.h"
#include "qualification/torture/history/history_file.h"
#include "qualification/torture/load/workload.h"

namespace rackpool::torture {

// Records the result of a check, and prints `failure` if that is not empty.
void record_audit(const HistoryWriter& history, Check check, std::uint64_t case_count,
                  std::string_view failure);

// Joins as an application node. Reads every key for the last time, checks the pool's consistency,
// erases every key, evicts every page, and expects the whole pool to become free. An error from
// `check_running` ends it early.
[[nodiscard]] Status audit_pool(const Workload& workload, const HistoryWriter& history,
                                std::function<Status()> check_running);

}  // namespace rackpool::torture
