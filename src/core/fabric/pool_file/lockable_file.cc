#include "core/fabric/pool_file/lockable_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "core/base/errors.h"

namespace rackpool {
namespace {

tl::unexpected<Error> make_in_use_error(const std::filesystem::path& path) {
  return make_error(ErrorCode::conflict,
                    concatenate("pool file ", path, " is in use by nodes or another pool process"));
}

}  // namespace

bool LockableFile::try_lock_range(short type, off_t start, off_t length) const {
  struct flock range = {.l_type = type, .l_whence = SEEK_SET, .l_start = start, .l_len = length};
  return fcntl(get_descriptor(), F_OFD_SETLK, &range) == 0;
}

bool LockableFile::is_range_locked(off_t start, off_t length) const {
  struct flock range = {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = start, .l_len = length};
  return fcntl(get_descriptor(), F_OFD_GETLK, &range) != 0 || range.l_type != F_UNLCK;
}

bool LockableFile::try_lock_incarnation(Incarnation incarnation) const {
  return try_lock_range(F_WRLCK, static_cast<off_t>(incarnation), 1);
}

bool LockableFile::is_incarnation_locked(Incarnation incarnation) const {
  return is_range_locked(static_cast<off_t>(incarnation), 1);
}

void LockableFile::unlock_incarnation(Incarnation incarnation) const {
  std::ignore = try_lock_range(F_UNLCK, static_cast<off_t>(incarnation), 1);
}

Status LockableFile::lock_as_requester() const {
  struct stat status = {};
  if (fstat(get_descriptor(), &status) != 0)
    return make_system_error(concatenate("cannot examine pool file ", path_));
  if (status.st_uid != geteuid()) {
    return make_error(ErrorCode::access_denied,
                      concatenate("pool file ", path_, " belongs to user ", status.st_uid,
                                  ", but this process runs as user ", geteuid()));
  }
  if (try_lock_range(F_RDLCK, static_cast<off_t>(kRequesterLock), 1)) return {};
  return make_error(ErrorCode::access_denied,
                    concatenate("pool file ", path_, " is being moved, restored or migrated"));
}

bool LockableFile::try_lock_launch_interval(std::int64_t interval_index) const {
  return try_lock_range(F_WRLCK, kLaunchLocks + interval_index, 1);
}

Status LockableFile::check_has_no_writer() const {
  return has_writer() ? make_in_use_error(path_) : Status{};
}

Status LockableFile::lock_exclusively() const {
  if (try_lock_range(F_WRLCK, 0, kWriterLocks + kWriterLockCount)) return {};
  return make_in_use_error(path_);
}

Status LockableFile::lock_as_writer() const {
  if (try_lock_range(F_WRLCK, kWriterLocks, kWriterLockCount)) return {};
  return make_in_use_error(path_);
}

}  // namespace rackpool
