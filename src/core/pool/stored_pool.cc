#include "core/pool/stored_pool.h"

#include <unistd.h>

#include "core/base/errors.h"
#include "core/fabric/pool_file/pool_snapshot.h"
#include "core/fabric/pool_file/write_session.h"
#include "core/fabric/transport/file/executor_presence.h"
#include "core/index/slot.h"
#include "core/pool/exited_nodes.h"
#include "core/pool/migration/migration.h"
#include "core/pool/pool_counters.h"
#include "core/pool/stored_layout.h"

namespace rackpool {
namespace {

// A tentative slot counts, because an atomic publish is saved before its slots are committed.
Status check_has_no_values(const PoolFile& file) {
  constexpr std::uint64_t kPartBytes = 256 << 10;
  RACKPOOL_ASSIGN(layout, load_stored_layout(file));
  const auto is_value_slot = [](std::uint64_t word) {
    return !Slot(word).is_empty() && Slot(word).get_kind() == ObjectKind::value;
  };
  for (std::uint64_t bucket = 0; bucket < layout.levels->get_total_bucket_count();) {
    const BucketArray extent = layout.levels->get_extent(bucket, kPartBytes / kLineBytes);
    bucket += extent.bucket_count;
    std::vector<std::uint64_t> words(extent.bucket_count * kWordsPerLine);
    RACKPOOL_TRY(file.read_words(extent.offset, words));
    if (std::ranges::any_of(words, is_value_slot)) {
      return make_error(ErrorCode::conflict,
                        concatenate("pool file ", file.get_path(), " holds saved values"));
    }
  }
  return {};
}

}  // namespace

bool has_pool_header(const std::filesystem::path& path) { return PoolFile::has_magic_number(path); }

Result<std::uint64_t> read_pool_id(const std::filesystem::path& path) {
  RACKPOOL_ASSIGN(file, PoolFile::open_unverified(path));
  return file.get_geometry().pool_id;
}

void write_back_pool(const std::filesystem::path& path) {
  if (const Result<PoolFile> file = PoolFile::open_unverified(path))
    std::ignore = file->synchronise();
}

Status end_interrupted_session(const std::filesystem::path& path) {
  const auto end_session = [&]() -> Status {
    RACKPOOL_TRY(migration::end_released_session(path));
    RACKPOOL_ASSIGN(file, PoolFile::open_unverified(path));
    RACKPOOL_TRY(wait_for_exited_nodes(file));
    RACKPOOL_ASSIGN(superblock, read_superblock(file));
    if (!superblock.is_in_use()) return {};
    RACKPOOL_ASSIGN(session, WriteSession::begin(file, raise_tokens_of_stopped_file));
    return session->end();
  };
  Status status = end_session();
  return has_error(status, ErrorCode::io_error) ? status : Status{};
}

Status check_pool_storage(const std::filesystem::path& path) {
  const Result<PoolFile> file = PoolFile::open_unverified(path);
  if (!file) return {};
  RACKPOOL_TRY(file->verify_checksum());
  return file->check_write_errors();
}

Status save_pool_snapshot(const std::filesystem::path& path) {
  RACKPOOL_ASSIGN(writer, SnapshotWriter::open(path));
  if (!writer) return {};
  RACKPOOL_ASSIGN(is_abandoned, is_session_abandoned(writer->get_file()));
  if (!is_abandoned) return writer->save_snapshot();
  return make_error(ErrorCode::io_error, concatenate("pool file ", path, " was not stopped"));
}

Status load_pool_snapshot(const std::filesystem::path& snapshot_path,
                          const std::filesystem::path& path) {
  RACKPOOL_ASSIGN(snapshot, PoolFile::open(snapshot_path));
  return copy_pool_file(snapshot, path);
}

Status remove_unused_pool(const std::filesystem::path& path,
                          const std::function<Status()>& remove_file) {
  RACKPOOL_ASSIGN(file, PoolFile::open_unverified(path));
  RACKPOOL_TRY(wait_for_exited_nodes(file));
  RACKPOOL_TRY(file.lock_exclusively());
  RACKPOOL_TRY(check_has_no_values(file));
  RACKPOOL_TRY(remove_file());
  // A node that has already opened the file could attach to it once the lock is released.
  if (::ftruncate(file.get_descriptor(), 0) == 0) return {};
  return make_system_error(concatenate("cannot truncate pool file ", path));
}

}  // namespace rackpool
