// The step that the migrations of image records and of snapshot records share. Releases up to 0.2
// keep one file for each record in a directory, and delete whatever has no such file.
#pragma once

#include <filesystem>

#include "rackpool/result.h"

namespace rackpool {

inline constexpr const char* kOldRecordDirectoryName = "records";
inline constexpr const char* kUnmigratedDirectoryName = "unmigrated-records";

// Atomically renames the directory kOldRecordDirectoryName in `parent_directory`, if it exists, to
// kUnmigratedDirectoryName, and puts a file in its place. Those releases cannot list that file, so
// they fail before they delete anything. It is not empty, so their `down` keeps the snapshots. The
// first Database::sync_commits in `parent_directory` makes the change durable.
[[nodiscard]] Status replace_old_record_directory(const std::filesystem::path& parent_directory);

}  // namespace rackpool
