// The interval during which one executor writes a pool file or DAX device.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "core/fabric/pool_file/file_grower.h"
#include "core/fabric/pool_file/file_preparer.h"
#include "core/fabric/pool_file/pool_file.h"

namespace rackpool {

struct GenerationRecord;
class SessionRecord;

// Destroying a session without `end` is equivalent to a crash of its process: the next session
// resumes its generation during the same boot of the machine, and waits for no disk.
class WriteSession {
 public:
  // Takes the writer lock of `file`, verifies that the file is complete and current, and durably
  // marks it as in use. It precedes the caller's first store into the file. Fails with `conflict`
  // if the file has another writer, and with `corrupt` if it is torn or stale. `file` must outlive
  // the session.
  [[nodiscard]] static Result<std::unique_ptr<WriteSession>> begin(const PoolFile& file,
                                                                   FilePreparer prepare_file);
  WriteSession(const WriteSession&) = delete;
  ~WriteSession();

  // Makes every earlier copy of the file recognisable as stale. It follows the stores of each round
  // that changed the pool, and precedes the round's replies. `file_memory` is the first byte of a
  // writable shared mapping of the whole file. It is thread-safe, and makes no system call. If it
  // returns false, the file has been overwritten with an older copy, and the caller must stop
  // serving.
  [[nodiscard]] bool record_progress(std::byte* file_memory);
  // See SessionRecord. The pool is a regular file.
  [[nodiscard]] MutableBytes allocate_executor_memory();
  // Fails with `io_error` once the disk has failed a write-back. The cached contents are still
  // correct. It also renews the bound on fencing tokens, so it is called every second. It can block
  // on a disk, and may run on another thread than the other calls.
  [[nodiscard]] Status check_storage();
  // Calls `check_storage` when that is due, and grows the file on request. One thread calls it with
  // a writable mapping, again after the returned delay, and never during or after `end`.
  [[nodiscard]] Duration maintain_storage(const PoolMapping& mapping);
  // Writes the file to its disk and marks it as clean, so that it opens after a reboot or on
  // another machine. No process stores into the file afterwards.
  [[nodiscard]] Status end();

 private:
  WriteSession(const PoolFile& file, const Superblock& superblock);

  [[nodiscard]] Status begin_generation();
  [[nodiscard]] Status resume_generation();
  [[nodiscard]] Status complete_start(FilePreparer prepare_file);
  // Fails unless every write to the file, by any process, is on its disk.
  [[nodiscard]] Status complete_writes() const;
  [[nodiscard]] GenerationRecord make_record() const;
  [[nodiscard]] Status store_record(bool is_durable) const;
  void raise_token_bound();

  const PoolFile& file_;
  const uid_t user_id_;
  const std::filesystem::path real_path_;
  const bool is_on_disk_;
  const TimePoint begin_time_;
  // Null for a DAX device.
  std::unique_ptr<SessionRecord> record_;
  std::atomic<std::byte*> file_memory_{nullptr};
  // These two belong to the thread of `maintain_storage`.
  FileGrower grower_{file_};
  TimePoint next_check_time_{};
  // After `begin`, it guards all below.
  std::mutex mutex_;
  Superblock superblock_;
  // When `superblock_.token_bound` was last raised.
  TimePoint renewal_time_;
  bool has_ended_ = false;
};

}  // namespace rackpool
