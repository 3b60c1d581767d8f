#include "services/mount/prefetch/path_lookup.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/inotify.h>
#include <sys/syscall.h>

#include <array>
#include <climits>
#include <fstream>

#include "core/base/parallel.h"
#include "core/base/waiting.h"
#include "services/mount/layers/mount_namespaces.h"
#include "services/mount/layers/process_mounts.h"
#include "services/support/file_replacement.h"

namespace rackpool::mount {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kThreadCount = 2;
// Has each path and a zero byte.
constexpr const char* kPathListName = "paths";
// The node writes the list while the tree's first container is being created.
constexpr auto kListTimeout = 100ms;
constexpr auto kListPollInterval = 1ms;

// Fewer lookups cost less than reading the host's mount table.
constexpr std::size_t kMinPathCountForContainerd = 200;
constexpr auto kOverlayTimeout = 5s;
// An overlay changes its work directory shortly before it appears in the mount table.
constexpr std::array kMountDelays{1ms, 4ms};

std::vector<std::string> read_path_list(const TreeLayout& tree) {
  std::ifstream list;
  for (auto elapsed = 0ms; elapsed < kListTimeout; elapsed += kListPollInterval) {
    if (list.open(tree.get_state_directory() / kPathListName); list) break;
    std::this_thread::sleep_for(kListPollInterval);
  }
  std::vector<std::string> paths;
  for (std::string path; std::getline(list, path, '\0');) paths.push_back(path);
  return paths;
}

void look_up_paths(std::span<const std::string> paths, const std::filesystem::path& root) {
  // A clone has none of the container's volumes, and does not make `root` busy.
  const Result<FileDescriptor> clone = clone_mount(root);
  if (!clone) return;
  // The container may already be changing its files.
  const open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_IN_ROOT | RESOLVE_NO_SYMLINKS};
  std::ignore = run_in_parallel(paths.size(), kThreadCount, [&](std::size_t index) {
    const FileDescriptor file(
        ::syscall(SYS_openat2, clone->get(), paths[index].c_str(), &how, sizeof how));
    return Status{};
  });
}

}  // namespace

Status write_path_list(const TreeLayout& tree, std::span<const std::string> paths) {
  std::string text;
  for (const std::string& path : paths) text.append(path).push_back('\0');
  return replace_file(tree.get_state_directory() / kPathListName, text, Durability::process_crash);
}

void look_up_listed_paths(const TreeLayout& tree, const std::filesystem::path& root) {
  look_up_paths(read_path_list(tree), root);
}

void look_up_in_next_overlay(const TreeLayout& tree, const std::filesystem::path& work_directory) {
  const FileDescriptor events(::inotify_init1(IN_CLOEXEC));
  if (::inotify_add_watch(events.get(), work_directory.c_str(), IN_CREATE) < 0) return;
  const std::vector<std::string> paths = read_path_list(tree);
  if (paths.size() < kMinPathCountForContainerd) return;
  // containerd may first mount the snapshot in a temporary directory.
  std::array<char, PATH_MAX> buffer{};
  while (wait_until_readable(events, kOverlayTimeout) &&
         ::read(events.get(), buffer.data(), buffer.size()) > 0 &&
         ::access(work_directory.c_str(), F_OK) == 0) {
    for (const auto delay : kMountDelays) {
      std::this_thread::sleep_for(delay);
      for (const MountEntry& mount : read_process_mounts("/proc/self")) {
        if (mount.mount_point.ends_with("/rootfs") &&
            mount.get_option("workdir") == work_directory) {
          return look_up_paths(paths, mount.mount_point);
        }
      }
    }
  }
}

}  // namespace rackpool::mount
