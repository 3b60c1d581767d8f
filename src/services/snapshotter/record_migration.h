// Moves the snapshot records of releases up to 0.2, one file each, into the database.
#pragma once

#include "services/snapshotter/record_table.h"

namespace rackpool::snapshotter {

// Precedes every other write to `table`, so a call after a crash can repeat any step. A damaged
// file is logged and stays for a later call. Returns the snapshot ids of those files.
[[nodiscard]] Result<std::vector<std::uint64_t>> migrate_record_files(
    const std::filesystem::path& state_directory, const RecordTable& table);

}  // namespace rackpool::snapshotter
