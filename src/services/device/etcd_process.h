// The process of a private etcd member.
//
// No later process reads its data. So that is in a ramfs without a mount point, which ends with the
// process, and a full, read-only or hung disk does not affect the member. On tmpfs, etcd would
// preallocate 128 MB. Without the privilege to mount, the data is on the disk.
#pragma once

#include "services/support/process.h"

namespace rackpool::device {

class EtcdProcess {
 public:
  // Runs `arguments` with an empty data directory, which is `disk_directory` without the privilege.
  // The process dies with the calling thread.
  [[nodiscard]] static Result<EtcdProcess> start(std::vector<std::string> arguments,
                                                 const std::filesystem::path& disk_directory);

  // Whether there is a process that has not been reaped. The other methods require one.
  explicit operator bool() const { return static_cast<bool>(child_); }
  void send_signal(int signal_number) const { child_.send_signal(signal_number); }
  // Consumes the process's output. Returns the end of that output if the process has exited.
  [[nodiscard]] std::optional<std::string> try_reap();
  // Whether the data is on a disk on which the member's next commit may fail, which is fatal.
  [[nodiscard]] bool is_disk_full() const;

 private:
  ChildProcess child_;
  FileDescriptor output_;
  std::string last_output_;
  // Empty for data in memory.
  std::filesystem::path disk_directory_;
};

}  // namespace rackpool::device
