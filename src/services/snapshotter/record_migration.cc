#include "services/snapshotter/record_migration.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "core/base/errors.h"
#include "core/base/hash.h"
#include "services/snapshotter/data_directory.h"
#include "services/snapshotter/record_file.pb.h"
#include "services/snapshotter/snapshot_keys.h"
#include "services/support/file_replacement.h"
#include "services/support/files.h"
#include "services/support/record_directory_migration.h"

namespace rackpool::snapshotter {
namespace {

namespace fs = std::filesystem;

std::optional<RecordFile> parse_record_file(const std::string& bytes, std::uint64_t id) {
  constexpr char kChecksumTag = RecordFile::kChecksumFieldNumber << 3 | 1;
  constexpr std::size_t kChecksumFieldBytes = 9;
  RecordFile file;
  if (!file.ParseFromString(bytes) || file.id() != id || !file.has_info()) return std::nullopt;
  if (bytes.front() == kChecksumTag &&
      file.checksum() != hash_text(std::string_view(bytes).substr(kChecksumFieldBytes), 0)) {
    return std::nullopt;
  }
  return file;
}

Record convert_record(const RecordFile& file) {
  Record record;
  record.set_id(file.id());
  *record.mutable_info() = file.info();
  record.set_marker_time_ns(file.marker_time_ns());
  record.set_is_pooled(file.has_pool_chain());
  if (file.has_pool_chain()) {
    record.set_chain_id(file.pool_chain().chain_id());
  } else if (const auto chain_id = parse_layer_name(file.info().name());
             chain_id && file.info().kind() == api::COMMITTED) {
    record.set_chain_id(encode_digest(*chain_id));
  }
  if (file.has_mounted_chain()) {
    record.mutable_mounted_tree()->set_tenant(file.mounted_chain().tenant());
    record.mutable_mounted_tree()->set_chain_id(file.mounted_chain().chain_id());
  }
  return record;
}

}  // namespace

Result<std::vector<std::uint64_t>> migrate_record_files(const fs::path& state_directory,
                                                        const RecordTable& table) {
  RACKPOOL_TRY(replace_old_record_directory(state_directory));
  const fs::path directory = state_directory / kUnmigratedDirectoryName;
  if (::access(directory.c_str(), F_OK) != 0 && errno == ENOENT) return {};
  RACKPOOL_ASSIGN(ids, list_numbered_entries(directory));
  std::vector<Record> records;
  std::vector<fs::path> migrated_paths;
  std::vector<std::uint64_t> damaged_ids;
  for (const std::uint64_t id : ids) {
    const fs::path path = directory / std::to_string(id);
    const FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!descriptor) return make_system_error("open " + path.string());
    RACKPOOL_ASSIGN(bytes, daemon::read_descriptor(descriptor.get(), path.native(), SIZE_MAX));
    const std::optional<RecordFile> file = parse_record_file(bytes, id);
    if (!file) {
      spdlog::error(
          "the snapshot record {} is damaged. Restore the file, or delete it and remove the "
          "container or image that has the snapshot. Then restart the node",
          path.native());
      damaged_ids.push_back(id);
      continue;
    }
    records.push_back(convert_record(*file));
    for (const RecordFile& alias : file->aliases()) records.push_back(convert_record(alias));
    migrated_paths.push_back(path);
  }
  RACKPOOL_TRY(table.write_records(records));
  RACKPOOL_TRY(table.sync_records());
  for (const fs::path& path : migrated_paths) {
    if (::unlink(path.c_str()) != 0) return make_system_error("remove " + path.string());
  }
  // A file that reappeared after a power loss would overwrite a later version of its record.
  RACKPOOL_TRY(sync_file(directory));
  // Only temporary files remain. After an error, the next call tries again.
  if (std::error_code error; damaged_ids.empty()) fs::remove_all(directory, error);
  return damaged_ids;
}

}  // namespace rackpool::snapshotter
