// The locks by which the processes of one host find the users of a pool file.
#pragma once

#include <fcntl.h>

#include <filesystem>

#include "core/base/process_local.h"
#include "core/fabric/geometry.h"
#include "rackpool/result.h"

namespace rackpool {

// Locks with numbers that no incarnation has.
// Held by an executor that serves rings, for its whole life.
inline constexpr Incarnation kServerLock{1};
// Held by the process that may run the fence agent of a native pool.
inline constexpr Incarnation kFencerLock{2};
// See transport/file/executor_presence.h for these two.
inline constexpr Incarnation kServingLock{3};
inline constexpr Incarnation kRequesterLock{4};

// An open file description of a pool file. Its locks conflict with those of every other one.
class LockableFile {
 public:
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

  // Claims `incarnation` for this description. Returns false if another one holds it.
  [[nodiscard]] bool try_lock_incarnation(Incarnation incarnation) const;
  [[nodiscard]] bool is_incarnation_locked(Incarnation incarnation) const;
  void unlock_incarnation(Incarnation incarnation) const;
  // Shares kRequesterLock. Fails with `access_denied` unless the caller's user owns the file, since
  // an executor that the caller starts writes the file's records as that user.
  [[nodiscard]] Status lock_as_requester() const;
  // Returns false if another description holds the lock of that interval of time.
  [[nodiscard]] bool try_lock_launch_interval(std::int64_t interval_index) const;
  // Keeps every node and pool process out, on any back end. Fails with `conflict` if one exists.
  [[nodiscard]] Status lock_exclusively() const;
  // Admits an executor as the file's only writer.
  [[nodiscard]] Status lock_as_writer() const;
  // Whether another description belongs to an executor.
  [[nodiscard]] bool has_writer() const { return is_range_locked(kWriterLocks, kWriterLockCount); }
  // Fails with `conflict` if `has_writer`.
  [[nodiscard]] Status check_has_no_writer() const;
  // An executor shares this lock from its start until it has saved the pool's snapshot.
  [[nodiscard]] bool try_lock_as_saver() const { return try_lock_range(F_RDLCK, kSaverLock, 1); }
  [[nodiscard]] bool has_saver() const { return is_range_locked(kSaverLock, 1); }

 protected:
  LockableFile(std::filesystem::path path, ProcessLocalDescriptor descriptor)
      : path_(std::move(path)), descriptor_(std::move(descriptor)) {}

  [[nodiscard]] bool try_lock_range(short type, off_t start, off_t length) const;
  [[nodiscard]] bool is_range_locked(off_t start, off_t length) const;

  std::filesystem::path path_;

 private:
  // Lock ranges are names, not file contents. Byte `i` below kIncarnationMask stands for
  // incarnation `i`.
  static constexpr off_t kWriterLocks = off_t{1} << 40;
  static constexpr off_t kWriterLockCount = off_t{1} << 33;
  static constexpr off_t kSaverLock = off_t{1} << 47;
  static constexpr off_t kLaunchLocks = off_t{1} << 48;

  ProcessLocalDescriptor descriptor_;
};

}  // namespace rackpool
