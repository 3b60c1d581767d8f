// A process's access to a `file` pool and its executor, apart from any incarnation.
#pragma once

#include <mutex>

#include "core/fabric/pool_file/pool_mapping.h"
#include "core/fabric/transport/file/executor_launcher.h"
#include "core/fabric/transport/ring/messages.h"

namespace rackpool {

// Thread-safe.
class FilePool {
 public:
  using PortLinePredicate = std::function<bool(const PortLine&)>;

  [[nodiscard]] static Result<std::shared_ptr<FilePool>> open(PoolFile file);

  // It holds no lock of an incarnation.
  [[nodiscard]] const PoolFile& get_file() const { return file_; }
  [[nodiscard]] const ring::RingLayout& get_layout() const { return layout_; }
  // Only the host requests are writable.
  [[nodiscard]] const std::shared_ptr<PoolMapping>& get_mapping() const { return mapping_; }
  // Fails unless the path still names this pool.
  [[nodiscard]] Result<PoolFile> reopen_file() const;

  // Returns a new description that holds kRequesterLock, once the pool has an executor that serves.
  [[nodiscard]] Result<PoolFile> begin_requests();
  // Repeats `request` until `is_done` accepts the line of its port, and returns that line. The
  // caller has the result of `begin_requests`.
  [[nodiscard]] Result<PortLine> send_request(const ring::HostRequest& request,
                                              const PortLinePredicate& is_done);
  // Sends `request` once, so it may be lost.
  void post_request(const ring::HostRequest& request) const;

  // Starts an executor unless one exists or another process is starting one, and waits for at most
  // `timeout` until that serves.
  [[nodiscard]] Status start_missing_executor(Duration timeout);
  // See `wait_for_unused_executor`.
  void wait_for_executor_exit();

 private:
  FilePool(PoolFile file, std::unique_ptr<PoolMapping> mapping);

  // Calls `attempt` until it returns true, and keeps an executor running meanwhile.
  [[nodiscard]] Status repeat_with_executor(const std::function<bool()>& attempt);

  PoolFile file_;
  ring::RingLayout layout_;
  std::shared_ptr<PoolMapping> mapping_;
  // Nobody waits for it.
  std::mutex launcher_mutex_;
  ExecutorLauncher launcher_;
};

}  // namespace rackpool
