#include "core/fabric/pool_file/progress_witness.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <fstream>

#include "core/base/errors.h"
#include "core/base/runtime.h"

namespace rackpool {
namespace {

namespace fs = std::filesystem;

// The start of a witness. In shared memory, the path of the pool file follows.
struct WitnessRecord {
  std::uint64_t change_count = 0;
  std::uint64_t name = 0;
};

std::uint64_t get_witness_name(const PoolFile& file, const PoolProgress& progress) {
  return progress.lineage.load() ^ file.get_geometry().pool_id;
}

fs::path get_real_path(const PoolFile& file) {
  std::error_code error;
  return fs::read_symlink(concatenate("/proc/self/fd/", file.get_descriptor()), error);
}

fs::path get_durable_path(const PoolFile& file) { return get_real_path(file) += ".progress"; }

Status synchronise_progress(PoolProgress& progress) {
  constexpr std::uintptr_t kPageBytes = 4096;
  auto* const address = reinterpret_cast<std::byte*>(&progress);
  if (msync(address - reinterpret_cast<std::uintptr_t>(address) % kPageBytes, kPageBytes,
            MS_SYNC) == 0)
    return {};
  return make_system_error("cannot synchronise the pool file");
}

// Fails if another user has created the directory, who could then forge witnesses.
Result<fs::path> create_volatile_directory() {
  fs::path directory = concatenate("/dev/shm/.rackpool-progress-", geteuid());
  struct stat status = {};
  if ((mkdir(directory.c_str(), 0700) != 0 && errno != EEXIST) ||
      lstat(directory.c_str(), &status) != 0) {
    return make_system_error(concatenate("cannot create ", directory));
  }
  if (status.st_uid == geteuid()) return directory;
  return make_error(ErrorCode::access_denied,
                    concatenate(directory, " belongs to user ", status.st_uid));
}

// Removes the witnesses that are unused and whose pool file has been deleted. The delay covers a
// file that is being replaced.
void remove_obsolete_witnesses(const fs::path& directory) {
  constexpr auto kMinAge = std::chrono::minutes(10);
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    if (entry.last_write_time(error) > fs::file_time_type::clock::now() - kMinAge) continue;
    std::string pool_path;
    std::getline(std::ifstream(entry.path()).seekg(sizeof(WitnessRecord)), pool_path, '\0');
    const FileDescriptor witness(::open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
    if (!fs::exists(pool_path, error) && flock(witness.get(), LOCK_EX | LOCK_NB) == 0)
      fs::remove(entry, error);
  }
}

}  // namespace

Status ProgressWitness::verify_progress(const PoolFile& file, const PoolProgress& progress) {
  if (progress.lineage.load() == 0) return {};
  const std::uint64_t name = get_witness_name(file, progress);
  RACKPOOL_ASSIGN(directory, create_volatile_directory());
  for (const fs::path& path : {directory / std::to_string(name), get_durable_path(file)}) {
    const FileDescriptor witness(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
    const auto is_behind = [&] {
      WitnessRecord record;
      return pread(witness.get(), &record, sizeof record, 0) == sizeof record &&
             record.name == name && record.change_count > progress.change_count.load();
    };
    // A single read of a counter that is rising may be torn.
    if (const bool was_behind = is_behind(); !was_behind || !is_behind()) continue;
    return make_error(ErrorCode::corrupt,
                      concatenate("pool file ", get_real_path(file),
                                  " went back in time: it is an older copy, or has lost "
                                  "writes; 'rackpool restore' accepts its contents as a new pool"));
  }
  return {};
}

Result<std::unique_ptr<ProgressWitness>> ProgressWitness::open(const PoolFile& file,
                                                               PoolProgress& progress) {
  RACKPOOL_ASSIGN(directory, create_volatile_directory());
  if (std::uint64_t unused = 0;
      progress.lineage.compare_exchange_strong(unused, get_system_runtime().get_random() | 1)) {
    remove_obsolete_witnesses(directory);
    // A file that lost its lineage would pass for a new pool.
    RACKPOOL_TRY(synchronise_progress(progress));
  }
  const std::uint64_t name = get_witness_name(file, progress);
  const fs::path path = directory / std::to_string(name);
  const std::string contents = std::string(reinterpret_cast<const char*>(&name), sizeof name) +
                               get_real_path(file).native() + '\0';
  // The mapping keeps the lock.
  const FileDescriptor witness(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  void* address = MAP_FAILED;
  if (witness && flock(witness.get(), LOCK_SH) == 0 &&
      pwrite(witness.get(), contents.data(), contents.size(), offsetof(WitnessRecord, name)) ==
          std::ssize(contents)) {
    address = mmap(nullptr, kWordBytes, PROT_READ | PROT_WRITE, MAP_SHARED, witness.get(), 0);
  }
  if (address == MAP_FAILED) return make_system_error(concatenate("cannot create ", path));
  return std::unique_ptr<ProgressWitness>(
      new ProgressWitness(static_cast<std::atomic<std::uint64_t>*>(address)));
}

Status ProgressWitness::persist_progress(const PoolFile& file, PoolProgress& progress) {
  struct statfs file_system = {};
  if (fstatfs(file.get_descriptor(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC)
    return {};
  const WitnessRecord record{progress.change_count.load(), get_witness_name(file, progress)};
  RACKPOOL_TRY(synchronise_progress(progress));
  const fs::path path = get_durable_path(file);
  const FileDescriptor witness(
      ::open(path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_SYNC | O_CLOEXEC, 0600));
  if (witness && write(witness.get(), &record, sizeof record) == sizeof record &&
      fsync(FileDescriptor(::open(path.parent_path().c_str(), O_RDONLY | O_CLOEXEC)).get()) == 0) {
    return {};
  }
  return make_system_error(concatenate("cannot write ", path));
}

ProgressWitness::~ProgressWitness() { munmap(change_count_, kWordBytes); }

bool ProgressWitness::record_change(PoolProgress& progress) const {
  std::uint64_t witnessed = change_count_->load();
  if (progress.change_count.load() < witnessed) return false;
  const std::uint64_t count = progress.change_count.fetch_add(1) + 1;
  while (witnessed < count && !change_count_->compare_exchange_weak(witnessed, count)) {
  }
  return true;
}

}  // namespace rackpool
