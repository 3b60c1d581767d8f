#include "core/fabric/pool_file/generation_record.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <chrono>
#include <set>
#include <vector>

#include "core/base/errors.h"
#include "core/fabric/pool_file/record_directory.h"
#include "core/fabric/pool_file/session_record.h"

namespace rackpool {
namespace {

namespace fs = std::filesystem;

// One file system block. The checksummed fields lie in its first sector.
struct StoredRecord {
  std::uint64_t instance_id = 0;
  std::uint64_t generation = 0;
  std::uint64_t token_bound = 0;
  std::uint64_t pool_id = 0;
  // XXH3 of the fields above.
  std::uint64_t checksum = 0;
  // Followed by zeros.
  std::array<char, 4056> pool_path{};

  [[nodiscard]] std::uint64_t compute_checksum() const {
    return XXH3_64bits(this, offsetof(StoredRecord, checksum));
  }
};

Result<RecordDirectory> open_directory(uid_t user_id, bool should_create) {
  return RecordDirectory::open(get_generation_directory(user_id), user_id, should_create);
}

Result<GenerationRecord> read_record(const RecordDirectory& directory, std::uint64_t instance_id) {
  RACKPOOL_ASSIGN(file, directory.open_record(instance_id, O_RDONLY));
  StoredRecord stored;
  if (pread(file.get(), &stored, sizeof stored - 1, 0) < 0) {
    return make_system_error(
        concatenate("cannot read record ", instance_id, " in ", directory.get_path()));
  }
  if (stored.checksum != stored.compute_checksum()) return GenerationRecord{instance_id};
  return GenerationRecord{instance_id, stored.generation, stored.token_bound,
                          stored.pool_path.data(), stored.pool_id};
}

// Omits the records that cannot be read.
std::vector<GenerationRecord> list_records(uid_t user_id) {
  std::vector<GenerationRecord> records;
  const Result<RecordDirectory> directory = open_directory(user_id, /*should_create=*/false);
  if (!directory) return records;
  std::error_code error;
  for (fs::directory_iterator entry(directory->get_path(), error), end; entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    std::uint64_t instance_id = 0;
    std::from_chars(name.data(), name.data() + name.size(), instance_id);
    if (Result<GenerationRecord> record = read_record(*directory, instance_id))
      records.push_back(std::move(*record));
  }
  return records;
}

Status write_record(uid_t user_id, const GenerationRecord& record, bool is_durable) {
  StoredRecord stored{record.instance_id, record.generation, record.token_bound, record.pool_id};
  stored.checksum = stored.compute_checksum();
  record.pool_path.native().copy(stored.pool_path.data(), stored.pool_path.size() - 1);
  RACKPOOL_ASSIGN(directory, open_directory(user_id, /*should_create=*/true));
  RACKPOOL_ASSIGN(file, directory.open_record(record.instance_id, O_WRONLY | O_CREAT));
  // systemd-tmpfiles deletes the old files of /var/tmp, unless they have the sticky bit.
  fchmod(file.get(), S_ISVTX | 0600);
  if (pwrite(file.get(), &stored, sizeof stored, 0) != sizeof stored ||
      (is_durable && fdatasync(file.get()) != 0)) {
    return make_system_error(concatenate("cannot write to ", directory.get_path()));
  }
  return is_durable ? directory.synchronise() : Status{};
}

}  // namespace

fs::path get_generation_directory(uid_t user_id) {
  const char* parent = secure_getenv("RACKPOOL_STATE_DIRECTORY");
  if (parent == nullptr || *parent == '\0') parent = user_id == 0 ? "/var/lib" : "/var/tmp";
  return fs::path(parent) / concatenate("rackpool-generations-", user_id);
}

Result<GenerationRecord> load_generation_record(uid_t user_id, std::uint64_t instance_id) {
  Result<GenerationRecord> record =
      open_directory(user_id, /*should_create=*/false).and_then([&](const auto& directory) {
        return read_record(directory, instance_id);
      });
  return has_error(record, ErrorCode::not_found) ? GenerationRecord{instance_id} : record;
}

Status store_generation_record(uid_t user_id, const GenerationRecord& record, bool is_durable) {
  const Status status = write_record(user_id, record, is_durable);
  if (status) return {};
  return make_error(ErrorCode::io_error,
                    concatenate("cannot record the generation of pool file ", record.pool_path,
                                " (RACKPOOL_STATE_DIRECTORY selects another directory): ",
                                status.error().message));
}

bool has_generation_record(uid_t user_id, const fs::path& pool_path, std::uint64_t pool_id) {
  return std::ranges::any_of(list_records(user_id), [&](const GenerationRecord& record) {
    return record.pool_id == pool_id && record.pool_path == pool_path;
  });
}

Status retire_generation_records(uid_t user_id, const fs::path& pool_path) {
  for (GenerationRecord& record : list_records(user_id)) {
    if (record.pool_path != pool_path || record.generation == GenerationRecord::kRetiredGeneration)
      continue;
    record.generation = GenerationRecord::kRetiredGeneration;
    RACKPOOL_TRY(store_generation_record(user_id, record, /*is_durable=*/true));
    SessionRecord::remove_if_unused(user_id, record.instance_id);
  }
  return {};
}

// Each session raises its bound above all others, so the bounds order the records by their use. A
// record that is still being written has a bound of 0, and no path.
void remove_obsolete_records(uid_t user_id) {
  constexpr std::size_t kMaxUnreferencedCount = 256;
  std::vector<GenerationRecord> records = list_records(user_id);
  const Result<RecordDirectory> directory = open_directory(user_id, /*should_create=*/false);
  if (!directory || records.size() <= kMaxUnreferencedCount) return;
  std::ranges::sort(records, std::greater{}, &GenerationRecord::token_bound);
  std::set<fs::path> paths;
  std::size_t unreferenced_count = 0;
  for (const GenerationRecord& record : records) {
    const bool is_referenced =
        record.pool_path.empty() ||
        (paths.insert(record.pool_path).second && access(record.pool_path.c_str(), F_OK) == 0);
    if (is_referenced || ++unreferenced_count <= kMaxUnreferencedCount) continue;
    directory->remove_record(record.instance_id);
    SessionRecord::remove_if_unused(user_id, record.instance_id);
  }
}

std::uint64_t read_token_floor(uid_t user_id) {
  std::uint64_t floor = read_clock_token();
  for (const GenerationRecord& record : list_records(user_id))
    floor = std::max(floor, record.token_bound);
  return floor;
}

std::uint64_t read_clock_token() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::nanoseconds(1);
}

}  // namespace rackpool
