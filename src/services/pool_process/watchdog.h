// A child of a native pool process, so that its host always has a process that can confirm its
// death. The child also kills a pool process that hangs with a claim while a standby waits.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>

#include "rackpool/result.h"

namespace rackpool::native {

class Watchdog {
 public:
  // The calling process must have one thread.
  [[nodiscard]] static Result<std::unique_ptr<Watchdog>> start(
      const std::filesystem::path& pool_file);
  Watchdog(const Watchdog&) = delete;
  Watchdog& operator=(const Watchdog&) = delete;
  ~Watchdog();

  // This process hangs if a non-zero `progress` stays the same for a third of the lease.
  void report_progress(std::uint64_t progress) const { progress_->store(progress); }

 private:
  Watchdog(pid_t process_id, std::atomic<std::uint64_t>* progress)
      : process_id_(process_id), progress_(progress) {}

  pid_t process_id_;
  // In memory that both processes share.
  std::atomic<std::uint64_t>* progress_;
};

}  // namespace rackpool::native
