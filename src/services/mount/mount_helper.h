// Mounting and unmounting for the server, through runs of the keeper's program.
#pragma once

#include <vector>

#include "core/base/file_descriptor.h"
#include "services/mount/mount_server.h"

namespace rackpool::mount {

// Not thread-safe. `options` and `layer_namespace` must outlive it.
class MountHelper {
 public:
  MountHelper(const MountOptions& options, const FileDescriptor& layer_namespace)
      : options_(options), layer_namespace_(layer_namespace) {}

  // Runs a mode of keeper.h to its end, and returns the error that it reports. Thread-safe.
  [[nodiscard]] Status run_mode(const char* mode, std::vector<std::string> operands) const;

  // Unmounts the paths on the host and in the layer namespace. Does not wait, because the unmount
  // of a layer waits for its pending reads. The result becomes readable at the end. After a
  // failure, the next server repeats the unmount.
  FileDescriptor start_unmount(std::vector<std::string> relative_paths);
  // Runs look_up_in_next_overlay, and does not wait.
  void start_lookups(const TreeLayout& tree, const std::filesystem::path& work_directory);
  // Reaps the processes that have ended.
  void reap_processes();

 private:
  [[nodiscard]] std::vector<std::string> make_command(const char* mode,
                                                      std::vector<std::string> operands) const;

  const MountOptions& options_;
  const FileDescriptor& layer_namespace_;
  std::vector<pid_t> unmount_pids_;
  std::vector<pid_t> lookup_pids_;
};

}  // namespace rackpool::mount
