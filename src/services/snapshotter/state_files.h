// The names in the snapshotter's state directory, beside those of data_directory.h.
#pragma once

namespace rackpool::snapshotter {

inline constexpr const char* kRecordDatabaseName = "records.db";
// An empty file that exists while the database has a record. `rackpool down` looks for it, because
// loading SQLite would slow the start of every command.
inline constexpr const char* kRecordMarkerName = "has-records";
// The record files of earlier releases, until they are migrated.
inline constexpr const char* kRecordFileDirectoryName = "records";

}  // namespace rackpool::snapshotter
