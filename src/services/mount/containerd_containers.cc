#include "services/mount/containerd_containers.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <map>
#include <set>
#include <thread>

#include "core/base/file_descriptor.h"
#include "services/mount/layers/mount_namespaces.h"
#include "services/mount/layers/mount_table.h"
#include "services/mount/layers/process_mounts.h"
#include "services/support/files.h"

namespace rackpool::mount {
namespace {

namespace fs = std::filesystem;

// How long containerd gets to delete the next task of a killed container. It may not be running.
constexpr auto kTaskDeletionTimeout = std::chrono::seconds(5);
constexpr auto kPollInterval = std::chrono::milliseconds(20);

// The working directory of a pod's shim is the bundle of its sandbox.
fs::path read_sandbox_bundle(const fs::path& process_directory) {
  std::ifstream status(process_directory / "status");
  std::string line;
  while (std::getline(status, line) && !line.starts_with("PPid:\t")) {
  }
  std::error_code error;
  return fs::read_symlink("/proc/" + line.substr(line.find('\t') + 1) + "/cwd", error);
}

// The files of a snapshot on disk are in SNAPSHOTS/data/ID/fs. The pool's layers lie lowest.
bool has_pool_layer(const MountEntry& overlay) {
  return !overlay.get_option("lowerdir").ends_with("/fs");
}

// Returns the canonical directory of the snapshotter that has the overlay's upper directory.
fs::path find_snapshots_directory(const MountEntry& overlay) {
  std::error_code error;
  const fs::path data_directory = fs::path(overlay.get_option("upperdir")).parent_path();
  return fs::canonical(data_directory.parent_path().parent_path(), error);
}

std::vector<MountEntry> list_pool_overlays(const fs::path& snapshots_directory) {
  std::error_code error;
  const fs::path directory = fs::canonical(snapshots_directory, error);
  if (error) return {};
  std::vector<MountEntry> mounts = read_process_mounts("/proc/self");
  std::erase_if(mounts, [&](const MountEntry& mount) {
    return !has_pool_layer(mount) || find_snapshots_directory(mount) != directory;
  });
  return mounts;
}

// The mark is the sticky bit of this directory, which the kernel recreates at each mount. Setting
// it needs no disk space.
fs::path get_mark_path(const MountEntry& overlay) {
  return fs::path(overlay.get_option("workdir")) / "work";
}

bool has_lost_mark(const MountEntry& overlay) {
  struct stat status{};
  return ::stat(get_mark_path(overlay).c_str(), &status) == 0 && (status.st_mode & S_ISVTX) != 0;
}

bool is_sandbox(const fs::path& process_directory, const std::string& upper_directory,
                const std::vector<MountEntry>& host_mounts) {
  const fs::path root = read_sandbox_bundle(process_directory) / "rootfs";
  const auto mount = std::ranges::find(host_mounts, root.native(), &MountEntry::mount_point);
  return mount != host_mounts.end() && mount->get_option("upperdir") == upper_directory;
}

// Returns the root mount of the process's container. A process lists only the mounts below its own
// root, so after a chroot that is found at the root of its mount namespace.
MountEntry read_container_root(const fs::path& process_directory) {
  std::error_code error;
  const fs::path thread = find_live_thread(process_directory);
  const fs::path namespace_path = thread / "ns/mnt";
  const fs::path namespace_name = fs::read_symlink(namespace_path, error);
  MountEntry root = read_root_mount(thread);
  if (!root.get_option("upperdir").empty() || error ||
      namespace_name == fs::read_symlink("/proc/self/ns/mnt", error)) {
    return root;
  }
  const FileDescriptor proc(::open("/proc", O_PATH | O_CLOEXEC));
  const FileDescriptor mount_namespace(::open(namespace_path.c_str(), O_RDONLY | O_CLOEXEC));
  std::ignore = run_in_namespace(mount_namespace, [&] {
    if (::fchdir(proc.get()) == 0) root = read_root_mount("thread-self");
    return Status{};
  });
  return root;
}

// Returns the root that containerd has mounted for each task, by the pid of its first process.
std::map<fs::path, MountEntry> list_task_roots(const std::vector<MountEntry>& host_mounts) {
  std::map<fs::path, MountEntry> roots;
  for (const MountEntry& mount : host_mounts) {
    if (!mount.mount_point.ends_with("/rootfs") || mount.get_option("upperdir").empty()) continue;
    const fs::path bundle = fs::path(mount.mount_point).parent_path();
    if (std::string pid; std::ifstream(bundle / "init.pid") >> pid) roots[pid] = mount;
  }
  return roots;
}

// Whether the process is a shim's child in the cgroup of the task that has `root`. The pid of a
// stopped task may belong to another process. After pivot_root, no mount need identify the task.
bool is_task_process(const fs::path& process_directory, const MountEntry& root) {
  const fs::path bundle = fs::path(root.mount_point).parent_path();
  const Result<std::string> cgroups =
      daemon::read_file(find_live_thread(process_directory) / "cgroup");
  return read_sandbox_bundle(process_directory).parent_path() == bundle.parent_path() && cgroups &&
         cgroups->find(bundle.filename().native()) != std::string::npos;
}

// Whether the process has `root` other than as a copy of the host's mount, as after pivot_root.
// This identifies a task whose cgroup is not named after it.
bool has_moved_root(const fs::path& process_directory, const MountEntry& root) {
  return std::ranges::any_of(read_process_mounts(process_directory), [&](const MountEntry& mount) {
    return mount.get_option("upperdir") == root.get_option("upperdir") &&
           !mount.mount_point.ends_with("/rootfs");
  });
}

// Returns the upper directory of each container. Signal 0 only lists them.
std::set<fs::path> signal_containers(const ContainerSelection& selection, int signal_number,
                                     bool includes_sandboxes = true) {
  std::error_code error;
  std::set<fs::path> snapshots_directories;
  for (const fs::path& path : selection.snapshots_directories) {
    fs::path directory = fs::canonical(path, error);
    if (!error) snapshots_directories.insert(std::move(directory));
  }
  if (snapshots_directories.empty()) return {};

  const std::vector<MountEntry> host_mounts = read_process_mounts("/proc/self");
  const auto task_roots = list_task_roots(host_mounts);
  const auto is_snapshot = [&](const MountEntry& mount) {
    return snapshots_directories.contains(find_snapshots_directory(mount));
  };
  const auto has_selected_layer = [&](const MountEntry& mount) {
    return has_pool_layer(mount) && (!selection.needs_lost_mark || has_lost_mark(mount));
  };
  // containerd mounts an image volume once for each pod, at image-volumes/SANDBOX_ID/DIGEST, so
  // only a new sandbox gets a new mount.
  std::set<fs::path> volume_sandbox_ids;
  for (const MountEntry& mount : host_mounts) {
    const fs::path parent = fs::path(mount.mount_point).parent_path();
    if (parent.parent_path().filename() == "image-volumes" && is_snapshot(mount) &&
        has_selected_layer(mount)) {
      volume_sandbox_ids.insert(parent.filename());
    }
  }
  std::set<fs::path> upper_directories;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc", error)) {
    // Opened before the mounts are read, so that it never refers to a later user of the pid.
    const FileDescriptor process(::open(entry.path().c_str(), O_DIRECTORY | O_CLOEXEC));
    const auto task = task_roots.find(entry.path().filename());
    const MountEntry root =
        task != task_roots.end() && (is_task_process(entry.path(), task->second) ||
                                     has_moved_root(entry.path(), task->second))
            ? task->second
            : read_container_root(entry.path());
    const fs::path upper_directory = root.get_option("upperdir");
    if (!is_snapshot(root) ||
        (selection.needs_pool_layer && !has_selected_layer(root) &&
         !volume_sandbox_ids.contains(read_sandbox_bundle(entry.path()).filename())) ||
        (!includes_sandboxes && is_sandbox(entry.path(), upper_directory, host_mounts))) {
      continue;
    }
    upper_directories.insert(upper_directory);
    ::syscall(SYS_pidfd_send_signal, process.get(), signal_number, nullptr, 0);
  }
  return upper_directories;
}

}  // namespace

std::size_t count_containerd_containers(const ContainerSelection& selection) {
  return signal_containers(selection, 0).size();
}

// containerd 2 asks a pod's shim to exit only when it deletes the sandbox's task, and the shim
// stays for ever if it then has another task. Deleting a task unmounts its root.
std::size_t kill_containerd_containers(const ContainerSelection& selection) {
  auto upper_directories = signal_containers(selection, SIGKILL, /*includes_sandboxes=*/false);
  const auto is_killed_root = [&](const MountEntry& mount) {
    return upper_directories.contains(mount.get_option("upperdir"));
  };
  std::chrono::steady_clock::time_point deadline;
  for (std::ptrdiff_t min_root_count = PTRDIFF_MAX;;) {
    const auto root_count =
        std::ranges::count_if(read_process_mounts("/proc/self"), is_killed_root);
    const auto now = std::chrono::steady_clock::now();
    if (root_count < min_root_count) {
      min_root_count = root_count;
      deadline = now + kTaskDeletionTimeout;
    }
    if (root_count == 0 || now > deadline) break;
    std::this_thread::sleep_for(kPollInterval);
  }
  upper_directories.merge(signal_containers(selection, SIGKILL));
  return upper_directories.size();
}

void mark_lost_overlays(const fs::path& snapshots_directory) {
  for (const MountEntry& overlay : list_pool_overlays(snapshots_directory))
    ::chmod(get_mark_path(overlay).c_str(), S_ISVTX);
}

std::size_t mark_overlays_of_other_trees(const fs::path& snapshots_directory,
                                         const std::set<std::uint64_t>& tree_numbers) {
  std::size_t marked_count = 0;
  for (const MountEntry& overlay : list_pool_overlays(snapshots_directory)) {
    const std::uint64_t number = get_tree_number(overlay);
    if (number != 0 && !tree_numbers.contains(number))
      marked_count += ::chmod(get_mark_path(overlay).c_str(), S_ISVTX) == 0 ? 1 : 0;
  }
  return marked_count;
}

void mark_overlays_of_tree(const fs::path& snapshots_directory, std::uint64_t tree_number) {
  for (const MountEntry& overlay : list_pool_overlays(snapshots_directory)) {
    if (get_tree_number(overlay) == tree_number) ::chmod(get_mark_path(overlay).c_str(), S_ISVTX);
  }
}

std::optional<std::size_t> kill_marked_containers(const fs::path& snapshots_directory) {
  std::vector<MountEntry> overlays = list_pool_overlays(snapshots_directory);
  std::erase_if(overlays, std::not_fn(has_lost_mark));
  if (overlays.empty()) return std::nullopt;
  const auto created_roots = list_task_roots(overlays);
  const std::size_t container_count =
      kill_containerd_containers({.snapshots_directories = {snapshots_directory},
                                  .needs_pool_layer = true,
                                  .needs_lost_mark = true});
  // A stopped task gets no new process, but keeps its overlay until a client deletes it.
  for (const auto& [pid, root] : created_roots) ::chmod(get_mark_path(root).c_str(), 0);
  return container_count;
}

}  // namespace rackpool::mount
