// The records of the node's snapshots, in SQLite.
#pragma once

#include <set>
#include <span>
#include <vector>

#include "services/registry/digest.h"
#include "services/snapshotter/record.pb.h"
#include "services/support/database.h"

namespace rackpool::snapshotter {

// Between a digest and a record's field of 32 bytes.
[[nodiscard]] std::string encode_digest(const registry::Digest& digest);
[[nodiscard]] registry::Digest decode_digest(const std::string& bytes);

struct LoadedRecords {
  std::vector<Record> records;
  // Whether a row does not match its checksum, or may be missing. Such rows stay in the table.
  bool has_damage = false;
  // The ids that `delete_last_record` has added.
  std::set<std::uint64_t> deleted_ids;
};

// Thread-safe, except that calls of `write_records` must not overlap.
class RecordTable {
 public:
  [[nodiscard]] static Result<RecordTable> open_table(const std::filesystem::path& state_directory);

  // Logs each damaged row.
  [[nodiscard]] Result<LoadedRecords> load_records() const;
  // Adds or replaces `saved`, and deletes the records with the names of `deleted`, atomically.
  [[nodiscard]] Status write_records(std::span<const Record> saved,
                                     std::span<const Record> deleted = {}) const;
  // Deletes `record`, which has no alias, and adds its id to LoadedRecords::deleted_ids,
  // atomically.
  [[nodiscard]] Status delete_last_record(const Record& record) const;
  // Removes `ids` from LoadedRecords::deleted_ids. The highest id stays, so that none is reused.
  [[nodiscard]] Status erase_deleted_ids(std::span<const std::uint64_t> ids) const;
  // Creates the file kRecordMarkerName, which stays until `remove_marker`.
  [[nodiscard]] Status create_marker() const;
  // A marker that remains after an error only makes `rackpool down` keep the directory.
  void remove_marker() const;
  // Makes the writes so far survive a power loss.
  [[nodiscard]] Status sync_records() const { return database_->sync_commits(); }
  // The next call repeats a failed checkpoint.
  void checkpoint_if_idle() { std::ignore = database_->checkpoint_if_idle(); }

 private:
  RecordTable(std::filesystem::path directory, std::unique_ptr<Database> database)
      : directory_(std::move(directory)), database_(std::move(database)) {}

  std::filesystem::path directory_;
  std::unique_ptr<Database> database_;
};

}  // namespace rackpool::snapshotter
