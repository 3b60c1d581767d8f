// Keeps the values of a stopped pool in memory across a reboot or a logout.
//
// A pool file on tmpfs has a snapshot directory if the symbolic link FILE.snapshot, of the same
// owner, names one.
//
// Invariant: the directory holds a snapshot only while that equals the pool. A session changes the
// superblock and then removes the snapshot, whereas `save_snapshot` names the snapshot and
// then compares the superblock. So if the two overlap, at least one of them removes it.
// The exception is a retained snapshot, which the GenerationRecord makes stale instead.
#pragma once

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
  // Returns nullopt unless the pool file `path` has a snapshot directory. A writer of the pool
  // calls it at its start, because logind may delete the file and its link while it runs.
  [[nodiscard]] static std::optional<SnapshotWriter> open(const std::filesystem::path& path);

  // Copies the pool durably, unless the directory has that snapshot or the file is in use. It holds
  // no lock on the file, and gives up once a session begins.
  [[nodiscard]] Status save_snapshot() const;

 private:
  SnapshotWriter(PoolFile file, SnapshotDirectory directory)
      : file_(std::move(file)), directory_(std::move(directory)) {}

  PoolFile file_;
  SnapshotDirectory directory_;
};

// Returns false if a snapshot stays.
bool remove_pool_snapshot(const PoolFile& file);

// Creates the fully allocated pool file `path` as a copy of `snapshot`. It appears once complete.
[[nodiscard]] Status copy_pool_file(const PoolFile& snapshot, const std::filesystem::path& path);

}  // namespace rackpool
