// Detects a stale pool file. See journal/decisions/pool-rollback.md.
//
// The file holds a counter that rises with its changes, and two witnesses outside the file hold
// values that it has reached. The volatile one is in shared memory: it follows every change, and
// survives the loss of any process or file system. The durable one lies beside a file on a disk: it
// is written when the pool starts and stops, and survives a restart of the machine.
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

  [[nodiscard]] static PoolOffset get_offset(const Geometry& geometry) {
    return PoolOffset{geometry.port_count * kLineBytes - sizeof(PoolProgress)};
  }
  // Raises the counter, and then `witnessed_count`. Returns false instead if the counter is behind.
  [[nodiscard]] bool record_change(std::atomic<std::uint64_t>& witnessed_count) {
    std::uint64_t witnessed = witnessed_count.load();
    if (change_count.load() < witnessed) return false;
    const std::uint64_t count = change_count.fetch_add(1) + 1;
    while (witnessed < count && !witnessed_count.compare_exchange_weak(witnessed, count)) {
    }
    return true;
  }
};

// Thread-safe.
class ProgressWitness {
 public:
  // Fails with `corrupt` if the counter of `file` is behind a witness, or its id is retired.
  [[nodiscard]] static Status verify_progress(const PoolFile& file);
  // Whether `file` has been used, but not with this /dev/shm.
  [[nodiscard]] static Result<bool> is_volatile_witness_lost(const PoolFile& file);
  // Whether the latest writer with this /dev/shm used the path and the inode of `file`.
  [[nodiscard]] static bool is_witnessed_path(const PoolFile& file);
  // Whether the counter equals the durable witness.
  [[nodiscard]] static bool is_unchanged_since_persisted(const PoolFile& file);
  // When the durable witness was last written, in nanoseconds since 1970, or 0 if there is none.
  [[nodiscard]] static std::uint64_t read_persist_time_ns(const PoolFile& file);
  // For a file that has got a new pool id. Copies with the id of its durable witness become stale.
  [[nodiscard]] static Status retire_witnessed_id(const PoolFile& file);
  // For a file that is about to be deleted.
  static void remove_durable_witness(const PoolFile& file);
  // Makes `is_volatile_witness_lost` false.
  [[nodiscard]] static Status create_volatile_witness(const PoolFile& file);
  // Records, until this machine restarts or the pool gets a new id, that a write-back has failed.
  [[nodiscard]] static Status record_write_error(const PoolFile& file);
  // Also true if the record cannot be looked up.
  [[nodiscard]] static bool has_write_error(const PoolFile& file);
  // Records, until this machine restarts, a hash of parts of `file`.
  [[nodiscard]] static Status record_hash(const PoolFile& file, std::uint64_t hash);
  [[nodiscard]] static bool has_hash(std::uint64_t hash);
  // For a process that changes the pool. `progress` lies in a mapping of `file`.
  [[nodiscard]] static Result<std::unique_ptr<ProgressWitness>> open(
      const PoolFile& file, PoolProgress& progress, int protection_key = kNoProtectionKey);
  // Returns the volatile witness, whose first word is its count. The pool has a lineage.
  [[nodiscard]] static Result<ProcessLocalDescriptor> open_descriptor(const PoolFile& file);
  // Copies the counter to the durable witness.
  [[nodiscard]] static Status persist_progress(const PoolFile& file);

  ProgressWitness(const ProgressWitness&) = delete;
  ~ProgressWitness();

  [[nodiscard]] bool record_change(PoolProgress& progress) const {
    return progress.record_change(*change_count_);
  }

 private:
  explicit ProgressWitness(std::atomic<std::uint64_t>* change_count)
      : change_count_(change_count) {}

  ProcessOrigin origin_;
  std::atomic<std::uint64_t>* change_count_;
};

}  // namespace rackpool
