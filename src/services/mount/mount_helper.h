// Mounting and unmounting for the server, through runs of the keeper's program.
#pragma once

#include <functional>
#include <vector>

#include "core/base/file_descriptor.h"
#include "services/mount/mount_server.h"

namespace rackpool::mount {

// Not thread-safe. `options` must outlive it.
class MountHelper {
 public:
  explicit MountHelper(const MountOptions& options) : options_(options) {}

  // Runs a mode of keeper.h to its end, and returns the error that it reports.
  [[nodiscard]] Status run_mode(const char* mode, std::vector<std::string> operands) const;

  // Returns the mount points of layers and trees whose names match, relative to the directory.
  [[nodiscard]] std::vector<std::string> find_mount_points(
      const std::function<bool(const std::string& name)>& matches) const;
  // Does not wait, because the unmount of a layer waits for its pending reads. The result becomes
  // readable at the end. After a failure, the next server repeats the unmount.
  FileDescriptor start_unmount(std::vector<std::string> relative_paths);
  // Reaps the unmounts that have ended.
  void reap_processes();

 private:
  [[nodiscard]] std::vector<std::string> make_command(const char* mode,
                                                      std::vector<std::string> operands) const;

  const MountOptions& options_;
  std::vector<pid_t> unmount_pids_;
};

}  // namespace rackpool::mount
