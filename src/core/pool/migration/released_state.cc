#include "core/pool/migration/released_state.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "core/base/hash.h"
#include "core/fabric/pool_file/generation_record.h"
#include "core/fabric/pool_file/record_directory.h"

namespace rackpool::migration {
namespace {

namespace fs = std::filesystem;

// At this position of the header's page and of its copy.
constexpr std::uint64_t kUseMarkPosition = 2048;

struct UseMark {
  static constexpr std::uint64_t kChecksumBit = 2;

  // The boot during which the file is in use, "restoring", or zeros.
  std::array<char, 40> boot_id;
  // With kChecksumBit, the checksum of the last stop. Release 0.1.0 never sets this word.
  std::uint64_t checksum;
};

// A progress file starts with the pool's record. FILE.progress continues with the records that the
// pool had before each restore.
struct ProgressRecord {
  std::uint64_t change_count;
  // The pool's lineage XOR its id.
  std::uint64_t name;
};

fs::path get_durable_path(const Storage& storage) {
  std::error_code error;
  return fs::canonical(storage.get_path(), error) += ".progress";
}

// Root may open another user's pool. Returns an empty path if the file does not exist.
fs::path find_volatile_file(const Storage& storage, std::uint64_t name) {
  struct stat status = {};
  ::fstat(storage.get_descriptor(), &status);
  for (const uid_t user_id : {status.st_uid, ::geteuid()}) {
    const fs::path path = concatenate("/dev/shm/.rackpool-progress-", user_id, "/", name);
    if (::access(path.c_str(), F_OK) == 0) return path;
  }
  return {};
}

Result<std::vector<ProgressRecord>> read_progress_records(const fs::path& path) {
  const Result<Storage> file = Storage::open(path, O_RDONLY | O_NONBLOCK);
  if (has_error(file, ErrorCode::not_found)) return {};
  if (!file) return tl::unexpected(file.error());
  RACKPOOL_ASSIGN(size, file->get_size());
  return file->read_array<ProgressRecord>(0, size / sizeof(ProgressRecord));
}

struct ProgressEvidence {
  // Whether this machine has not restarted since the pool's last change, or it had none.
  bool has_volatile_record = true;
  bool equals_durable_record = false;
};

Result<ProgressEvidence> verify_progress(const ReleasedPool& pool) {
  const Storage& storage = pool.get_storage();
  const ReleasedPortLine& line = pool.get_port_lines().back();
  if (line.lineage == 0) return ProgressEvidence{};
  const std::uint64_t name = line.lineage ^ pool.get_layout().header.pool_id;
  RACKPOOL_ASSIGN(volatile_records, read_progress_records(find_volatile_file(storage, name)));
  RACKPOOL_ASSIGN(durable_records, read_progress_records(get_durable_path(storage)));
  const auto find_count = [name](const std::vector<ProgressRecord>& records) {
    return !records.empty() && records[0].name == name ? std::optional(records[0].change_count)
                                                       : std::nullopt;
  };
  const std::uint64_t reached_count =
      std::max(find_count(volatile_records), find_count(durable_records)).value_or(0);
  if (line.change_count < reached_count) {
    return make_restore_error(
        storage,
        concatenate("is stale: its change count is ", line.change_count, ", but had reached ",
                    reached_count, ", so it is an older copy or has lost writes"));
  }
  for (std::size_t index = 1; index < durable_records.size(); ++index) {
    if (durable_records[index].name == name)
      return make_restore_error(storage, "is stale: it is a copy from before a restore");
  }
  return ProgressEvidence{find_count(volatile_records).has_value(),
                          find_count(durable_records) == line.change_count};
}

// The sum of the hashes of all parts before the segments that are not zero.
Result<std::uint64_t> compute_control_checksum(const ReleasedPool& pool) {
  constexpr std::uint64_t kPartBytes = 256 << 10;
  const std::uint64_t end = pool.get_layout().get_segment_position(0);
  std::uint64_t checksum = 0;
  for (std::uint64_t position = pool.get_layout().address_space_position; position < end;
       position += kPartBytes) {
    const std::uint64_t size = std::min(kPartBytes, end - position);
    RACKPOOL_ASSIGN(words, pool.get_storage().read_array<std::uint64_t>(position, size / 8));
    if (std::ranges::any_of(words, std::identity{}))
      checksum += XXH3_64bits_withSeed(words.data(), size, position);
  }
  return checksum | UseMark::kChecksumBit;
}

// The first writer chooses the lineage before it advances the epoch.
Status verify_lineage(const ReleasedPool& pool) {
  if (!pool.get_layout().is_format_3() || pool.get_port_lines().back().lineage != 0) return {};
  RACKPOOL_ASSIGN(epoch, pool.read_array(pool.get_layout().epoch_offset, 1));
  if (epoch[0] == 0) return {};
  return make_restore_error(pool.get_storage(), "has lost the memory of its port words");
}

bool have_all_nodes_left(const ReleasedPool& pool) {
  const auto has_state = [&](ReleasedPort::State state) {
    return std::ranges::any_of(pool.get_port_lines(), [state](const ReleasedPortLine& line) {
      return line.port.state == state;
    });
  };
  return has_state(ReleasedPort::revoked) && !has_state(ReleasedPort::attached);
}

Result<ReleasedState> verify_use_mark(const ReleasedPool& pool, const ProgressEvidence& progress) {
  const Storage& storage = pool.get_storage();
  RACKPOOL_ASSIGN(mark, storage.read_object<UseMark>(kUseMarkPosition));
  const std::string_view boot_id(mark.boot_id.begin(), std::ranges::find(mark.boot_id, '\0'));
  if (boot_id == "restoring")
    return make_corrupt_error(storage, "is partly restored; run 'rackpool restore' again");
  std::string current_boot_id;
  if (!(std::ifstream("/proc/sys/kernel/random/boot_id") >> current_boot_id))
    return make_system_error("cannot read /proc/sys/kernel/random/boot_id");

  const bool is_same_boot = boot_id == current_boot_id;
  if (!is_same_boot && (mark.checksum & UseMark::kChecksumBit) != 0) {
    RACKPOOL_ASSIGN(trailer_mark, storage.read_object<UseMark>(pool.get_layout().trailer_position +
                                                               kUseMarkPosition));
    RACKPOOL_ASSIGN(checksum, compute_control_checksum(pool));
    if (checksum == mark.checksum && checksum == trailer_mark.checksum)
      return ReleasedState::current;
    return make_restore_error(
        storage, "is torn: its index and control words do not match the checksum of its last stop");
  }
  if (!find_volatile_file(storage, ~pool.get_layout().header.pool_id).empty())
    return make_restore_error(storage, "may have lost the writes that its disk failed");
  if (boot_id.empty() || (is_same_boot && progress.has_volatile_record))
    return ReleasedState::current;
  if (mark.checksum == 0 && !progress.equals_durable_record && have_all_nodes_left(pool))
    return ReleasedState::unmarked;
  return make_restore_error(
      storage, is_same_boot ? "was not stopped cleanly, and its witness in /dev/shm is missing, so "
                              "it may have lost writes"
                            : "was in use when the machine restarted or when it was copied, so it "
                              "may have lost writes");
}

}  // namespace

tl::unexpected<Error> make_restore_error(const Storage& storage, std::string_view problem) {
  return make_corrupt_error(
      storage, concatenate(problem, "; 'rackpool restore' accepts its contents as a new pool"));
}

Result<ReleasedState> verify_released_state(const ReleasedPool& pool) {
  const Storage& storage = pool.get_storage();
  const ReleasedLayout& layout = pool.get_layout();
  RACKPOOL_ASSIGN(trailer, storage.read_object<ReleasedHeader>(layout.trailer_position));
  if (!trailer.has_valid_checksum() || trailer.pool_id != layout.header.pool_id) {
    return make_corrupt_error(
        storage, "does not end with a copy of its header: part of its memory was lost");
  }
  // The memory of a device depends on no host.
  if (storage.is_device()) return ReleasedState::current;
  if (std::error_code error;
      has_generation_record(get_record_user(storage.get_descriptor()),
                            fs::canonical(storage.get_path(), error), layout.header.pool_id)) {
    return make_restore_error(storage, "is stale: it is a copy from before the pool's migration");
  }
  RACKPOOL_ASSIGN(progress, verify_progress(pool));
  RACKPOOL_ASSIGN(state, verify_use_mark(pool, progress));
  RACKPOOL_TRY(verify_lineage(pool));
  return state;
}

Status mark_as_stopped(const ReleasedPool& pool) {
  const Storage& storage = pool.get_storage();
  RACKPOOL_ASSIGN(mark, storage.read_object<UseMark>(kUseMarkPosition));
  if (mark.boot_id[0] == '\0') return {};
  RACKPOOL_TRY(storage.synchronise());
  RACKPOOL_ASSIGN(checksum, compute_control_checksum(pool));
  for (const std::uint64_t position : {pool.get_layout().trailer_position, std::uint64_t{0}}) {
    RACKPOOL_TRY(storage.write_object(position + kUseMarkPosition, UseMark{.checksum = checksum}));
    RACKPOOL_TRY(storage.synchronise());
  }
  return {};
}

std::uint64_t read_stop_time_ns(const Storage& storage) {
  struct stat status = {};
  if (::stat(get_durable_path(storage).c_str(), &status) != 0 || status.st_mtim.tv_sec < 0)
    return 0;
  return std::uint64_t{1'000'000'000} * status.st_mtim.tv_sec + status.st_mtim.tv_nsec;
}

void remove_progress_file(const Storage& storage) { ::unlink(get_durable_path(storage).c_str()); }

}  // namespace rackpool::migration
