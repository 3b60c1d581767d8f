#include "core/pool/pool_migration.h"

#include <sys/file.h>

#include "core/base/errors.h"
#include "core/pool/migration/migration.h"
#include "rackpool/pool.h"

namespace rackpool {
namespace {

namespace fs = std::filesystem;

// A process that migrates `path` holds this lock exclusively. Others of this version wait for it.
Status set_migration_lock(const fs::path& path, int descriptor, int operation) {
  if (descriptor >= 0 && TEMP_FAILURE_RETRY(::flock(descriptor, operation)) == 0) return {};
  return make_system_error(concatenate("cannot lock pool file ", path));
}

}  // namespace

// A current file is opened once, because each close scans the file locks of all nodes.
Result<PoolFile> open_migrated_file(const fs::path& path) {
  Result<PoolFile> file = PoolFile::open(path);
  if (!file) {
    RACKPOOL_TRY(migration::migrate_released_pool(path, /*is_restoring=*/false));
    file = PoolFile::open(path);
  }
  RACKPOOL_TRY(file);
  // Another process's migration makes the file valid shortly before it admits nodes again.
  RACKPOOL_TRY(set_migration_lock(path, file->get_descriptor(), LOCK_SH));
  RACKPOOL_TRY(set_migration_lock(path, file->get_descriptor(), LOCK_UN));
  return file;
}

Status migrate_pool(const fs::path& path) {
  if (!PoolFile::has_magic_number(path)) return {};
  return open_migrated_file(path).and_then(&PoolFile::verify_checksum);
}

}  // namespace rackpool
