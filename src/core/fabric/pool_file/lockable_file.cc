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

Status LockableFile::lock_as_mapped_node() const {
  struct stat file_status = {};
  struct stat namespace_status = {};
  if (fstat(get_descriptor(), &file_status) != 0 ||
      stat("/proc/self/ns/pid", &namespace_status) != 0) {
    return make_system_error("cannot identify the pid namespace (/proc/self/ns/pid)");
  }
  if (file_status.st_uid != geteuid()) {
    return make_error(ErrorCode::access_denied,
                      concatenate("pool file ", path_, " belongs to user ", file_status.st_uid,
                                  ", whose nodes could not revoke a node of user ", geteuid()));
  }
  const off_t own = kNamespaceLocks + 1 + static_cast<std::uint32_t>(namespace_status.st_ino);
  if (!try_lock_range(F_RDLCK, own, 1)) {
    return make_error(ErrorCode::access_denied,
                      concatenate("pool file ", path_, " is served by a pool process"));
  }
  if (is_range_locked(kNamespaceLocks, own - kNamespaceLocks) ||
      is_range_locked(own + 1, kNamespaceLockCount)) {
    return make_error(ErrorCode::access_denied,
                      concatenate("pool file ", path_, " has nodes in another pid namespace, ",
                                  "which could not revoke this one"));
  }
  return {};
}

Status LockableFile::check_has_no_writer() const {
  return has_writer() ? make_in_use_error(path_) : Status{};
}

Status LockableFile::lock_exclusively() const {
  if (try_lock_range(F_WRLCK, 0, kNamespaceLocks + kNamespaceLockCount)) return {};
  return make_in_use_error(path_);
}

Status LockableFile::lock_as_writer() const {
  if (try_lock_range(F_WRLCK, kNamespaceLocks, kNamespaceLockCount)) return {};
  return make_in_use_error(path_);
}

}  // namespace rackpool
