// A child of a native pool process, so that its host always has a process that can confirm its
// death. The child also kills a pool process that hangs with a claim while a standby waits, and
// releases its file locks if it then fails to exit.
#pragma once

#include <filesystem>
#include <memory>

#include "core/base/file_descriptor.h"
#include "rackpool/result.h"

namespace rackpool::native {

class Watchdog {
 public:
  // The calling process must have one thread.
  [[nodiscard]] static Result<std::unique_ptr<Watchdog>> start(
      const std::filesystem::path& pool_file, const FileDescriptor& progress_file);
  Watchdog(const Watchdog&) = delete;
  Watchdog& operator=(const Watchdog&) = delete;
  ~Watchdog();

 private:
  explicit Watchdog(pid_t process_id) : process_id_(process_id) {}

  pid_t process_id_;
};

}  // namespace rackpool::native
