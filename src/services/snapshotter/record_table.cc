#include "services/snapshotter/record_table.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "core/base/errors.h"
#include "core/base/hash.h"
#include "services/registry/text.h"
#include "services/snapshotter/state_files.h"
#include "services/support/file_replacement.h"

namespace rackpool::snapshotter {
namespace {

// `record` is a Record of record.proto.
constexpr std::array kSchema{
    "CREATE TABLE snapshots (name BLOB PRIMARY KEY, record BLOB NOT NULL,"
    " checksum INTEGER NOT NULL)",
    "CREATE TABLE deleted_ids (id INTEGER PRIMARY KEY)"};
constexpr const char* kDeleteStatement = "DELETE FROM snapshots WHERE name = ?";

// SQLite has no checksums, and a torn message can be a valid one with other fields.
std::int64_t compute_checksum(std::string_view record_bytes) {
  return static_cast<std::int64_t>(hash_text(record_bytes, 0));
}

}  // namespace

std::string encode_digest(const registry::Digest& digest) {
  return {digest.bytes.begin(), digest.bytes.end()};
}

registry::Digest decode_digest(const std::string& bytes) {
  registry::Digest digest;
  std::memcpy(digest.bytes.data(), bytes.data(), std::min(bytes.size(), digest.bytes.size()));
  return digest;
}

Result<RecordTable> RecordTable::open_table(const std::filesystem::path& state_directory) {
  RACKPOOL_ASSIGN(database, Database::open(state_directory / kRecordDatabaseName, kSchema));
  return RecordTable(state_directory, std::move(database));
}

Result<LoadedRecords> RecordTable::load_records() const {
  RACKPOOL_ASSIGN(rows, database_->query_rows("SELECT name, record, checksum FROM snapshots"));
  RACKPOOL_ASSIGN(id_rows, database_->query_rows("SELECT id FROM deleted_ids"));
  LoadedRecords loaded;
  if (const Status status = database_->check_integrity(); !status) {
    loaded.has_damage = true;
    spdlog::error("snapshot records may be missing: {}", status.error().describe());
  }
  for (const SqlRow& row : id_rows) loaded.deleted_ids.insert(row[0].integer);
  for (const SqlRow& row : rows) {
    Record record;
    if (row[2].integer == compute_checksum(row[1].bytes) && record.ParseFromString(row[1].bytes) &&
        record.info().name() == row[0].bytes) {
      loaded.records.push_back(std::move(record));
      continue;
    }
    loaded.has_damage = true;
    spdlog::error(
        "the record of snapshot {} in {} is damaged, and its files are kept. Remove the container "
        "or image that has the snapshot",
        registry::quote_text(row[0].bytes), (directory_ / kRecordDatabaseName).native());
  }
  return loaded;
}

Status RecordTable::write_records(std::span<const Record> saved,
                                  std::span<const Record> deleted) const {
  if (!saved.empty()) RACKPOOL_TRY(create_marker());
  return database_->run_transaction([&]() -> Status {
    for (const Record& record : deleted) {
      RACKPOOL_TRY(database_->execute(kDeleteStatement, {record.info().name()}));
    }
    for (const Record& record : saved) {
      const std::string bytes = record.SerializeAsString();
      RACKPOOL_TRY(database_->execute("INSERT OR REPLACE INTO snapshots VALUES (?, ?, ?)",
                                      {record.info().name(), bytes, compute_checksum(bytes)}));
    }
    return {};
  });
}

Status RecordTable::delete_last_record(const Record& record) const {
  return database_->run_transaction([&]() -> Status {
    RACKPOOL_TRY(database_->execute(kDeleteStatement, {record.info().name()}));
    return database_->execute("REPLACE INTO deleted_ids VALUES (?)", {record.id()});
  });
}

Status RecordTable::erase_deleted_ids(std::span<const std::uint64_t> ids) const {
  return database_->run_transaction([&]() -> Status {
    for (const std::uint64_t id : ids) {
      RACKPOOL_TRY(database_->execute(
          "DELETE FROM deleted_ids WHERE id = ? AND id < (SELECT max(id) FROM deleted_ids)", {id}));
    }
    return {};
  });
}

void RecordTable::remove_marker() const { ::unlink((directory_ / kRecordMarkerName).c_str()); }

Status RecordTable::create_marker() const {
  const std::filesystem::path path = directory_ / kRecordMarkerName;
  if (::mknod(path.c_str(), S_IFREG | 0600, 0) != 0)
    return errno == EEXIST ? Status() : make_system_error("create " + path.string());
  Status status = sync_file(directory_);
  if (!status) ::unlink(path.c_str());
  return status;
}

}  // namespace rackpool::snapshotter
