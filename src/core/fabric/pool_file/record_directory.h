// A directory that holds one user's records of pool files, each named by an instance id.
#pragma once

#include <sys/types.h>

#include <filesystem>

#include "core/base/process_local.h"

namespace rackpool {

struct Superblock;

// Returns the user whose records describe the pool file `descriptor`: its owner if the caller is
// root, and otherwise the caller.
[[nodiscard]] uid_t get_record_user(int descriptor);
// The same for the SessionRecord of a file in use, whose owner may have changed since.
[[nodiscard]] uid_t get_session_user(const Superblock& superblock);

// Root may use another user's directory, so no symbolic link is followed in it.
class RecordDirectory {
 public:
  // `path` may lie in a directory that all users can write. Fails with `access_denied` unless it
  // belongs to `user_id`, and with `not_found` if it is missing and not `should_create`.
  [[nodiscard]] static Result<RecordDirectory> open(const std::filesystem::path& path,
                                                    uid_t user_id, bool should_create);

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  // `flags` are those of `open`. A new file belongs to the directory's user.
  [[nodiscard]] Result<ProcessLocalDescriptor> open_record(std::uint64_t instance_id,
                                                           int flags) const;
  void remove_record(std::uint64_t instance_id) const;
  // Makes the names of new records durable.
  [[nodiscard]] Status synchronise() const;

 private:
  RecordDirectory(std::filesystem::path path, ProcessLocalDescriptor descriptor, uid_t user_id)
      : path_(std::move(path)), descriptor_(std::move(descriptor)), user_id_(user_id) {}

  std::filesystem::path path_;
  ProcessLocalDescriptor descriptor_;
  uid_t user_id_;
};

}  // namespace rackpool
