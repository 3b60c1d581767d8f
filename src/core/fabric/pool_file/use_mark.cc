// The use mark, which says whether a pool file is complete without the kernel's page cache.
//
// Invariants:
// 1. A writer makes the in-use mark durable before its first write. Such a file is valid only
//    during that boot, and only while a writer or the volatile witness proves that it lost nothing.
// 2. The synchronised mark is written after all other writes are durable, while no writer exists.
// 3. The header and its copy both have the mark. A copy of the file during which a writer started
//    therefore has two different marks.
// 4. Linux reports a failed write-back only to the descriptions that were open, or else to the
//    first that asks, and never writes those pages again. So whoever learns of one records it
//    outside the file, and only a restore, which rewrites the file, gives it the mark again.
// 5. A stop after such a failure records a hash of the cached contents. The file opens only while
//    it matches, which a remount or the eviction of an unwritten page ends.
//
// A DAX device has no mark, since its memory depends on no host. See
// journal/decisions/pool-rollback.md.

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <fstream>
#include <vector>

#include "core/base/errors.h"
#include "core/fabric/pool_file/pool_file.h"
#include "core/fabric/pool_file/progress_witness.h"

namespace rackpool {
namespace {

// The kernel's UUID as text.
using BootId = std::array<char, 40>;

struct UseMark {
  static constexpr std::uint64_t kNoChecksum = 0;
  static constexpr std::uint64_t kInUse = 1;
  static constexpr std::uint64_t kChecksumBit = 2;
  // In use, but the mark may not be durable yet, or the FilePreparer has not finished.
  static constexpr std::uint64_t kPending = 5;

  // The boot during which the file is in use, or zeros.
  BootId boot_id{};
  // kInUse, kPending, or a checksum with kChecksumBit. kNoChecksum in a new file, or one of
  // version 0.1.0.
  std::uint64_t checksum = kNoChecksum;

  friend bool operator==(const UseMark&, const UseMark&) = default;
};

constexpr UseMark kRestoringMark{{"restoring"}, UseMark::kInUse};

Result<UseMark> make_in_use_mark() {
  UseMark mark{.checksum = UseMark::kInUse};
  if (std::ifstream("/proc/sys/kernel/random/boot_id").getline(mark.boot_id.data(), sizeof(BootId)))
    return mark;
  return make_system_error("cannot read /proc/sys/kernel/random/boot_id");
}

// Version 0.1.0 sets the boot id and leaves the checksum.
bool has_checksum(const UseMark& mark, const UseMark& in_use_mark) {
  return (mark.checksum & UseMark::kChecksumBit) != 0 && mark.boot_id != in_use_mark.boot_id;
}

Result<UseMark> read_mark(const PoolFile& file, std::uint64_t header_position = 0) {
  UseMark mark;
  RACKPOOL_TRY(file.read_bytes(header_position + kBootIdOffset,
                               std::as_writable_bytes(std::span(&mark, 1))));
  return mark;
}

// The header's mark is the first to become in-use and the last to become synchronised.
Status write_mark(const PoolFile& file, const UseMark& mark) {
  std::array<std::uint64_t, 2> positions{0, PoolFileLayout(file.get_geometry()).trailer};
  if ((mark.checksum & UseMark::kChecksumBit) != 0) std::ranges::reverse(positions);
  for (const std::uint64_t position : positions) {
    RACKPOOL_TRY(file.write_bytes(position + kBootIdOffset, std::as_bytes(std::span(&mark, 1))));
  }
  return {};
}

Status check_no_write_errors(const PoolFile& file) {
  if (!ProgressWitness::has_write_error(file)) return {};
  return make_error(
      ErrorCode::io_error,
      concatenate("pool file ", file.get_path(), " stays marked as in use, because its disk has ",
                  "failed writes. Before the machine restarts, export its values, repair the ",
                  "disk and run 'rackpool restore'"));
}

// Makes every page that has data dirty again.
Status rewrite_file(const PoolFile& file) {
  constexpr off_t kPartBytes = 1 << 20;
  const auto seek = [&](off_t position, int whence) {
    return lseek(file.get_descriptor(), position, whence);
  };
  std::vector<std::byte> bytes;
  for (off_t position = 0; (position = seek(position, SEEK_DATA)) >= 0;) {
    const off_t end = seek(position, SEEK_HOLE);
    if (end < 0) break;
    for (; position < end; position += std::ssize(bytes)) {
      bytes.resize(std::min(kPartBytes, end - position));
      RACKPOOL_TRY(file.read_bytes(position, bytes));
      RACKPOOL_TRY(file.write_bytes(position, bytes));
    }
  }
  if (errno == ENXIO) return {};
  return make_system_error(concatenate("cannot find the data of pool file ", file.get_path()));
}

Status write_durable_mark(const PoolFile& file, const UseMark& mark) {
  RACKPOOL_TRY(write_mark(file, mark));
  return file.synchronise();
}

Status replace_mark(const PoolFile& file, const UseMark& in_use_mark, FilePreparer prepare_file) {
  RACKPOOL_ASSIGN(mark, read_mark(file));
  if (mark == in_use_mark) return {};
  RACKPOOL_TRY(ProgressWitness::create_volatile_witness(file));
  // Another writer, or a retry after a failure, relies on kInUse without synchronising.
  RACKPOOL_TRY(write_durable_mark(file, {in_use_mark.boot_id, UseMark::kPending}));
  const bool was_stopped = has_checksum(mark, in_use_mark) || mark.checksum == UseMark::kPending;
  if (was_stopped && prepare_file != nullptr) RACKPOOL_TRY(prepare_file(file));
  return write_mark(file, in_use_mark);
}

// They include the PoolProgress, so every writer changes them before any other word.
Result<std::vector<std::uint64_t>> read_port_lines(const PoolFile& file) {
  std::vector<std::uint64_t> words(file.get_geometry().port_count * kWordsPerLine);
  RACKPOOL_TRY(file.read_words(PoolOffset{0}, words));
  return words;
}

// Covers the address space up to `end_offset`. Parts that are zero do not count, so holes need not
// be read.
Result<std::uint64_t> compute_checksum(const PoolFile& file, PoolOffset end_offset) {
  constexpr std::uint64_t kPartBytes = 256 << 10;
  const PoolFileLayout layout(file.get_geometry());
  const std::uint64_t end = layout.get_position(end_offset);
  std::vector<std::uint64_t> words;
  std::uint64_t checksum = 0;
  for (std::uint64_t position = layout.address_space; position < end; position += kPartBytes) {
    const off_t data = lseek(file.get_descriptor(), static_cast<off_t>(position), SEEK_DATA);
    if (data > 0) position = data / kPartBytes * kPartBytes;
    if (position >= end) break;
    words.resize(std::min(kPartBytes, end - position) / kWordBytes);
    RACKPOOL_TRY(file.read_bytes(position, std::as_writable_bytes(std::span(words))));
    if (std::ranges::any_of(words, std::identity{}))
      checksum += XXH3_64bits_withSeed(words.data(), words.size() * kWordBytes, position);
  }
  return checksum | UseMark::kChecksumBit;
}

// Covers all words before the segments, whose objects have checksums of their own.
Result<std::uint64_t> compute_control_checksum(const PoolFile& file) {
  return compute_checksum(file, file.get_geometry().get_segment_offset(SegmentId{0}));
}

// Identifies one stop of one pool, since the next writer changes the port lines.
Result<std::uint64_t> compute_stop_hash(const PoolFile& file) {
  RACKPOOL_ASSIGN(words, read_port_lines(file));
  return XXH3_64bits_withSeed(words.data(), words.size() * kWordBytes, file.get_geometry().pool_id);
}

// Only the first call after a stop records them, since pages may be lost before a later one.
Status record_cached_contents(const PoolFile& file) {
  RACKPOOL_ASSIGN(stop_hash, compute_stop_hash(file));
  if (ProgressWitness::has_hash(stop_hash)) return {};
  RACKPOOL_ASSIGN(checksum, compute_checksum(file, file.get_geometry().get_end_offset()));
  RACKPOOL_TRY(ProgressWitness::record_hash(file, stop_hash ^ checksum));
  return ProgressWitness::record_hash(file, stop_hash);
}

Status verify_cached_contents(const PoolFile& file) {
  if (!ProgressWitness::has_write_error(file)) return {};
  RACKPOOL_ASSIGN(stop_hash, compute_stop_hash(file));
  if (!ProgressWitness::has_hash(stop_hash)) return {};
  RACKPOOL_ASSIGN(checksum, compute_checksum(file, file.get_geometry().get_end_offset()));
  // A writer may have started meanwhile, after a verification of its own.
  if (ProgressWitness::has_hash(stop_hash ^ checksum) || file.has_writer() ||
      compute_stop_hash(file) != stop_hash) {
    return {};
  }
  return make_restorable_error(file.get_path(), "has lost the writes that its disk failed");
}

// Fails unless every write to the file, by any process, is on its disk.
Status complete_writes(const PoolFile& file) {
  Status status = file.synchronise();
  Status write_errors = check_no_write_errors(file);
  if (write_errors) return status;
  std::ignore = record_cached_contents(file);
  return write_errors;
}

}  // namespace

Status PoolFile::verify_state() const {
  RACKPOOL_TRY(verify_trailer());
  if (device_) return {};
  RACKPOOL_TRY(ProgressWitness::verify_progress(*this));
  return verify_mark();
}

Status PoolFile::verify_mark() const {
  RACKPOOL_ASSIGN(mark, read_mark(*this));
  RACKPOOL_ASSIGN(in_use_mark, make_in_use_mark());
  if (mark.boot_id == kRestoringMark.boot_id)
    return make_pool_file_error(path_, "is partly restored; run 'rackpool restore' again");
  if (mark.boot_id == BootId{} || has_checksum(mark, in_use_mark)) return {};
  const bool is_same_boot = mark.boot_id == in_use_mark.boot_id;
  RACKPOOL_ASSIGN(is_witness_lost, ProgressWitness::is_volatile_witness_lost(*this));
  if (is_same_boot && (!is_witness_lost || has_writer())) return {};
  // A read that overlaps a write of the mark can return parts of both.
  if (read_mark(*this).value_or(mark) != mark) return verify_mark();
  return make_restorable_error(
      path_, is_same_boot
                 ? "was not stopped cleanly, and its witness in /dev/shm is missing, so it "
                   "may have lost writes"
                 : "was in use when the machine restarted or when it was copied, so it "
                   "may have lost writes");
}

Status PoolFile::verify_checksum() const {
  if (device_) return {};
  RACKPOOL_ASSIGN(mark, read_mark(*this));
  RACKPOOL_ASSIGN(in_use_mark, make_in_use_mark());
  if (!has_checksum(mark, in_use_mark)) return verify_cached_contents(*this);
  RACKPOOL_ASSIGN(trailer_mark, read_mark(*this, PoolFileLayout(geometry_).trailer));
  struct stat status = {};
  if (fstat(get_descriptor(), &status) != 0)
    return make_system_error(concatenate("cannot examine pool file ", path_));
  const std::uint64_t change_time_ns =
      std::uint64_t{1'000'000'000} * status.st_ctim.tv_sec + status.st_ctim.tv_nsec;
  const std::array<std::uint64_t, 3> identity{status.st_dev, status.st_ino, change_time_ns};
  const std::uint64_t file_hash = XXH3_64bits_withSeed(&identity, sizeof identity, mark.checksum);
  // The original file cannot be torn, unless it was written after its stop. A file in memory has no
  // time of its stop, and the nodes repair a stray store into it.
  const std::uint64_t stop_time_ns = ProgressWitness::read_persist_time_ns(*this);
  const bool is_original = ProgressWitness::is_witnessed_path(*this) &&
                           (change_time_ns <= stop_time_ns || stop_time_ns == 0);
  // An interrupted copy leaves two different marks.
  if (mark == trailer_mark && (is_original || ProgressWitness::has_hash(file_hash))) return {};
  RACKPOOL_ASSIGN(checksum, compute_control_checksum(*this));
  if (checksum == mark.checksum && checksum == trailer_mark.checksum) {
    std::ignore = ProgressWitness::record_hash(*this, file_hash);
    return {};
  }
  // A writer has started meanwhile, after a verification of its own.
  if (read_mark(*this).value_or(mark) != mark) return {};
  return make_restorable_error(
      path_, "is torn: its index and control words do not match the checksum of its last stop");
}

bool PoolFile::is_stopped_cleanly() const {
  if (device_) return false;
  const Result<UseMark> mark = read_mark(*this);
  const Result<UseMark> in_use_mark = make_in_use_mark();
  return mark && in_use_mark && has_checksum(*mark, *in_use_mark) && verify_checksum();
}

Status PoolFile::mark_in_use(FilePreparer prepare_file) const {
  if (device_) return {};
  // The pool may have moved between `open` and the caller's lock, which prevents any later move.
  if (is_replaced()) return make_pool_file_error(path_, "was replaced");
  struct flock range = {.l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = kMarkLock, .l_len = 1};
  if (TEMP_FAILURE_RETRY(fcntl(get_descriptor(), F_OFD_SETLKW, &range)) != 0)
    return make_system_error(concatenate("cannot lock pool file ", path_));
  // From here on `has_writer` prevents a new mark, and each held lock slows every close of the
  // file.
  std::ignore = try_lock_range(F_UNLCK, kMarkLock, 1);
  RACKPOOL_ASSIGN(mark, read_mark(*this));
  RACKPOOL_ASSIGN(in_use_mark, make_in_use_mark());
  if (mark == in_use_mark) return {};
  // No other writer starts before `prepare_file` has finished.
  if (TEMP_FAILURE_RETRY(flock(get_descriptor(), LOCK_EX)) != 0)
    return make_system_error(concatenate("cannot lock pool file ", path_));
  Status status = replace_mark(*this, in_use_mark, prepare_file);
  flock(get_descriptor(), LOCK_UN);
  return status;
}

Status PoolFile::synchronise() const {
  if (device_ || fdatasync(get_descriptor()) == 0) return {};
  const auto error = make_system_error(concatenate("cannot synchronise pool file ", path_));
  RACKPOOL_TRY(ProgressWitness::record_write_error(*this));
  return error;
}

// The call starts no write, and reports the errors of the whole file.
void PoolFile::record_write_errors() const {
  if (!device_ && sync_file_range(get_descriptor(), 0, 1, SYNC_FILE_RANGE_WAIT_BEFORE) != 0 &&
      (errno == EIO || errno == ENOSPC || errno == EDQUOT))
    std::ignore = ProgressWitness::record_write_error(*this);
}

Status PoolFile::mark_synchronised() const {
  if (device_) return {};
  RACKPOOL_TRY(ProgressWitness::verify_progress(*this));
  RACKPOOL_TRY(complete_writes(*this));
  RACKPOOL_ASSIGN(checksum, compute_control_checksum(*this));
  RACKPOOL_TRY(write_durable_mark(*this, {.checksum = checksum}));
  return ProgressWitness::persist_progress(*this);
}

// The slow steps hold no lock, so a node that joins meanwhile does not wait for them.
Status PoolFile::mark_synchronised_if_unused() const {
  if (device_) return {};
  RACKPOOL_ASSIGN(ports, read_port_lines(*this));
  RACKPOOL_ASSIGN(mark, read_mark(*this));
  RACKPOOL_ASSIGN(in_use_mark, make_in_use_mark());
  if (mark.boot_id != in_use_mark.boot_id || has_writer()) return {};
  RACKPOOL_TRY(complete_writes(*this));
  RACKPOOL_ASSIGN(checksum, compute_control_checksum(*this));
  if (!try_lock_range(F_WRLCK, kMarkLock, 1)) return {};
  Status status;
  if (!has_writer() && read_port_lines(*this) == ports && read_mark(*this) == mark)
    status = write_mark(*this, {.checksum = checksum});
  std::ignore = try_lock_range(F_UNLCK, kMarkLock, 1);
  RACKPOOL_TRY(status);
  RACKPOOL_TRY(synchronise());
  return ProgressWitness::persist_progress(*this);
}

Status PoolFile::mark_restoring() const {
  RACKPOOL_TRY(lock_exclusively());
  // Before the mark, so that the values can still be exported if the disk fails again.
  if (ProgressWitness::has_write_error(*this)) {
    RACKPOOL_TRY(rewrite_file(*this));
    RACKPOOL_TRY(synchronise());
  }
  return write_durable_mark(*this, kRestoringMark);
}

}  // namespace rackpool
