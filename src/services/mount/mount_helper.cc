#include "services/mount/mount_helper.h"

#include <sys/mman.h>
#include <sys/wait.h>

#include <climits>

#include "core/base/errors.h"
#include "core/base/waiting.h"
#include "services/mount/fuse/keeper.h"
#include "services/mount/prefetch/path_lookup.h"
#include "services/support/process.h"

namespace rackpool::mount {

Status MountHelper::run_mode(const char* mode, std::vector<std::string> operands) const {
  const FileDescriptor report(::memfd_create("rackpool-mount-error", MFD_CLOEXEC));
  if (!report) return make_system_error("create a memory file");
  Status status =
      run_process(make_command(mode, std::move(operands)), {layer_namespace_.get(), report.get()});
  std::array<char, PATH_MAX> message{};
  if (!status && ::pread(report.get(), message.data(), message.size() - 1, 0) > 0) {
    status.error().message = message.data();
  }
  return status;
}

FileDescriptor MountHelper::start_unmount(std::vector<std::string> relative_paths) {
  const auto pid = spawn_process(make_command(kUnmountArgument, std::move(relative_paths)),
                                 {.is_detached = true, .descriptors = {layer_namespace_.get()}});
  if (!pid) return {};
  unmount_pids_.push_back(*pid);
  return open_process(*pid);
}

void MountHelper::start_lookups(const TreeLayout& tree,
                                const std::filesystem::path& work_directory) {
  // Each process takes an inotify instance. By default, root has 128, and containerd needs some.
  constexpr std::size_t kMaxProcessCount = 8;
  reap_processes();
  if (lookup_pids_.size() >= kMaxProcessCount) return;
  const auto pid = spawn_process(make_command(kLookUpArgument, {tree.name, work_directory}),
                                 {.is_detached = true});
  if (pid) lookup_pids_.push_back(*pid);
}

void MountHelper::reap_processes() {
  for (std::vector<pid_t>* pids : {&unmount_pids_, &lookup_pids_}) {
    std::erase_if(*pids, [](pid_t pid) { return ::waitpid(pid, nullptr, WNOHANG) != 0; });
  }
}

std::vector<std::string> MountHelper::make_command(const char* mode,
                                                   std::vector<std::string> operands) const {
  operands.insert(operands.begin(), {options_.keeper_program, mode, options_.directory});
  return operands;
}

}  // namespace rackpool::mount
