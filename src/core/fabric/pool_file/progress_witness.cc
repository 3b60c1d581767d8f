#include "core/fabric/pool_file/progress_witness.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <fstream>

#include "core/base/errors.h"
#include "core/base/runtime.h"

namespace rackpool {
namespace {

namespace fs = std::filesystem;

// The start of a witness. In shared memory, the path of the pool file, a zero byte and a
// FileIdentity follow. On a disk, the last record of each retired pool id follows.
struct WitnessRecord {
  std::uint64_t change_count = 0;
  std::uint64_t name = 0;
};

// A file system reuses inode numbers, so the time of creation is included where it is known.
struct FileIdentity {
  std::uint64_t device = 0;
  std::uint64_t inode = 0;
  std::uint64_t birth_time_ns = 0;
  std::uint64_t is_on_disk = 0;

  friend bool operator==(const FileIdentity&, const FileIdentity&) = default;
};

// Returns what a current witness of `file` holds. The name is 0 if the pool has never been used.
WitnessRecord read_progress(const PoolFile& file) {
  std::array<std::uint64_t, 2> words{};
  const auto& [lineage, change_count] = words;
  if (!file.read_words(PoolProgress::get_offset(file.get_geometry()), words) || lineage == 0)
    return {};
  return {change_count, lineage ^ file.get_geometry().pool_id};
}

// A witness that exists must not be skipped for lack of descriptors or memory.
bool is_resource_exhausted() { return errno == EMFILE || errno == ENFILE || errno == ENOMEM; }

// Returns nullopt unless `path` is a witness with `name`.
Result<std::optional<std::uint64_t>> read_witnessed_count(const fs::path& path,
                                                          std::uint64_t name) {
  const auto witness = ProcessLocalDescriptor::open(path, O_RDONLY | O_NONBLOCK);
  if (!witness && is_resource_exhausted())
    return make_system_error(concatenate("cannot open ", path));
  WitnessRecord record;
  if (read(witness.get(), &record, sizeof record) != sizeof record || record.name != name)
    return std::nullopt;
  return record.change_count;
}

fs::path get_volatile_directory(uid_t user_id = geteuid()) {
  return concatenate("/dev/shm/.rackpool-progress-", user_id);
}

fs::path get_volatile_path(std::uint64_t name, uid_t user_id = geteuid()) {
  return get_volatile_directory(user_id) / std::to_string(name);
}

// Empty if /proc does not list this thread. /proc/self has no descriptors after the main thread's
// exit.
fs::path get_real_path(const PoolFile& file) {
  std::error_code error;
  return fs::read_symlink(concatenate("/proc/thread-self/fd/", file.get_descriptor()), error);
}

bool is_in_memory(const PoolFile& file) {
  struct statfs file_system = {};
  return fstatfs(file.get_descriptor(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
}

FileIdentity identify_file(const PoolFile& file) {
  struct statx status = {};
  if (statx(file.get_descriptor(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status) != 0)
    return {};
  return {makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino,
          std::uint64_t{1'000'000'000} * status.stx_btime.tv_sec + status.stx_btime.tv_nsec,
          is_in_memory(file) ? 0U : 1U};
}

fs::path get_durable_path(const PoolFile& file) { return get_real_path(file) += ".progress"; }

// Root may create the durable witness of another user's file. `check_durable_witness_access`
// reports the result of a failure.
void copy_owner_and_mode(const PoolFile& file, int witness_descriptor) {
  if (struct stat status = {}; fstat(file.get_descriptor(), &status) == 0 &&
                               fchown(witness_descriptor, status.st_uid, status.st_gid) == 0) {
    fchmod(witness_descriptor, 0600 | (status.st_mode & 0060));
  }
}

// The owner of `file` must not take an unreadable witness for a missing one.
Status check_durable_witness_access(const PoolFile& file) {
  if (struct stat status = {}; fstat(file.get_descriptor(), &status) != 0 ||
                               status.st_uid != geteuid() || is_in_memory(file))
    return {};
  const fs::path path = get_durable_path(file);
  if (struct stat status = {}; stat(path.c_str(), &status) != 0 || status.st_uid == geteuid())
    return {};
  if (ProcessLocalDescriptor::open(path, O_RDONLY | O_NONBLOCK) || errno != EACCES) return {};
  return make_system_error(concatenate("cannot open ", path));
}

// The name of a witness that only has to exist, so that a full /dev/shm can hold it.
std::uint64_t get_write_error_name(const PoolFile& file) { return ~file.get_geometry().pool_id; }

Status synchronise_progress(const PoolFile& file, PoolProgress& progress) {
  constexpr std::uintptr_t kPageBytes = 4096;
  auto* const address = reinterpret_cast<std::byte*>(&progress);
  if (msync(address - reinterpret_cast<std::uintptr_t>(address) % kPageBytes, kPageBytes,
            MS_SYNC) == 0)
    return {};
  const auto error = make_system_error("cannot synchronise the pool file");
  RACKPOOL_TRY(ProgressWitness::record_write_error(file));
  return error;
}

// Fails if another user has created the directory, who could then forge witnesses.
Status create_volatile_directory() {
  const fs::path directory = get_volatile_directory();
  struct stat status = {};
  if ((mkdir(directory.c_str(), 0700) != 0 && errno != EEXIST) ||
      lstat(directory.c_str(), &status) != 0) {
    return make_system_error(concatenate("cannot create ", directory));
  }
  if (status.st_uid == geteuid()) return {};
  return make_error(ErrorCode::access_denied,
                    concatenate(directory, " belongs to user ", status.st_uid));
}

struct WitnessedFile {
  fs::path path;
  // Zeros in a witness of version 0.2.0 or older.
  FileIdentity identity;

  friend bool operator==(const WitnessedFile&, const WitnessedFile&) = default;
};

WitnessedFile read_witnessed_file(const fs::path& volatile_witness) {
  std::ifstream stream(volatile_witness);
  std::string pool_path;
  FileIdentity identity;
  std::getline(stream.seekg(sizeof(WitnessRecord)), pool_path, '\0');
  stream.read(reinterpret_cast<char*>(&identity), sizeof identity);
  return {pool_path, identity};
}

// A path is also missing while its disk is not mounted. Its nearest ancestor is then on another
// one.
bool is_deleted(const WitnessedFile& file) {
  if (std::error_code error; fs::exists(file.path, error)) return false;
  if (file.identity.is_on_disk == 0) return true;
  for (fs::path path = file.path; path.has_relative_path();) {
    path = path.parent_path();
    if (struct stat status = {}; stat(path.c_str(), &status) == 0)
      return status.st_dev == file.identity.device;
  }
  return false;
}

Result<bool> is_retired_name(const fs::path& durable_witness, std::uint64_t name) {
  const auto witness = ProcessLocalDescriptor::open(durable_witness, O_RDONLY | O_NONBLOCK);
  if (!witness && is_resource_exhausted())
    return make_system_error(concatenate("cannot open ", durable_witness));
  WitnessRecord record;
  for (off_t offset = sizeof record;
       pread(witness.get(), &record, sizeof record, offset) == sizeof record;
       offset += sizeof record) {
    if (record.name == name) return true;
    if (record.name == 0) break;
  }
  return false;
}

// Removes the witnesses that are unused and whose pool file has been deleted. The delay covers a
// file that is being replaced.
void remove_obsolete_witnesses(const fs::path& directory) {
  constexpr auto kMinAge = std::chrono::minutes(10);
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    if (entry.last_write_time(error) > fs::file_time_type::clock::now() - kMinAge) continue;
    const auto witness = ProcessLocalDescriptor::open(entry, O_RDONLY);
    if (is_deleted(read_witnessed_file(entry)) && flock(witness.get(), LOCK_EX | LOCK_NB) == 0)
      fs::remove(entry, error);
  }
}

// Creates the witness if necessary. Its description has a lock that prevents its removal.
Result<ProcessLocalDescriptor> open_volatile_witness(const PoolFile& file, std::uint64_t name) {
  RACKPOOL_TRY(create_volatile_directory());
  const fs::path path = get_volatile_path(name);
  const FileIdentity identity = identify_file(file);
  const std::string contents =
      std::string(reinterpret_cast<const char*>(&name), sizeof name) +
      get_real_path(file).native() + '\0' +
      std::string(reinterpret_cast<const char*>(&identity), sizeof identity);
  auto witness = ProcessLocalDescriptor::open(path, O_RDWR | O_CREAT);
  if (witness && flock(witness.get(), LOCK_SH) == 0 &&
      pwrite(witness.get(), contents.data(), contents.size(), offsetof(WitnessRecord, name)) ==
          std::ssize(contents)) {
    return witness;
  }
  return make_system_error(concatenate("cannot create ", path));
}

}  // namespace

Status ProgressWitness::verify_progress(const PoolFile& file) {
  const std::uint64_t name = read_progress(file).name;
  if (name == 0) return {};
  if (get_real_path(file).empty()) {
    return make_error(ErrorCode::io_error, concatenate("cannot resolve pool file ", file.get_path(),
                                                       " through /proc/thread-self/fd"));
  }
  RACKPOOL_TRY(create_volatile_directory());
  RACKPOOL_TRY(check_durable_witness_access(file));
  const auto compare_counts = [&](const fs::path& path) -> Status {
    RACKPOOL_ASSIGN(count, read_witnessed_count(path, name));
    const std::uint64_t witnessed_count = count.value_or(0);
    const std::uint64_t change_count = read_progress(file).change_count;
    if (change_count >= witnessed_count) return {};
    return make_restorable_error(
        get_real_path(file),
        concatenate("is stale: its change count is ", change_count, ", but had reached ",
                    witnessed_count, ", so it is an older copy or has lost writes"));
  };
  for (const fs::path& path : {get_volatile_path(name), get_durable_path(file)}) {
    // A single read of a counter that is rising may be torn.
    if (!compare_counts(path)) RACKPOOL_TRY(compare_counts(path));
  }
  RACKPOOL_ASSIGN(is_retired, is_retired_name(get_durable_path(file), name));
  if (!is_retired) return {};
  return make_restorable_error(get_real_path(file), "is stale: it is a copy from before a restore");
}

Result<bool> ProgressWitness::is_volatile_witness_lost(const PoolFile& file) {
  const std::uint64_t name = read_progress(file).name;
  RACKPOOL_ASSIGN(count, read_witnessed_count(get_volatile_path(name), name));
  return name != 0 && !count;
}

bool ProgressWitness::is_witnessed_path(const PoolFile& file) {
  const WitnessedFile expected{get_real_path(file), identify_file(file)};
  return read_witnessed_file(get_volatile_path(read_progress(file).name)) == expected;
}

bool ProgressWitness::is_unchanged_since_persisted(const PoolFile& file) {
  const WitnessRecord progress = read_progress(file);
  return read_witnessed_count(get_durable_path(file), progress.name).value_or(std::nullopt) ==
         progress.change_count;
}

std::uint64_t ProgressWitness::read_persist_time_ns(const PoolFile& file) {
  struct stat status = {};
  if (stat(get_durable_path(file).c_str(), &status) != 0 || status.st_mtim.tv_sec < 0) return 0;
  return std::uint64_t{1'000'000'000} * status.st_mtim.tv_sec + status.st_mtim.tv_nsec;
}

Status ProgressWitness::retire_witnessed_id(const PoolFile& file) {
  const fs::path path = get_durable_path(file);
  const auto witness = ProcessLocalDescriptor::open(path, O_RDWR | O_NOFOLLOW | O_SYNC);
  if (!witness && errno == ENOENT) return {};
  WitnessRecord record;
  if (witness && (read(witness.get(), &record, sizeof record) != sizeof record || record.name == 0))
    return {};
  // An interrupted append may have left a part of a record.
  constexpr off_t kRecordBytes = sizeof record;
  if (witness &&
      pwrite(witness.get(), &record, sizeof record,
             lseek(witness.get(), 0, SEEK_END) / kRecordBytes * kRecordBytes) == kRecordBytes) {
    return {};
  }
  return make_system_error(concatenate("cannot write ", path));
}

void ProgressWitness::remove_durable_witness(const PoolFile& file) {
  unlink(get_durable_path(file).c_str());
}

Status ProgressWitness::create_volatile_witness(const PoolFile& file) {
  RACKPOOL_ASSIGN(is_lost, is_volatile_witness_lost(file));
  if (is_lost) RACKPOOL_TRY(open_volatile_witness(file, read_progress(file).name));
  return {};
}

Status ProgressWitness::record_write_error(const PoolFile& file) {
  RACKPOOL_TRY(open_volatile_witness(file, get_write_error_name(file)));
  return {};
}

bool ProgressWitness::has_write_error(const PoolFile& file) {
  const auto has_record = [&](uid_t user_id) {
    return access(get_volatile_path(get_write_error_name(file), user_id).c_str(), F_OK) == 0 ||
           errno != ENOENT;
  };
  // Root may mark or restore another user's file.
  struct stat status = {};
  return has_record(geteuid()) || (geteuid() == 0 && fstat(file.get_descriptor(), &status) == 0 &&
                                   has_record(status.st_uid));
}

Status ProgressWitness::record_hash(const PoolFile& file, std::uint64_t hash) {
  RACKPOOL_TRY(open_volatile_witness(file, hash));
  return {};
}

bool ProgressWitness::has_hash(std::uint64_t hash) {
  return access(get_volatile_path(hash).c_str(), F_OK) == 0;
}

Result<ProcessLocalDescriptor> ProgressWitness::open_descriptor(const PoolFile& file) {
  return open_volatile_witness(file, read_progress(file).name);
}

Result<std::unique_ptr<ProgressWitness>> ProgressWitness::open(const PoolFile& file,
                                                               PoolProgress& progress,
                                                               int protection_key) {
  std::uint64_t unused = 0;
  const bool is_new_pool =
      progress.lineage.compare_exchange_strong(unused, get_system_runtime().get_random() | 1);
  // The mapping keeps the lock.
  RACKPOOL_ASSIGN(witness, open_descriptor(file));
  if (is_new_pool) {
    remove_obsolete_witnesses(get_volatile_directory());
    // A file that lost its lineage would pass for a new pool.
    RACKPOOL_TRY(synchronise_progress(file, progress));
  }
  const ForkExclusionScope scope;
  void* const address =
      mmap(nullptr, kWordBytes, PROT_READ | PROT_WRITE, MAP_SHARED, witness.get(), 0);
  if (address == MAP_FAILED) return make_system_error("cannot map the pool's progress witness");
  madvise(address, kWordBytes, MADV_DONTFORK);
  pkey_mprotect(address, kWordBytes, PROT_READ | PROT_WRITE, protection_key);
  return std::unique_ptr<ProgressWitness>(
      new ProgressWitness(static_cast<std::atomic<std::uint64_t>*>(address)));
}

Status ProgressWitness::persist_progress(const PoolFile& file) {
  if (is_in_memory(file)) return {};
  const WitnessRecord record = read_progress(file);
  const fs::path path = get_durable_path(file);
  // With fs.protected_regular, O_CREAT fails for another user's file in a sticky directory.
  const bool is_new = access(path.c_str(), F_OK) != 0;
  const auto witness =
      ProcessLocalDescriptor::open(path, O_WRONLY | O_NOFOLLOW | O_SYNC | (is_new ? O_CREAT : 0));
  if (witness && is_new) copy_owner_and_mode(file, witness.get());
  if (witness && write(witness.get(), &record, sizeof record) == sizeof record &&
      fsync(ProcessLocalDescriptor::open(path.parent_path(), O_RDONLY).get()) == 0) {
    return {};
  }
  return make_system_error(concatenate("cannot write ", path));
}

ProgressWitness::~ProgressWitness() {
  if (!origin_.is_inherited()) munmap(change_count_, kWordBytes);
}

}  // namespace rackpool
