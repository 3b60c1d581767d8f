// The locks by which the processes of one host find the users of a pool file.
#pragma once

#include <filesystem>

#include "core/base/process_local.h"
#include "core/fabric/geometry.h"
#include "rackpool/result.h"

namespace rackpool {

// An open file description of a pool file. Its locks conflict with those of every other one.
class LockableFile {
 public:
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

  // Claims `incarnation` for this description. Returns false if another one holds it.
  [[nodiscard]] bool try_lock_incarnation(Incarnation incarnation) const;
  [[nodiscard]] bool is_incarnation_locked(Incarnation incarnation) const;
  // Admits a node that maps the file. Revocation signals its threads, so all such nodes must share
  // a user and a pid namespace, and no pool process may serve the file.
  [[nodiscard]] Status lock_as_mapped_node() const;
  // Keeps every node and pool process out, on any back end. Fails with `conflict` if one exists.
  [[nodiscard]] Status lock_exclusively() const;
  // Admits a pool process as the file's only writer.
  [[nodiscard]] Status lock_as_writer() const;
  // Whether another description belongs to a pool process or to a node that maps the file.
  [[nodiscard]] bool has_writer() const {
    return is_range_locked(kNamespaceLocks, kNamespaceLockCount);
  }
  // Fails with `conflict` if `has_writer`.
  [[nodiscard]] Status check_has_no_writer() const;

 protected:
  LockableFile(std::filesystem::path path, ProcessLocalDescriptor descriptor)
      : path_(std::move(path)), descriptor_(std::move(descriptor)) {}

  [[nodiscard]] bool try_lock_range(short type, off_t start, off_t length) const;
  [[nodiscard]] bool is_range_locked(off_t start, off_t length) const;

  std::filesystem::path path_;

 private:
  // Lock ranges are names, not file contents. Byte `i` below kIncarnationMask stands for
  // incarnation `i`, and byte kNamespaceLocks + `n` for the pid namespace with inode number `n`.
  static constexpr off_t kNamespaceLocks = off_t{1} << 40;
  static constexpr off_t kNamespaceLockCount = off_t{1} << 33;

  ProcessLocalDescriptor descriptor_;
};

}  // namespace rackpool
