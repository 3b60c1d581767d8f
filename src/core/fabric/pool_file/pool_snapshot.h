// Keeps the values of a stopped pool in memory across a reboot or a logout.
//
// A pool file on tmpfs has a snapshot directory if the symbolic link FILE.snapshot, of the same
// owner, names one. For a pool that is mounted inside a rack directory, the directory is that
// rack's, at whatever path this process sees it.
//
// Invariant: the directory holds a snapshot only while that has the pool's values. A session
// changes the superblock and later removes the snapshot, whereas `save_snapshot` names the snapshot
// and then compares the superblock. So if the two overlap, at least one of them removes it. The
// exception is a retained snapshot, which the GenerationRecord makes stale instead.
#pragma once

#include <functional>

#include "core/fabric/pool_file/pool_file.h"

namespace rackpool {

struct SnapshotDirectory {
  std::filesystem::path path;
  ProcessLocalDescriptor descriptor;
  // The pool file's owner.
  uid_t user_id;
};

class SnapshotWriter {
 public:
  // Returns nullopt unless the pool file `path` exists and has a snapshot directory. Fails if this
  // process cannot use that. A writer of the pool calls it at its start, because logind may delete
  // the file and its link while it runs.
  [[nodiscard]] static Result<std::optional<SnapshotWriter>> open(
      const std::filesystem::path& path);

  [[nodiscard]] const PoolFile& get_file() const { return file_; }
  [[nodiscard]] const SnapshotDirectory& get_directory() const { return directory_; }
  [[nodiscard]] bool is_file_deleted() const;
  [[nodiscard]] bool is_directory_deleted() const;
  // False once the pool has been given up, or the directory has the snapshot of its current state.
  [[nodiscard]] bool needs_snapshot() const;

  // Copies the pool durably, unless the directory has that snapshot or the file is in use. It holds
  // no lock on the file, and gives up once a session begins.
  [[nodiscard]] Status save_snapshot() const;

 private:
  SnapshotWriter(PoolFile file, SnapshotDirectory directory)
      : file_(std::move(file)), directory_(std::move(directory)) {}

  [[nodiscard]] bool has_snapshot(const Superblock& superblock) const;

  PoolFile file_;
  SnapshotDirectory directory_;
};

// Fails if `file` has a snapshot directory that this process cannot use.
[[nodiscard]] Status check_snapshot_directory(const PoolFile& file);

// Durably keeps every later start from loading the snapshot of `file`, if there is one. It removes
// the snapshot unless that is retained and `mark_as_stale` succeeds. It also calls that if the
// removal fails.
[[nodiscard]] Status retire_pool_snapshot(const PoolFile& file,
                                          const std::function<Status()>& mark_as_stale);

// Copies a pool in memory to its snapshot directory, unless it has none or is in use.
[[nodiscard]] Status save_snapshot_of_file(const std::filesystem::path& path);

// Fails if RLIMIT_FSIZE keeps this process from writing to the end of a file like `file`.
[[nodiscard]] Status check_file_size_limit(const PoolFile& file);

// Creates the fully allocated pool file `path` as a copy of `snapshot`. It appears once complete.
[[nodiscard]] Status copy_pool_file(const PoolFile& snapshot, const std::filesystem::path& path);

}  // namespace rackpool
