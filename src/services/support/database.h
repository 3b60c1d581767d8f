// An SQLite database of a node's records.
//
// A commit survives a crash of the process at once, and a power loss after `sync_commits`. A power
// loss discards only a suffix of the commits. Only the owner can read the files, and only one
// Database can have them open. A damaged database is never replaced: calls fail with `corrupt`.
// A database that lacks a commit for which `sync_commits` has succeeded does not open, and nor
// does one with a page that the disk has reverted.
#pragma once

#include <concepts>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "core/base/file_descriptor.h"
#include "rackpool/result.h"
#include "services/support/commit_count_file.h"
#include "services/support/page_history.h"

struct sqlite3;

namespace rackpool {

// The value of a `?` parameter. Strings are bound as BLOBs, so they need not be UTF-8.
struct SqlParameter {
  SqlParameter(std::integral auto value) : integer(static_cast<std::int64_t>(value)) {}
  SqlParameter(const std::convertible_to<std::string_view> auto& value)
      : is_blob(true), bytes(value) {}

  bool is_blob = false;
  std::int64_t integer = 0;
  std::string_view bytes;
};

// One column of a result row. `integer` is set for an INTEGER, and `bytes` for a BLOB or TEXT.
struct SqlValue {
  std::int64_t integer = 0;
  std::string bytes;
};

using SqlRow = std::vector<SqlValue>;

// Thread-safe. Errors name the file. Their code is `corrupt`, `conflict` for a violated constraint,
// or `io_error`.
class Database {
 public:
  // Opens or creates the database at `path`. `schema_scripts[N]` upgrades schema version N to
  // N + 1, and a database with a later version is refused. Opening a database that has the latest
  // version needs no free disk space.
  [[nodiscard]] static Result<std::unique_ptr<Database>> open(
      const std::filesystem::path& path, std::span<const char* const> schema_scripts);
  ~Database();

  // Fails if a page is malformed, in which case a query can omit rows and still succeed. Also fails
  // if `open` could not rule out lost commits.
  [[nodiscard]] Status check_integrity();

  // Runs one statement. Outside `run_transaction`, it is a transaction of its own.
  [[nodiscard]] Status execute(std::string_view sql,
                               std::initializer_list<SqlParameter> parameters = {});
  // Runs one statement that changes nothing.
  [[nodiscard]] Result<std::vector<SqlRow>> query_rows(
      std::string_view sql, std::initializer_list<SqlParameter> parameters = {});
  // Commits the statements of `body` if it succeeds, and otherwise none of them. The statements of
  // other threads wait meanwhile. Transactions do not nest.
  [[nodiscard]] Status run_transaction(const std::function<Status()>& body);

  // Makes all commits so far survive a power loss. Other threads' statements wait for it only if
  // the log has reached 4 MiB. Nothing else limits the log, so call it regularly.
  [[nodiscard]] Status sync_commits();
  // Does the same, and erases the bytes of deleted and replaced rows from the files. Call it after
  // deleting credentials. Other threads' statements wait for its synchronisations.
  [[nodiscard]] Status purge_deleted_rows();
  // Calls `purge_deleted_rows` if rows have changed, but none since the previous call. Damage in
  // the log loses all later commits, but in the database file only one page. The first call that
  // finds no change also erases the rows that a crashed process has deleted.
  [[nodiscard]] Status checkpoint_if_idle();

 private:
  Database(std::filesystem::path path, CommitCountFile count_file)
      : path_(std::move(path)), count_file_(std::move(count_file)) {}

  [[nodiscard]] Status connect();
  [[nodiscard]] Status load_commit_count();
  [[nodiscard]] Status load_page_history();
  [[nodiscard]] Status make_loss_error(std::string_view cause) const;
  [[nodiscard]] Status upgrade_schema(std::span<const char* const> schema_scripts);
  [[nodiscard]] Status run_script(const std::string& sql);
  [[nodiscard]] Status check_result(int result_code) const;
  void preallocate_log() const;
  [[nodiscard]] std::uint32_t get_commit_count();
  // These three require `sync_mutex_`.
  [[nodiscard]] Status sync_log();
  [[nodiscard]] Status copy_unsynced_log();
  [[nodiscard]] Status checkpoint_log();

  const std::filesystem::path path_;
  // SQLite's write-ahead log.
  FileDescriptor log_file_;
  // It stays open, because closing it would release SQLite's lock.
  FileDescriptor database_file_;

  // Guards the five members below. It precedes `mutex_` in lock order.
  std::mutex sync_mutex_;
  // It is written after the log is synchronised, so it is never ahead of an undamaged database.
  CommitCountFile count_file_;
  // The value of `commit_count_` before the latest successful `sync_log`.
  std::optional<std::uint32_t> synced_commit_count_;
  // The same at the previous `checkpoint_if_idle`, and at the latest checkpoint.
  std::uint32_t observed_commit_count_ = 0;
  std::optional<std::uint32_t> checkpointed_commit_count_;
  // The log's bytes, from a failed fsync until a successful one. The kernel takes the lost pages
  // for clean: it may evict them, and the next fsync would succeed without writing them.
  std::string unsynced_log_;

  // Guards the members below.
  std::recursive_mutex mutex_;
  sqlite3* connection_ = nullptr;
  std::size_t schema_version_ = 0;
  // Of all transactions since the database's creation, modulo 2^32. Each one stores it in the
  // header field `application_id`, which needs no further page.
  std::uint32_t commit_count_ = 0;
  // Up to the end of the latest commit.
  std::size_t log_bytes_ = 0;
  std::unique_ptr<PageHistory> page_history_;
};

}  // namespace rackpool
