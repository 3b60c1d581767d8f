// The interval during which one executor writes a pool file or DAX device.
#pragma once

#include <memory>

#include "core/fabric/pool_file/pool_file.h"

namespace rackpool {

class ProgressWitness;

// Destroying a session without `end` is equivalent to a crash of its process: the next session
// continues with the file during the same boot of the machine.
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
  // writable shared mapping of the whole file. It makes no system call. If it returns false, the
  // file has been overwritten with an older copy, and the caller must stop serving.
  [[nodiscard]] bool record_progress(std::byte* file_memory);
  // Fails with `io_error` once the disk has failed a write-back. The cached contents are still
  // correct. It can block on the disk, and may run on another thread than `record_progress`.
  [[nodiscard]] Status check_storage() const;
  // Writes the file to its disk and marks it as clean, so that it opens after a reboot or on
  // another machine. No process stores into the file afterwards.
  [[nodiscard]] Status end();

 private:
  explicit WriteSession(const PoolFile& file);

  const PoolFile& file_;
  std::unique_ptr<ProgressWitness> witness_;
};

}  // namespace rackpool
