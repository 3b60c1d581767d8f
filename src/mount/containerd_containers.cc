#include "mount/containerd_containers.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <csignal>
#include <set>

#include "base/file_descriptor.h"
#include "mount/process_mounts.h"

namespace rackpool::mount {
namespace {

namespace fs = std::filesystem;

std::string read_root_options(const fs::path& process_directory) {
  for (const MountEntry& mount : read_process_mounts(process_directory)) {
    if (mount.mount_point == "/") return mount.options;
  }
  return {};
}

// Returns an empty string if `options` lacks the option.
std::string get_option(const std::string& options, const std::string& name) {
  const std::size_t option_start = options.find("," + name + "=");
  if (option_start == std::string::npos) return {};
  const std::size_t start = option_start + name.size() + 2;
  return options.substr(start, options.find(',', start) - start);
}

// Signal 0 only counts.
std::size_t signal_containers(const ContainerSelection& selection, int signal_number) {
  std::error_code error;
  std::set<fs::path> snapshots_directories;
  for (const fs::path& path : selection.snapshots_directories) {
    fs::path directory = fs::canonical(path, error);
    if (!error) snapshots_directories.insert(std::move(directory));
  }
  if (snapshots_directories.empty()) return 0;

  std::set<fs::path> upper_directories;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc", error)) {
    // Opened before the mounts are read, so that it never refers to a later user of the pid.
    const FileDescriptor process(::open(entry.path().c_str(), O_DIRECTORY | O_CLOEXEC));
    const std::string options = read_root_options(entry.path());
    // The files of a snapshot on disk are in SNAPSHOTS/data/ID/fs. The pool's layers lie lowest.
    const fs::path upper_directory = get_option(options, "upperdir");
    const fs::path ancestor = upper_directory.parent_path().parent_path().parent_path();
    if (!snapshots_directories.contains(fs::canonical(ancestor, error)) ||
        (selection.needs_pool_layer && get_option(options, "lowerdir").ends_with("/fs"))) {
      continue;
    }
    upper_directories.insert(upper_directory);
    ::syscall(SYS_pidfd_send_signal, process.get(), signal_number, nullptr, 0);
  }
  return upper_directories.size();
}

}  // namespace

std::size_t count_containerd_containers(const ContainerSelection& selection) {
  return signal_containers(selection, 0);
}

std::size_t kill_containerd_containers(const ContainerSelection& selection) {
  return signal_containers(selection, SIGKILL);
}

}  // namespace rackpool::mount
