// Writes the values of a running rack in the format of backup_format.h.
#pragma once

#include <filesystem>
#include <vector>

#include "rackpool/node.h"
#include "tools/cli/backup_format.h"

namespace rackpool::cli {

struct ExportSummary {
  std::uint64_t value_count = 0;
  // Fails with `corrupt` if damaged values were left out.
  Status completeness;
  // Each names something else that the export lacks, apart from values.
  std::vector<std::string> warnings;
};

// The export holds all or none of each atomic publish. An empty `tenant` selects every tenant.
// Amendments and the scanned keys wait in temporary files in `spool_directory` until the scan has
// ended. Fails with `not_found`, and leaves the export unfinished, if there is no value.
[[nodiscard]] Result<ExportSummary> export_values(Node& node, const std::string& tenant,
                                                  BackupWriter& writer,
                                                  const std::filesystem::path& spool_directory);
// The same for a pool file whose file system is read-only. Its `completeness` also fails if an
// atomic publish has run meanwhile.
[[nodiscard]] Result<ExportSummary> export_pool_file(const std::filesystem::path& path,
                                                     const std::string& tenant,
                                                     BackupWriter& writer);

}  // namespace rackpool::cli
