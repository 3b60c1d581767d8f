#include "services/support/record_directory_migration.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdio>

#include "core/base/errors.h"
#include "services/support/file_replacement.h"
#include "services/support/files.h"

namespace rackpool {

Status replace_old_record_directory(const std::filesystem::path& parent_directory) {
  const std::filesystem::path path = parent_directory / kOldRecordDirectoryName;
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0 && errno != ENOENT)
    return make_system_error("cannot access " + path.native());
  if (S_ISREG(status.st_mode) && status.st_size != 0) return {};
  const bool is_directory = S_ISDIR(status.st_mode);
  const auto file_path = is_directory ? parent_directory / kUnmigratedDirectoryName : path;
  RACKPOOL_TRY(daemon::write_private_file(
      file_path,
      "The records are in records.db. RackPool 0.2 and earlier cannot read them, and would delete "
      "the node's files without this file.\n"));
  RACKPOOL_TRY(sync_file(file_path));
  if (is_directory &&
      ::renameat2(AT_FDCWD, file_path.c_str(), AT_FDCWD, path.c_str(), RENAME_EXCHANGE) != 0) {
    return make_system_error("cannot rename " + path.native());
  }
  return {};
}

}  // namespace rackpool
