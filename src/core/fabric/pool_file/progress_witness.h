// Detects a pool file that went back in time. See journal/pool-rollback.md.
//
// The file holds a counter that rises with its changes, and two witnesses outside the file hold
// values that it has reached. One is in shared memory: it follows every change, and survives the
// loss of any process or file system. The other lies beside a file on a disk: it is written at each
// start of a pool process, and survives a restart of the machine.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>

#include "core/fabric/pool_file/pool_file.h"

namespace rackpool {

// It follows the last port word, in the same line. Both are zero until the pool is first used.
struct PoolProgress {
  // Random. It names the witness, together with the pool id.
  std::atomic<std::uint64_t> lineage;
  std::atomic<std::uint64_t> change_count;
};

// Thread-safe.
class ProgressWitness {
 public:
  // Fails with `corrupt` if `progress`, which lies in `file`, is behind a witness.
  [[nodiscard]] static Status verify_progress(const PoolFile& file, const PoolProgress& progress);
  // For a process that changes the pool.
  [[nodiscard]] static Result<std::unique_ptr<ProgressWitness>> open(const PoolFile& file,
                                                                     PoolProgress& progress);
  // Makes the counter durable, and then the witness beside the file.
  [[nodiscard]] static Status persist_progress(const PoolFile& file, PoolProgress& progress);

  ProgressWitness(const ProgressWitness&) = delete;
  ~ProgressWitness();

  // Raises the counter, and then the witness. Returns false instead if the counter is behind.
  [[nodiscard]] bool record_change(PoolProgress& progress) const;

 private:
  explicit ProgressWitness(std::atomic<std::uint64_t>* change_count)
      : change_count_(change_count) {}

  std::atomic<std::uint64_t>* change_count_;
};

}  // namespace rackpool
