#include "services/mount/layers/mount_table.h"

#include <algorithm>

#include "core/base/errors.h"
#include "core/base/units.h"

namespace rackpool::mount {
namespace {

namespace fs = std::filesystem;

// Far shorter than the kernel takes to reuse a thread id.
constexpr auto kRootCacheDuration = std::chrono::milliseconds(100);

// Returns an empty path unless `mount` is an overlay.
fs::path get_bottom_layer(const MountEntry& mount) {
  const std::string layers = mount.get_option("lowerdir");
  return layers.substr(layers.rfind(':') + 1);
}

// Returns 0 unless `layer` is a marker.
std::uint64_t parse_tree_number(const fs::path& layer) {
  const std::string name = layer.filename();
  if (!name.starts_with(kMarkerPrefix)) return 0;
  return parse_integer<std::uint64_t>(name.substr(kMarkerPrefix.size())).value_or(0);
}

}  // namespace

ContainerRoot ContainerRootCache::find_root(pid_t thread_id) {
  {
    const std::scoped_lock lock(mutex_);
    if (const TimePoint now = std::chrono::steady_clock::now(); now > expiry_time_) {
      roots_.clear();
      expiry_time_ = now + kRootCacheDuration;
    }
    if (const auto entry = roots_.find(thread_id); entry != roots_.end()) return entry->second;
  }
  const MountEntry mount = read_root_mount(concatenate("/proc/", thread_id));
  const ContainerRoot root{get_tree_number(mount), std::hash<std::string>()(mount.options)};
  const std::scoped_lock lock(mutex_);
  return roots_[thread_id] = root;
}

std::uint64_t get_tree_number(const MountEntry& overlay) {
  return parse_tree_number(get_bottom_layer(overlay));
}

std::set<std::uint64_t> list_overlaid_trees(const fs::path& directory) {
  std::set<std::uint64_t> numbers;
  for (const MountEntry& mount : read_process_mounts("/proc/self")) {
    // containerd shortens the paths of many layers and replaces those of id-mapped ones, so a
    // marker counts unless it is evidently another node's, or that of the tree's own root.
    const fs::path layer = get_bottom_layer(mount);
    const fs::path parent = layer.parent_path();
    // An earlier process of this node may have had another path to the same directory.
    std::error_code error;
    const bool is_foreign = layer.is_absolute() && parent.filename() == kLayersName &&
                            parent.parent_path() != directory &&
                            !fs::equivalent(parent.parent_path(), directory, error);
    if (!is_foreign && parent != kLayersName) numbers.insert(parse_tree_number(layer));
  }
  return numbers;
}

bool has_bind_mount_of_root(const TreeLayout& tree) {
  const fs::path marker = fs::path(kLayersName) / tree.get_marker_name();
  // A namespace with the host's root can have a copy of all the host's mounts, which is no use of
  // the tree. Under any other root, a copy cannot be told from a volume, so it counts as one.
  const std::set host_roots{read_root_location("/proc/self"), read_root_location("/proc/1")};
  const std::string root_suffix = concatenate('/', kRootsName, '/', tree.name);
  const auto host_locations = list_mount_point_locations("/proc/self", root_suffix);
  const auto is_volume = [&](const fs::path& process_directory, const MountEntry& mount) {
    if (!mount.mount_point.ends_with(root_suffix)) return true;
    // The layer namespace has the original mount, on the tmpfs of `create_mount_namespaces`.
    if (mount.mount_point == root_suffix &&
        read_root_mount(process_directory).get_option("mode") == "700") {
      return false;
    }
    if (!host_roots.contains(read_root_location(process_directory))) return true;
    // A volume with the same suffix differs from a copy in the directory that is its mount point.
    return !host_locations.empty() &&
           !std::ranges::includes(host_locations,
                                  list_mount_point_locations(process_directory, root_suffix));
  };
  std::error_code error;
  std::set<fs::path> namespace_names;
  for (const fs::directory_entry& process : fs::directory_iterator("/proc", error)) {
    const fs::path thread = find_live_thread(process.path());
    const fs::path namespace_name = fs::read_symlink(thread / "ns/mnt", error);
    if (error || namespace_names.contains(namespace_name)) continue;
    for (const MountEntry& mount : read_process_mounts(thread)) {
      if (get_bottom_layer(mount) == marker && is_volume(thread, mount)) return true;
      // A process that has called chroot, or has exited, lists only a part of its namespace.
      if (mount.mount_point == "/") namespace_names.insert(namespace_name);
    }
    // `is_volume` has read empty tables if the process has exited meanwhile.
    if (fs::read_symlink(thread / "ns/mnt", error) != namespace_name)
      namespace_names.erase(namespace_name);
  }
  return false;
}

}  // namespace rackpool::mount
