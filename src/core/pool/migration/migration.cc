// Invariants:
// 1. Until one word replaces the format version with the migration's id, no byte of the released
//    pool has changed, and its release can still open it. All space is allocated by then.
// 2. From then on no release opens the pool. The rest depends only on the journal and on released
//    segments whose step is not complete, so any process can resume it.
// 3. The last store replaces that word with the current format version.
//
// See journal/decisions/pool-migration-in-place.md.

#include "core/pool/migration/migration.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "core/base/runtime.h"
#include "core/base/units.h"
#include "core/fabric/pool_file/format_version.h"
#include "core/fabric/pool_file/pool_file_layout.h"
#include "core/layout/cleaning_reserve.h"
#include "core/pool/migration/device_claim.h"
#include "core/pool/migration/new_pool.h"
#include "core/pool/migration/released_state.h"
#include "core/pool/migration/released_users.h"

namespace rackpool::migration {
namespace {

namespace fs = std::filesystem;

// The first two words of every format.
struct HeaderPrefix {
  // "RackPool" in little-endian byte order.
  static constexpr std::uint64_t kMagic = 0x6c6f6f506b636152;

  std::uint64_t magic;
  std::uint64_t format_version;
};

// The low half of a migration's id. Its high half is random.
constexpr std::uint32_t kMigratingVersion = 1000 + kPoolFormatVersion;

// Returns the format version if the pool needs a migration, and otherwise 0.
std::uint64_t read_old_version(const Storage& storage) {
  const HeaderPrefix prefix = storage.read_object<HeaderPrefix>(0).value_or(HeaderPrefix{});
  const bool is_old = is_released_version(prefix.format_version) ||
                      static_cast<std::uint32_t>(prefix.format_version) == kMigratingVersion;
  return prefix.magic == HeaderPrefix::kMagic && is_old ? prefix.format_version : 0;
}

fs::path get_journal_path(const Storage& storage, const fs::path& journal_directory) {
  std::error_code error;
  return (journal_directory / fs::canonical(storage.get_path(), error).filename()) += ".migration";
}

struct NewPoolPlan {
  Layout layout;
  std::uint64_t free_segment_count;
  MovePlan moves;
};

// The pool keeps its size if its values leave the cleaning reserve and one more segment free.
// Otherwise it grows. It shrinks only as far as a device is too small for the new control words.
Result<NewPoolPlan> plan_new_pool(const ReleasedPool& pool, const ReleasedContents& contents,
                                  bool reserves_node_ids) {
  const Storage& storage = pool.get_storage();
  const ReleasedLayout& released = pool.get_layout();
  RACKPOOL_ASSIGN(storage_bytes, storage.get_size());
  const auto make_plan = [&](std::uint64_t segment_count, std::uint64_t spare_count) {
    return plan_new_layout(released, segment_count, reserves_node_ids)
        .map([&](const Layout& layout) {
          const std::uint64_t free_count = count_reserved_segments(segment_count) + spare_count;
          return NewPoolPlan{layout, free_count, {released, contents.entries, layout, free_count}};
        });
  };
  std::uint64_t count = std::max(released.header.segment_count, kMinSegmentCount);
  Result<NewPoolPlan> plan = make_plan(count, 1);
  while (plan && plan->moves.missing_segment_count != 0)
    plan = make_plan(count += plan->moves.missing_segment_count, 1);
  if (!plan || !storage.has_fixed_size()) return plan;

  const std::uint64_t required_bytes = PoolFileLayout(plan->layout.geometry).file_bytes;
  if (required_bytes <= storage_bytes) return plan;
  while (--count >= kMinSegmentCount) {
    RACKPOOL_ASSIGN(layout, plan_new_layout(released, count, reserves_node_ids));
    if (PoolFileLayout(layout.geometry).file_bytes > storage_bytes) continue;
    plan = make_plan(count, 0);
    if (plan && plan->moves.missing_segment_count != 0) break;
    return plan;
  }
  return make_error(ErrorCode::full,
                    concatenate("the new pool needs ", format_size(required_bytes),
                                ", but the device has ", format_size(storage_bytes),
                                ". With the previous release, export the values or erase some"));
}

Result<ScanMode> choose_scan_mode(const ReleasedPool& pool, bool is_restoring) {
  if (is_restoring) return ScanMode::torn;
  RACKPOOL_ASSIGN(state, verify_released_state(pool));
  return state == ReleasedState::unmarked ? ScanMode::verify : ScanMode::whole;
}

// A killed node of this host may have left dirty lines in its open segments. Reading flushes them.
Status flush_open_segments(const ReleasedPool& pool) {
  const ReleasedLayout& layout = pool.get_layout();
  RACKPOOL_ASSIGN(permissions, pool.read_array<ReleasedPermission>(layout.permissions_offset,
                                                                   layout.header.segment_count));
  std::vector<std::byte> bytes(layout.segment_bytes);
  for (std::size_t index = 0; index < permissions.size(); ++index) {
    if (permissions[index].is_writable != 0)
      RACKPOOL_TRY(pool.get_storage().read_bytes(layout.get_segment_position(index), bytes));
  }
  return {};
}

Result<Storage> create_journal_file(const fs::path& path, std::uint64_t size) {
  std::error_code error;
  fs::create_directories(path.parent_path(), error);
  RACKPOOL_ASSIGN(file, Storage::open(path, O_RDWR | O_CREAT | O_NOFOLLOW));
  RACKPOOL_TRY(file.allocate_bytes(size));
  RACKPOOL_ASSIGN(directory, Storage::open(path.parent_path(), O_RDONLY));
  RACKPOOL_TRY(directory.synchronise());
  return std::move(file);
}

// The holder of an extended lock may still act, and no later pool has a record of it.
Status wait_for_lock_extensions(const ReleasedPool& pool) {
  RACKPOOL_ASSIGN(duration, pool.read_lock_extension());
  get_system_runtime().sleep_for(duration);
  return {};
}

// Writes the journal, and then the migration's id to the header.
Status begin_migration(const Storage& storage, bool is_restoring, const fs::path& journal_path) {
  RACKPOOL_ASSIGN(pool, ReleasedPool::open(storage));
  if (storage.is_device()) {
    RACKPOOL_TRY(check_hosts_have_stopped(pool, identify_this_host()));
    RACKPOOL_TRY(flush_open_segments(pool));
  }
  RACKPOOL_ASSIGN(mode, choose_scan_mode(pool, is_restoring));
  RACKPOOL_ASSIGN(contents, read_released_contents(pool, mode));
  RACKPOOL_ASSIGN(last_token, pool.read_last_token());
  // A full device may have no room for the rings of further nodes.
  RACKPOOL_ASSIGN(plan, plan_new_pool(pool, contents, true).or_else([&](const Error&) {
    return plan_new_pool(pool, contents, false);
  }));
  RACKPOOL_TRY(wait_for_lock_extensions(pool));

  std::vector<std::uint64_t> copied_segments;
  for (const MoveStep& step : plan.moves.steps) {
    if (step.is_in_journal) copied_segments.push_back(step.source_segment);
  }
  const PoolFileLayout positions(plan.layout.geometry);
  const JournalFooter footer{
      .migration_id = get_system_runtime().get_random() << 32 | kMigratingVersion,
      .released_header = pool.get_layout().header,
      .segment_count = plan.layout.geometry.segment_count,
      .reserves_node_ids = plan.layout.has_spare_node_ids() ? 1U : 0U,
      .free_segment_count = plan.free_segment_count,
      .first_segment_position = positions.get_position(plan.layout.data_begin),
      // A clock that is behind, as before its first synchronisation, does not exceed the last stop.
      .min_token = std::max(last_token, read_stop_time_ns(storage)),
      .needs_restore = is_restoring ? 1U : 0U,
      .entry_count = contents.entries.size(),
      .copied_segment_count = copied_segments.size()};
  const std::uint64_t required_bytes =
      round_up(std::max(pool.get_layout().file_bytes, positions.file_bytes), kHeaderPageBytes) +
      footer.get_journal_bytes();
  if (!storage.has_fixed_size()) RACKPOOL_TRY(storage.allocate_bytes(required_bytes));
  RACKPOOL_ASSIGN(storage_bytes, storage.get_size());
  if (required_bytes <= storage_bytes) {
    RACKPOOL_TRY(Journal::write(storage, footer, contents, pool, copied_segments));
  } else {
    RACKPOOL_ASSIGN(file, create_journal_file(journal_path, footer.get_journal_bytes()));
    RACKPOOL_TRY(Journal::write(file, footer, contents, pool, copied_segments));
  }
  return storage.write_object(offsetof(HeaderPrefix, format_version), footer.migration_id);
}

Status complete_migration(const Storage& storage, const fs::path& journal_path) {
  // The process that wrote the id or the last step count may have died before it was durable.
  RACKPOOL_TRY(storage.synchronise());
  const std::uint64_t migration_id = read_old_version(storage);
  Result<Journal> journal = Journal::open(storage, migration_id);
  std::optional<Storage> journal_file;
  if (has_error(journal, ErrorCode::not_found) && storage.has_fixed_size() &&
      ::access(journal_path.c_str(), F_OK) == 0) {
    RACKPOOL_ASSIGN(file, Storage::open(journal_path, O_RDWR));
    RACKPOOL_TRY(file.synchronise());
    journal = Journal::open(journal_file.emplace(std::move(file)), migration_id);
  }
  // A missing journal is no missing pool, which a caller might create.
  if (has_error(journal, ErrorCode::not_found)) {
    return make_error(
        ErrorCode::corrupt,
        journal.error().message +
            (storage.has_fixed_size()
                 ? concatenate(". The host that began the migration has it in ", journal_path)
                 : ""));
  }
  RACKPOOL_TRY(journal);
  remove_progress_file(storage);
  RACKPOOL_ASSIGN(file_bytes, write_new_pool(storage, *journal));
  if (journal_file) ::unlink(journal_path.c_str());
  if (!storage.has_fixed_size())
    std::ignore = ::ftruncate(storage.get_descriptor(), static_cast<off_t>(file_bytes));
  return {};
}

// Waits for the other processes of this host.
Status lock_for_migration(const Storage& storage) {
  if (TEMP_FAILURE_RETRY(::flock(storage.get_descriptor(), LOCK_EX)) == 0) return {};
  return make_system_error(concatenate("cannot lock pool file ", storage.get_path()));
}

// The caller excludes the other processes of this host.
Status run_migration(const Storage& storage, bool is_restoring, const fs::path& journal_path) {
  RACKPOOL_TRY(exclude_local_users(storage));
  if (storage.is_device())
    RACKPOOL_TRY(acquire_device_claim(storage, identify_this_host().machine | 1));
  Status status;
  if (is_released_version(read_old_version(storage)))
    status = begin_migration(storage, is_restoring, journal_path);
  if (status && read_old_version(storage) != 0)
    RACKPOOL_TRY(complete_migration(storage, journal_path));
  if (storage.is_device()) RACKPOOL_TRY(release_device_claim(storage));
  return status;
}

}  // namespace

Status migrate_storage(const Storage& storage, bool is_restoring,
                       const fs::path& journal_directory) {
  if (read_old_version(storage) == 0) return {};
  RACKPOOL_TRY(lock_for_migration(storage));
  if (read_old_version(storage) == 0) return {};
  const Status status =
      run_migration(storage, is_restoring, get_journal_path(storage, journal_directory));
  if (status) return {};
  const std::uint64_t version = read_old_version(storage);
  const std::string prefix =
      is_released_version(version)
          ? concatenate("cannot migrate pool file ", storage.get_path(),
                        ", which has format version ", version % 1000, " and is unchanged: ")
          : concatenate("cannot complete the migration of pool file ", storage.get_path(),
                        ", which the next start resumes: ");
  return make_error(status.error().code, prefix + status.error().message);
}

bool is_released_pool(const fs::path& path) {
  const Result<Storage> storage = Storage::open(path, O_RDONLY | O_NONBLOCK);
  return storage && is_released_version(read_old_version(*storage));
}

Status end_released_session(const fs::path& path) {
  using namespace std::chrono_literals;
  const Result<Storage> storage = Storage::open(path, O_RDWR | O_NONBLOCK);
  if (!storage || storage->is_device() || !is_released_version(read_old_version(*storage)))
    return {};
  RACKPOOL_TRY(lock_for_migration(*storage));
  // The kernel may release the locks of a process tens of milliseconds after its exit.
  Runtime& runtime = get_system_runtime();
  const TimePoint deadline = runtime.get_time() + 500ms;
  while (!exclude_local_users(*storage) && runtime.get_time() < deadline) runtime.sleep_for(10ms);
  RACKPOOL_TRY(exclude_local_users(*storage));
  if (!is_released_version(read_old_version(*storage))) return {};
  RACKPOOL_ASSIGN(pool, ReleasedPool::open(*storage));
  RACKPOOL_TRY(wait_for_lock_extensions(pool));
  RACKPOOL_ASSIGN(state, verify_released_state(pool));
  return state == ReleasedState::current ? mark_as_stopped(pool) : Status{};
}

// The caller reports why a path cannot be opened.
Status migrate_released_pool(const fs::path& path, bool is_restoring) {
  const Result<Storage> storage = Storage::open(path, O_RDWR | O_NONBLOCK);
  return storage ? migrate_storage(*storage, is_restoring, kHostStateDirectory) : Status{};
}

}  // namespace rackpool::migration
