#include "services/container/container_namespace.h"

#include <linux/magic.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/statfs.h>

#include <set>

#include "core/base/errors.h"
#include "services/mount/fuse/keeper.h"
#include "services/mount/layers/layer_mounts.h"

namespace rackpool::mount {
namespace {

namespace fs = std::filesystem;

std::vector<fs::path> split_search_path(const char* variable) {
  const char* const value = std::getenv(variable);
  std::istringstream text(value == nullptr ? "" : value);
  std::vector<fs::path> directories;
  for (std::string entry; std::getline(text, entry, ':');)
    directories.push_back("/" / fs::path(entry));
  return directories;
}

std::vector<fs::path> list_needed_paths(const fs::path& containers_directory,
                                        const ContainerOptions& options) {
  std::vector<fs::path> paths{"/dev",
                              "/etc",
                              "/lib",
                              "/lib64",
                              "/proc",
                              "/sys",
                              "/tmp",
                              "/usr/bin",
                              "/usr/local/lib",
                              containers_directory,
                              options.tree.get_layers_directory()};
  for (const Volume& volume : list_volumes(options)) paths.push_back(volume.host_path);
  std::ranges::copy(split_search_path("LD_LIBRARY_PATH"), std::back_inserter(paths));
  for (const fs::path& directory : split_search_path("PATH")) {
    for (const char* program : {"runc", "rm"}) {
      if (::access((directory / program).c_str(), X_OK) == 0) paths.push_back(directory / program);
    }
  }
  return paths;
}

// Adds the canonical path of everything that the kernel passes when it resolves `path`, and returns
// the last of them.
fs::path walk_path(const fs::path& path, std::set<fs::path>& visited_paths) {
  fs::path current;
  for (const fs::path& name : path) {
    if (name.empty() || name == ".") continue;
    const fs::path next = name == ".." ? current.parent_path() : current / name;
    const bool is_new = visited_paths.insert(next).second;
    std::error_code error;
    const fs::path target = fs::read_symlink(next, error);
    if (error) {
      current = next;
    } else {
      current = is_new ? walk_path(current / target, visited_paths) : fs::canonical(next, error);
    }
    if (current.empty()) break;
  }
  return current;
}

Result<MountClones> clone_host_mounts(std::span<const fs::path> needed_paths) {
  std::set<fs::path> visited_paths;
  for (const fs::path& path : needed_paths) walk_path(path, visited_paths);
  MountClones clones;
  for (const fs::path& path : visited_paths) {
    if (path != "/" && !is_mount_root(path)) continue;
    // The cgroup hierarchies are mounts under /sys.
    RACKPOOL_ASSIGN(clone, clone_mount(path, (path / "").native().starts_with("/sys/")));
    clones.emplace(path, std::move(clone));
  }
  return clones;
}

Status attach_host_mounts(const MountClones& clones) {
  for (const auto& [path, clone] : clones) {
    RACKPOOL_TRY(attach_mount(clone, path));
    if (path == "/" && (::fchdir(clone.get()) != 0 || ::chroot(".") != 0)) {
      return make_system_error("change the root directory");
    }
    // A clone of a shared mount would pass the following mounts on to the host.
    RACKPOOL_TRY(make_mounts_private(path));
  }
  return {};
}

}  // namespace

Status enter_container_namespace(const fs::path& containers_directory,
                                 const ContainerOptions& options) {
  RACKPOOL_ASSIGN(kept_namespaces, options.namespaces ? MountNamespaces()
                                                      : receive_namespaces(options.tree.directory));
  const MountNamespaces& namespaces = options.namespaces ? *options.namespaces : kept_namespaces;
  RACKPOOL_ASSIGN(host_clones, clone_host_mounts(list_needed_paths(containers_directory, options)));
  const fs::path layers_directory = options.tree.get_layers_directory();
  RACKPOOL_TRY(enter_namespace(namespaces.layers));
  MountClones layer_clones;
  for (const std::string& name : options.lower_names) {
    RACKPOOL_ASSIGN(clone, clone_mount(fs::path(kLayersName) / name));
    // If the mount has been lost since the node's check, the name can be an empty mount point.
    struct statfs file_system{};
    if (!name.starts_with(kMarkerPrefix) &&
        (::fstatfs(clone.get(), &file_system) != 0 || file_system.f_type != EROFS_SUPER_MAGIC_V1)) {
      return make_error(
          ErrorCode::unavailable,
          "layer " + name +
              " is not mounted, because the node has lost its mount; run the command again");
    }
    layer_clones.emplace(layers_directory / name, std::move(clone));
  }

  RACKPOOL_TRY(enter_namespace(namespaces.empty));
  if (::unshare(CLONE_NEWNS) != 0) return make_system_error("create a mount namespace");
  RACKPOOL_TRY(attach_host_mounts(host_clones));
  if (::mount("rackpool", layers_directory.c_str(), "tmpfs", 0, "mode=700") != 0) {
    return make_system_error(concatenate("mount a tmpfs on ", layers_directory));
  }
  return attach_mounts(layer_clones);
}

}  // namespace rackpool::mount
