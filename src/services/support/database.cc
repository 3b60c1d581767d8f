#include "services/support/database.h"

#include <fcntl.h>
#include <sqlite3.h>
#include <sys/stat.h>

#include <algorithm>

#include "core/base/errors.h"
#include "services/support/file_replacement.h"

namespace rackpool {
namespace {

// Disk space that the log keeps allocated, so that about 100 pages can change on a full disk.
constexpr off_t kPreallocatedLogBytes = 512 << 10;
constexpr std::size_t kMaxLogBytes = 4 << 20;

// In the exclusive locking mode, SQLite maps no file, so a disk error cannot raise SIGBUS.
constexpr const char* kConnectionSettings = R"(
  PRAGMA locking_mode = EXCLUSIVE;
  PRAGMA page_size = 4096;
  PRAGMA synchronous = NORMAL;
  PRAGMA journal_mode = WAL;
  PRAGMA secure_delete = ON;
  PRAGMA foreign_keys = ON;
  PRAGMA cell_size_check = ON;
  PRAGMA temp_store = MEMORY;
)";

using Statement = std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)>;

// SQLite answers a failed open with a read-only one. That would hide the cause, and after a brief
// lack of descriptors leave the database read-only. This replacement repeats the failure instead.
int open_without_fallback(const char* path, int flags, int mode) {
  thread_local const char* failed_path = nullptr;
  if (std::exchange(failed_path, nullptr) == path && (flags & O_ACCMODE) == O_RDONLY) return -1;
  const int descriptor = ::open(path, flags, mode);
  if (descriptor < 0 && (flags & O_ACCMODE) == O_RDWR) failed_path = path;
  return descriptor;
}

int bind_parameter(const Statement& statement, int index, const SqlParameter& parameter) {
  if (!parameter.is_blob) return sqlite3_bind_int64(statement.get(), index, parameter.integer);
  // A null pointer would bind NULL.
  const char* data = parameter.bytes.empty() ? "" : parameter.bytes.data();
  return sqlite3_bind_blob64(statement.get(), index, data, parameter.bytes.size(), SQLITE_STATIC);
}

SqlRow read_row(const Statement& statement) {
  SqlRow row(sqlite3_column_count(statement.get()));
  for (int index = 0; index < std::ssize(row); ++index) {
    if (sqlite3_column_type(statement.get(), index) == SQLITE_INTEGER) {
      row[index].integer = sqlite3_column_int64(statement.get(), index);
    } else if (const void* data = sqlite3_column_blob(statement.get(), index)) {
      row[index].bytes.assign(static_cast<const char*>(data),
                              sqlite3_column_bytes(statement.get(), index));
    }
  }
  return row;
}

}  // namespace

Result<std::unique_ptr<Database>> Database::open(const std::filesystem::path& path,
                                                 std::span<const char* const> schema_scripts) {
  RACKPOOL_ASSIGN(count_file, CommitCountFile::open_file(path.native() + "-commits"));
  std::unique_ptr<Database> database(new Database(path, std::move(count_file)));
  RACKPOOL_TRY(database->connect());
  RACKPOOL_TRY(database->load_commit_count());
  RACKPOOL_TRY(database->upgrade_schema(schema_scripts));
  const std::string log_path = path.native() + "-wal";
  database->log_file_ = FileDescriptor(::open(log_path.c_str(), O_RDWR | O_CLOEXEC));
  if (!database->log_file_) return make_system_error("cannot open " + log_path);
  RACKPOOL_TRY(database->load_page_history());
  database->preallocate_log();
  return database;
}

Database::~Database() { sqlite3_close(connection_); }

Status Database::connect() {
  static std::once_flag replacement_flag;
  std::call_once(replacement_flag, [] {
    sqlite3_vfs* const file_system = sqlite3_vfs_find(nullptr);
    file_system->xSetSystemCall(file_system, "open",
                                reinterpret_cast<sqlite3_syscall_ptr>(open_without_fallback));
  });
  // SQLite gives the log the mode of this file. Closing a descriptor of the file would release the
  // lock of another Database in this process, so `mknod` creates it.
  if (::mknod(path_.c_str(), S_IFREG | 0600, 0) != 0 && errno != EEXIST)
    return make_system_error("cannot create " + path_.native());
  // SQLite would take an empty file for a new database, and delete its log.
  struct stat file{};
  struct stat log{};
  const bool is_new = ::stat(path_.c_str(), &file) == 0 && file.st_size == 0;
  if (is_new && ::stat((path_.native() + "-wal").c_str(), &log) == 0 && log.st_size != 0) {
    return make_error(ErrorCode::corrupt,
                      concatenate("the database ", path_.native(), " is empty, but its log has ",
                                  log.st_size, " bytes"));
  }
  if (is_new && count_file_.get_count()) return make_loss_error("it is empty");
  RACKPOOL_TRY(check_result(sqlite3_open_v2(path_.c_str(), &connection_,
                                            SQLITE_OPEN_READWRITE | SQLITE_OPEN_NOMUTEX, nullptr)));
  // Closing then neither waits for the disk nor releases the log's preallocated blocks.
  RACKPOOL_TRY(
      check_result(sqlite3_db_config(connection_, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr)));
  // The hook replaces automatic checkpoints, which would make a commit wait for the disk.
  const auto record_commit = [](void* log_bytes, sqlite3*, const char*, int frame_count) {
    *static_cast<std::size_t*>(log_bytes) = kLogHeaderBytes + frame_count * kLogFrameBytes;
    return SQLITE_OK;
  };
  sqlite3_wal_hook(connection_, record_commit, &log_bytes_);
  // A rollback journal for the first page would double the synchronisations of a first start.
  if (is_new) RACKPOOL_TRY(run_script("PRAGMA journal_mode = OFF"));
  return run_script(kConnectionSettings);
}

Status Database::load_commit_count() {
  RACKPOOL_ASSIGN(rows, query_rows("PRAGMA application_id"));
  commit_count_ = observed_commit_count_ = static_cast<std::uint32_t>(rows.at(0).at(0).integer);
  const std::uint32_t durable_count = count_file_.get_count().value_or(commit_count_);
  if (static_cast<std::int32_t>(durable_count - commit_count_) <= 0) return {};
  return make_loss_error(concatenate("it has ", commit_count_, " of ", durable_count));
}

Status Database::load_page_history() {
  database_file_ = FileDescriptor(::open(path_.c_str(), O_RDONLY | O_CLOEXEC));
  if (!database_file_) return make_system_error("cannot open " + path_.native());
  page_history_ = std::make_unique<PageHistory>(database_file_.get(), log_file_.get(),
                                                count_file_.get_descriptor());
  const Result<std::uint32_t> page_number = page_history_->find_reverted_page();
  if (!page_number) {
    return make_error(
        page_number.error().code,
        concatenate("the database ", path_.native(), " failed: ", page_number.error().message));
  }
  if (*page_number == 0) return {};
  return make_loss_error(concatenate("its page ", *page_number, " has an earlier version"));
}

Status Database::make_loss_error(std::string_view cause) const {
  return make_error(ErrorCode::corrupt,
                    concatenate("the database ", path_.native(), " has lost commits: ", cause,
                                ". Restore it and its log, or delete ",
                                count_file_.get_path().native(), " to continue without them"));
}

Status Database::check_integrity() {
  if (count_file_.was_damaged())
    return make_error(ErrorCode::corrupt, count_file_.get_path().native() + " is damaged");
  RACKPOOL_ASSIGN(rows, query_rows("PRAGMA integrity_check(1)"));
  std::string finding = rows.at(0).at(0).bytes;
  if (finding == "ok") return {};
  std::ranges::replace(finding, '\n', ' ');
  return make_error(ErrorCode::corrupt,
                    concatenate("the database ", path_.native(), " is damaged: ", finding));
}

Status Database::upgrade_schema(std::span<const char* const> schema_scripts) {
  RACKPOOL_ASSIGN(rows, query_rows("PRAGMA user_version"));
  schema_version_ = rows.at(0).at(0).integer;
  if (schema_version_ > schema_scripts.size()) {
    return make_error(
        ErrorCode::invalid_argument,
        concatenate("the database ", path_.native(), " has schema version ", schema_version_,
                    ", but this release supports versions up to ", schema_scripts.size()));
  }
  for (; schema_version_ < schema_scripts.size(); ++schema_version_) {
    RACKPOOL_TRY(run_transaction([&] {
      return run_script(concatenate(schema_scripts[schema_version_],
                                    "; PRAGMA user_version = ", schema_version_ + 1));
    }));
  }
  return {};
}

// A file system that cannot preallocate only loses the reserve.
void Database::preallocate_log() const {
  std::ignore = ::fallocate(log_file_.get(), FALLOC_FL_KEEP_SIZE, 0, kPreallocatedLogBytes);
}

Status Database::check_result(int result_code) const {
  // sqlite3_system_errno is not set by a failed commit.
  const int error_number = result_code == SQLITE_FULL ? ENOSPC : errno;
  if (result_code == SQLITE_OK || result_code == SQLITE_DONE) return {};
  std::string message =
      concatenate("the database ", path_.native(), " failed: ", sqlite3_errmsg(connection_));
  ErrorCode code = ErrorCode::io_error;
  if (result_code == SQLITE_CORRUPT || result_code == SQLITE_NOTADB) code = ErrorCode::corrupt;
  if (result_code == SQLITE_CONSTRAINT) code = ErrorCode::conflict;
  if (result_code == SQLITE_FULL || result_code == SQLITE_IOERR || result_code == SQLITE_CANTOPEN) {
    message += ": " + std::generic_category().message(error_number);
  }
  return make_error(code, std::move(message));
}

Status Database::run_script(const std::string& sql) {
  return check_result(sqlite3_exec(connection_, sql.c_str(), nullptr, nullptr, nullptr));
}

Result<std::vector<SqlRow>> Database::query_rows(std::string_view sql,
                                                 std::initializer_list<SqlParameter> parameters) {
  const std::lock_guard lock(mutex_);
  sqlite3_stmt* prepared = nullptr;
  RACKPOOL_TRY(check_result(sqlite3_prepare_v2(connection_, sql.data(),
                                               static_cast<int>(sql.size()), &prepared, nullptr)));
  const Statement statement(prepared, sqlite3_finalize);
  RACKPOOL_ASSERT(sqlite3_bind_parameter_count(prepared) == std::ssize(parameters));
  for (int index = 0; const SqlParameter& parameter : parameters)
    RACKPOOL_TRY(check_result(bind_parameter(statement, ++index, parameter)));
  std::vector<SqlRow> rows;
  int result_code = 0;
  while ((result_code = sqlite3_step(prepared)) == SQLITE_ROW) rows.push_back(read_row(statement));
  RACKPOOL_TRY(check_result(result_code));
  return rows;
}

Status Database::execute(std::string_view sql, std::initializer_list<SqlParameter> parameters) {
  const std::lock_guard lock(mutex_);
  if (sqlite3_get_autocommit(connection_) != 0)
    return run_transaction([&] { return execute(sql, parameters); });
  RACKPOOL_TRY(query_rows(sql, parameters));
  return {};
}

Status Database::run_transaction(const std::function<Status()>& body) {
  const std::lock_guard lock(mutex_);
  RACKPOOL_ASSERT(sqlite3_get_autocommit(connection_) != 0);
  // Runs after an exception too. Without an open transaction, the statement has no effect.
  const auto roll_back = [](sqlite3* connection) {
    sqlite3_exec(connection, "ROLLBACK", nullptr, nullptr, nullptr);
  };
  const std::unique_ptr<sqlite3, decltype(roll_back)> rollback_guard(connection_);
  RACKPOOL_TRY(run_script("BEGIN"));
  RACKPOOL_TRY(body());
  RACKPOOL_TRY(run_script(concatenate(
      "PRAGMA application_id = ", static_cast<std::int32_t>(commit_count_ + 1), "; COMMIT")));
  ++commit_count_;
  return {};
}

std::uint32_t Database::get_commit_count() {
  const std::lock_guard lock(mutex_);
  return commit_count_;
}

Status Database::sync_commits() {
  const std::lock_guard sync_lock(sync_mutex_);
  RACKPOOL_TRY(sync_log());
  const std::lock_guard lock(mutex_);
  // The commits are durable without it, and the next call repeats it after a failure.
  if (log_bytes_ >= kMaxLogBytes) std::ignore = checkpoint_log();
  return {};
}

Status Database::purge_deleted_rows() {
  const std::lock_guard sync_lock(sync_mutex_);
  RACKPOOL_TRY(sync_log());
  return checkpoint_log();
}

Status Database::checkpoint_if_idle() {
  const std::lock_guard sync_lock(sync_mutex_);
  const std::uint32_t commit_count = get_commit_count();
  const bool is_idle = std::exchange(observed_commit_count_, commit_count) == commit_count;
  return is_idle && checkpointed_commit_count_ != commit_count ? checkpoint_log() : Status{};
}

Status Database::sync_log() {
  const std::uint32_t commit_count = get_commit_count();
  if (commit_count == synced_commit_count_) return {};
  if (!unsynced_log_.empty()) {
    const std::lock_guard lock(mutex_);
    RACKPOOL_TRY(copy_unsynced_log());
    // A write to part of an evicted page would read the lost block.
    const std::string pages = unsynced_log_ + std::string(-log_bytes_ % ::getpagesize(), '\0');
    if (::pwrite(log_file_.get(), pages.data(), pages.size(), 0) != std::ssize(pages))
      return make_system_error("cannot write the log of " + path_.native());
  }
  if (::fdatasync(log_file_.get()) != 0) {
    auto error = make_system_error("cannot synchronise the log of " + path_.native());
    RACKPOOL_TRY(copy_unsynced_log());
    return error;
  }
  unsynced_log_ = {};
  // The files and their directory may be new.
  if (!synced_commit_count_) {
    for (const char* directory : {".", ".."})
      RACKPOOL_TRY(sync_file(path_.parent_path() / directory));
  }
  RACKPOOL_TRY(count_file_.write_count(commit_count));
  synced_commit_count_ = commit_count;
  return {};
}

Status Database::copy_unsynced_log() {
  const std::lock_guard lock(mutex_);
  std::string tail(log_bytes_ - unsynced_log_.size(), '\0');
  if (::pread(log_file_.get(), tail.data(), tail.size(), std::ssize(unsynced_log_)) !=
      std::ssize(tail)) {
    return make_system_error("cannot read the log of " + path_.native());
  }
  unsynced_log_ += tail;
  return {};
}

Status Database::checkpoint_log() {
  const std::lock_guard lock(mutex_);
  // A checkpoint copies frames without verifying them, so the disk must have all of them.
  RACKPOOL_TRY(sync_log());
  const Status history_status = page_history_->begin_checkpoint();
  RACKPOOL_TRY(check_result(sqlite3_wal_checkpoint_v2(
      connection_, nullptr, SQLITE_CHECKPOINT_TRUNCATE, nullptr, nullptr)));
  // A full or failing disk must not prevent the erasure of credentials. It only suspends the
  // history.
  if (history_status) std::ignore = page_history_->end_checkpoint(commit_count_);
  log_bytes_ = 0;
  checkpointed_commit_count_ = get_commit_count();
  preallocate_log();
  // The first commit to an empty log synchronises the log's header. This one spares the next caller
  // that wait, and the next commit repeats it after a failure.
  std::ignore = run_script(concatenate("PRAGMA user_version = ", schema_version_));
  return {};
}

}  // namespace rackpool
