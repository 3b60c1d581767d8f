#include "core/fabric/pool_file/record_directory.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "core/base/errors.h"
#include "core/fabric/pool_file/superblock.h"

namespace rackpool {
namespace {

// Root gives `user_id` a file or directory that it has just created.
Status claim_for_user(const std::filesystem::path& path, int descriptor, uid_t user_id,
                      bool is_new) {
  struct stat status = {};
  if (descriptor < 0 || fstat(descriptor, &status) != 0)
    return make_system_error(concatenate("cannot open ", path));
  if (status.st_uid == user_id) return {};
  if (is_new && status.st_uid == geteuid() && fchown(descriptor, user_id, -1) == 0) return {};
  return make_error(ErrorCode::access_denied,
                    concatenate(path, " belongs to user ", status.st_uid, " instead of ", user_id));
}

}  // namespace

uid_t get_record_user(int descriptor) {
  struct stat status = {};
  return geteuid() == 0 && fstat(descriptor, &status) == 0 ? status.st_uid : geteuid();
}

uid_t get_session_user(const Superblock& superblock) {
  return geteuid() == 0 ? static_cast<uid_t>(superblock.user_id) : geteuid();
}

Result<RecordDirectory> RecordDirectory::open(const std::filesystem::path& path, uid_t user_id,
                                              bool should_create) {
  const bool is_new = should_create && mkdir(path.c_str(), 0700) == 0;
  if (should_create && !is_new && errno != EEXIST)
    return make_system_error(concatenate("cannot create ", path));
  auto descriptor = ProcessLocalDescriptor::open(path, O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
  RACKPOOL_TRY(claim_for_user(path, descriptor.get(), user_id, is_new));
  return RecordDirectory(path, std::move(descriptor), user_id);
}

Result<ProcessLocalDescriptor> RecordDirectory::open_record(std::uint64_t instance_id,
                                                            int flags) const {
  const std::string name = std::to_string(instance_id);
  const auto open_with_flags = [&](int open_flags) {
    return ProcessLocalDescriptor::create([&] {
      return openat(descriptor_.get(), name.c_str(),
                    open_flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600);
    });
  };
  ProcessLocalDescriptor record = open_with_flags(flags & ~O_CREAT);
  const bool is_new = !record && errno == ENOENT && (flags & O_CREAT) != 0;
  if (is_new) record = open_with_flags(flags | O_EXCL);
  RACKPOOL_TRY(claim_for_user(path_ / name, record.get(), user_id_, is_new));
  return record;
}

void RecordDirectory::remove_record(std::uint64_t instance_id) const {
  unlinkat(descriptor_.get(), std::to_string(instance_id).c_str(), 0);
}

Status RecordDirectory::synchronise() const {
  if (fsync(descriptor_.get()) == 0) return {};
  return make_system_error(concatenate("cannot synchronise ", path_));
}

}  // namespace rackpool
