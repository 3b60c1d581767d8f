#include "tools/rack/moved_pool_migration.h"

#include <unistd.h>

#include "core/base/errors.h"
#include "core/base/snapshot_names.h"
#include "core/pool/attached_nodes.h"
#include "core/pool/stored_pool.h"
#include "rackpool/pool.h"
#include "services/support/file_replacement.h"
#include "services/support/files.h"
#include "tools/rack/memory_pool.h"

namespace rackpool::rack {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMovedPoolPath = "nodes/pool.kept";

}  // namespace

Status close_moved_pool(const daemon::RackLayout& rack) {
  const fs::path link = rack.directory / "pool";
  std::error_code error;
  if (fs::read_symlink(link, error) != kMovedPoolPath || !fs::exists(link)) return {};
  RACKPOOL_TRY(migrate_pool(link));
  RACKPOOL_TRY(end_interrupted_session(link));
  return check_pool_is_unused(link);
}

// During a move, the link nodes/pool.moving named the file in /dev/shm.
Status migrate_moved_pool(const daemon::RackLayout& rack, const fs::path& snapshot_directory) {
  const fs::path link = rack.directory / "pool";
  const fs::path moved_file = rack.directory / kMovedPoolPath;
  const fs::path move_record = rack.get_nodes_directory() / "pool.moving";
  std::error_code error;
  const fs::path target = fs::read_symlink(link, error);
  if (const fs::path memory_file = fs::read_symlink(move_record, error);
      is_shared_memory_pool(memory_file) && !target.empty() && memory_file != target) {
    ::unlink(memory_file.c_str());
  }
  ::unlink(move_record.c_str());
  const bool is_moved = target == kMovedPoolPath;
  if (is_moved && fs::exists(moved_file)) {
    RACKPOOL_TRY(daemon::create_private_directory(snapshot_directory));
    if (::rename(moved_file.c_str(), (snapshot_directory / kSnapshotName).c_str()) != 0)
      return make_system_error(concatenate("cannot rename ", moved_file));
    RACKPOOL_TRY(sync_file(snapshot_directory));
    RACKPOOL_TRY(sync_file(rack.get_nodes_directory()));
  }
  if (is_moved) ::unlink(link.c_str());
  ::unlink(moved_file.c_str());
  ::unlink((moved_file.native() + ".progress").c_str());
  return {};
}

}  // namespace rackpool::rack
