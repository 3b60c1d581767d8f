#include "core/fabric/pool_file/session_record.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "core/base/errors.h"

namespace rackpool {
namespace {

constexpr std::uint64_t kExecutorMemoryPosition = 4096;
constexpr std::uint64_t kMappingBytes = 2 << 20;

Result<RecordDirectory> open_directory(uid_t user_id, bool should_create = false) {
  return RecordDirectory::open(concatenate("/dev/shm/.rackpool-sessions-", user_id), user_id,
                               should_create);
}

Result<ProcessLocalDescriptor> open_existing_record(uid_t user_id, std::uint64_t instance_id,
                                                    int flags) {
  RACKPOOL_ASSIGN(directory, open_directory(user_id));
  return directory.open_record(instance_id, flags);
}

// A killed writer may release the pool file's lock before this one.
bool lock_record(int descriptor) {
  constexpr int kMaxAttemptCount = 500;
  constexpr useconds_t kRetryDelayUs = 1000;
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    if (flock(descriptor, LOCK_EX | LOCK_NB) == 0) return true;
    usleep(kRetryDelayUs);
  }
  return false;
}

}  // namespace

Result<SessionState> SessionRecord::load_state(uid_t user_id, std::uint64_t instance_id) {
  const Result<ProcessLocalDescriptor> file = open_existing_record(user_id, instance_id, O_RDONLY);
  if (has_error(file, ErrorCode::not_found)) return SessionState{};
  if (!file) return tl::unexpected(file.error());
  SessionState state;
  const ssize_t size = pread(file->get(), &state, sizeof state, 0);
  if (size < 0) return make_system_error(concatenate("cannot read session record ", instance_id));
  return size == sizeof state ? state : SessionState{};
}

Status SessionRecord::record_write_error(uid_t user_id, std::uint64_t instance_id) {
  RACKPOOL_ASSIGN(file, open_existing_record(user_id, instance_id, O_WRONLY));
  const std::uint64_t word = 1;
  if (pwrite(file.get(), &word, sizeof word, offsetof(SessionState, has_write_error)) > 0)
    return {};
  return make_system_error(concatenate("cannot write session record ", instance_id));
}

void SessionRecord::remove_if_unused(uid_t user_id, std::uint64_t instance_id) {
  const Result<RecordDirectory> directory = open_directory(user_id);
  if (!directory) return;
  const Result<ProcessLocalDescriptor> file = directory->open_record(instance_id, O_RDONLY);
  if (file && flock(file->get(), LOCK_EX | LOCK_NB) == 0) directory->remove_record(instance_id);
}

Result<std::unique_ptr<SessionRecord>> SessionRecord::open(uid_t user_id,
                                                           std::uint64_t instance_id) {
  std::unique_ptr<SessionRecord> record(new SessionRecord(user_id, instance_id));
  RACKPOOL_TRY(record->map_file());
  return record;
}

// Rounds that are counted in the previous mapping meanwhile are lost, so the count stays too low.
Status SessionRecord::map_file() {
  RACKPOOL_ASSIGN(directory, open_directory(user_id_, /*should_create=*/true));
  RACKPOOL_ASSIGN(file, directory.open_record(instance_id_, O_RDWR | O_CREAT));
  // A mapped description would keep the lock until the kernel has released a killed process's
  // address space.
  RACKPOOL_ASSIGN(locked_file, directory.open_record(instance_id_, O_RDWR));
  if (!lock_record(locked_file.get()))
    return make_error(ErrorCode::conflict, "another copy of the pool file is in use");
  errno = posix_fallocate(file.get(), 0, static_cast<off_t>(allocated_bytes_));
  if (errno != 0 || (state_ != nullptr && pwrite(file.get(), state_, sizeof *state_, 0) < 0))
    return make_system_error(concatenate("cannot write to ", directory.get_path()));
  {
    const ForkExclusionScope scope;
    void* const address = mmap(state_, kMappingBytes, PROT_READ | PROT_WRITE,
                               MAP_SHARED | (state_ != nullptr ? MAP_FIXED : 0), file.get(), 0);
    if (address == MAP_FAILED) return make_system_error("cannot map the pool's session record");
    madvise(address, kMappingBytes, MADV_DONTFORK);
    if (state_ == nullptr) state_ = static_cast<SessionState*>(address);
  }
  descriptor_ = std::move(locked_file);
  return {};
}

MutableBytes SessionRecord::allocate_executor_memory() {
  if (posix_fallocate(descriptor_.get(), 0, kMappingBytes) != 0) return {};
  allocated_bytes_ = kMappingBytes;
  return MutableBytes(reinterpret_cast<std::byte*>(state_), kMappingBytes)
      .subspan(kExecutorMemoryPosition);
}

Status SessionRecord::recreate_if_deleted() {
  struct stat status = {};
  return fstat(descriptor_.get(), &status) == 0 && status.st_nlink == 0 ? map_file() : Status{};
}

void SessionRecord::remove() const {
  if (const Result<RecordDirectory> directory = open_directory(user_id_))
    directory->remove_record(instance_id_);
}

SessionRecord::~SessionRecord() {
  if (state_ != nullptr && !origin_.is_inherited()) munmap(state_, kMappingBytes);
}

}  // namespace rackpool
