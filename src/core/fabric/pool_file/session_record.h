// Proves that a pool file in use has lost nothing since its writer was killed.
//
// It is a file in /dev/shm/.rackpool-sessions-UID, which exists from the beginning of a
// WriteSession to its end, and no longer than the page cache that the pool file depends on. It is
// not part of the GenerationRecord because each round stores into it, and a store into a mapped
// file on a disk can wait for that disk.
#pragma once

#include <atomic>
#include <memory>

#include "core/fabric/pool_file/record_directory.h"
#include "rackpool/types.h"

namespace rackpool {

struct SessionState {
  // Stored after the pool file's own count, which a current file is therefore never behind.
  std::uint64_t round_count = 0;
  std::uint64_t generation = 0;
  // 1 once a writer has been killed. Linux reports a failed write-back only to the descriptions
  // that were open, or else to the first that asks, so such a failure may have gone unseen.
  std::uint64_t was_interrupted = 0;
  // 1 once a write-back has failed. Linux does not write those pages again.
  std::uint64_t has_write_error = 0;
  // After a write error, the checksum of the cached pool from a stop until the next start, and
  // otherwise 0. A remount or the eviction of an unwritten page invalidates it.
  std::uint64_t cached_checksum = 0;
};

// A writer's mapping of the record. It excludes all other writers of the instance.
class SessionRecord {
 public:
  // Returns a generation of 0 if there is no record.
  [[nodiscard]] static Result<SessionState> load_state(uid_t user_id, std::uint64_t instance_id);
  // Any process that learns of the error calls it.
  [[nodiscard]] static Status record_write_error(uid_t user_id, std::uint64_t instance_id);
  static void remove_if_unused(uid_t user_id, std::uint64_t instance_id);

  // Creates the record if necessary. Fails with `conflict` if another writer has it open.
  [[nodiscard]] static Result<std::unique_ptr<SessionRecord>> open(uid_t user_id,
                                                                   std::uint64_t instance_id);
  SessionRecord(const SessionRecord&) = delete;
  ~SessionRecord();

  [[nodiscard]] SessionState& get_state() const { return *state_; }
  // Returns memory behind the state, which the session's next writer finds unchanged, or zeroed if
  // the record was recreated. It is empty if /dev/shm lacks the space.
  [[nodiscard]] MutableBytes allocate_executor_memory();
  // logind deletes a user's files in /dev/shm at logout. The addresses stay the same.
  [[nodiscard]] Status recreate_if_deleted();
  void remove() const;

 private:
  SessionRecord(uid_t user_id, std::uint64_t instance_id)
      : user_id_(user_id), instance_id_(instance_id) {}

  [[nodiscard]] Status map_file();

  ProcessOrigin origin_;
  uid_t user_id_;
  std::uint64_t instance_id_;
  ProcessLocalDescriptor descriptor_;
  SessionState* state_ = nullptr;
  // How much of the mapping may be accessed.
  std::uint64_t allocated_bytes_ = sizeof(SessionState);
};

}  // namespace rackpool
