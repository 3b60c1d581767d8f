// The names in the snapshotter's state directory, beside those of data_directory.h.
#pragma once

namespace rackpool::snapshotter {

inline constexpr const char* kRecordDatabaseName = "records.db";
// An empty file that exists while the database has a record, or files lack theirs. `rackpool down`
// looks for it, because loading SQLite would slow the start of every command.
inline constexpr const char* kRecordMarkerName = "has-records";

}  // namespace rackpool::snapshotter
