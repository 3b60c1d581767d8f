#include "services/mount/tree_mounter.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/base/errors.h"
#include "services/mount/layers/layer_mounts.h"
#include "services/mount/manifest_check.h"

namespace rackpool::mount {
namespace {

namespace fs = std::filesystem;

// Starts the names of the owner's id-mapped mounts in the layers directory.
std::string get_mapped_prefix(std::uint64_t owner_id) {
  return concatenate(kMappedLayerPrefix, owner_id, '-');
}

}  // namespace

Status TreeMounter::mount_checked_layers(const TreeEntry& entry,
                                         const std::stop_token& stop_token) {
  const std::vector<std::string> lower_names = entry.list_lower_names();
  const auto check_mounts = [&]() -> Status {
    RACKPOOL_TRY(
        check_mounted_layers(entry.tree->chain, entry.record.id.key, kLayersName, lower_names));
    if (is_mount_root(fs::path(kRootsName) / entry.layout.name)) return {};
    return make_error(ErrorCode::io_error, "tree " + entry.layout.name + " has no overlay");
  };
  if (run_in_namespace(namespaces_.layers, check_mounts)) return {};
  if (options_.dax_layers != nullptr) {
    RACKPOOL_TRY(options_.dax_layers->load_tables_unless_mapped(
        entry.tree->chain.bind_stop_token(stop_token)));
  }
  std::unique_lock lock(mounting_mutex_, std::try_to_lock);
  if (!lock) {
    lock.lock();
    if (run_in_namespace(namespaces_.layers, check_mounts)) return {};
  }
  std::vector<std::string> operands = lower_names;
  operands.insert(operands.begin(), entry.layout.name);
  RACKPOOL_TRY(helper_.run_mode(kMountArgument, std::move(operands)));
  return run_in_namespace(namespaces_.layers, check_mounts);
}

Status TreeMounter::mount_dax_devices(TreeEntry& entry,
                                      const std::map<std::uint32_t, OpenDevice>& devices) const {
  if (devices.empty()) return {};
  return run_in_namespace(namespaces_.layers, [&] {
    for (const auto& [index, device] : devices) {
      const std::string name = std::to_string(entry.tree->layer_numbers[index]);
      // A DAX layer has no cache for a trace to fill.
      if (options_.dax_layers->mount_device(device, fs::path(kLayersName) / name) &&
          entry.was_layer_cold) {
        entry.was_layer_cold->at(index) = false;
      }
    }
    return Status{};
  });
}

Status TreeMounter::copy_root_to_host(const TreeEntry& entry) const {
  return copy_mounts_to_host(namespaces_, options_.directory, kRootsName, {&entry.layout.name, 1});
}

Status TreeMounter::copy_layers_to_host(const TreeEntry& entry) {
  const fs::path directory = entry.layout.get_layers_directory();
  const std::vector<std::string> names = entry.list_layer_names();
  host_layers_.record_uses(names);
  RACKPOOL_TRY(copy_mounts_to_host(namespaces_, options_.directory, kLayersName, names));
  RACKPOOL_TRY(prepare_mount_point(directory / entry.layout.get_marker_name()));
  return check_mounted_layers(entry.tree->chain, entry.record.id.key, directory,
                              entry.list_lower_names());
}

Status TreeMounter::unmount_paths(std::vector<std::string> paths) {
  for (const fs::path path : paths) host_layers_.forget_layer(path.filename());
  return paths.empty() ? Status{} : helper_.run_mode(kUnmountArgument, std::move(paths));
}

FileDescriptor TreeMounter::start_unmount(std::vector<std::string> paths) {
  for (const fs::path path : paths) host_layers_.forget_layer(path.filename());
  return helper_.start_unmount(std::move(paths));
}

Status TreeMounter::unmount_unused_paths(const TreeTable& trees) {
  std::set<std::string> used_names;
  std::set<std::string> served_names;
  for (const auto& [id, entry] : trees.get_entries()) {
    // The overlay of such a tree has layers that are no longer served.
    if (entry.state == TreeState::restoring && entry.record.layers.empty()) continue;
    used_names.insert(entry.layout.name);
    for (const std::string& name : entry.list_lower_names()) {
      used_names.insert(name);
      if (entry.state != TreeState::restoring) served_names.insert(name);
    }
  }
  // containerd may be about to mount an overlay of these.
  for (std::string& name : list_used_mapped_layers(options_.directory / kLayersName, served_names))
    used_names.insert(std::move(name));
  for (const std::string& name : used_names) {
    if (is_mount_root(options_.directory / kLayersName / name))
      host_layers_.record_inherited_layer(name);
  }
  std::vector<std::string> paths = list_mount_points(options_.directory);
  RACKPOOL_TRY(run_in_namespace(namespaces_.layers, [&] {
    std::ranges::move(list_mount_points("/"), std::back_inserter(paths));
    return Status{};
  }));
  // A path that both namespaces have is kept once.
  std::erase_if(paths,
                [&](const fs::path& path) { return !used_names.insert(path.filename()).second; });
  // These layers are not served, so none has a pending read.
  Status status = unmount_paths(paths);
  if (status) return {};
  // On the host, a later attach replaces any remaining mount unless it is id-mapped.
  for (const fs::path path : paths) {
    if (path.filename().native().starts_with(kMappedLayerPrefix) &&
        is_mount_root(options_.directory / path))
      return status;
  }
  RACKPOOL_TRY(run_in_namespace(namespaces_.layers, [&] {
    return std::ranges::any_of(paths, is_mount_root) ? status : Status{};
  }));
  spdlog::warn("unused mounts remain until the next start: {}", status.error().describe());
  return {};
}

Status TreeMounter::map_ids(std::uint64_t owner_id, const IdMap& users, const IdMap& groups,
                            std::span<fs::path> layer_paths) {
  const fs::path prefix = options_.directory / kLayersName / get_mapped_prefix(owner_id);
  std::vector<std::string> operands{prefix, users.lines, groups.lines};
  for (std::size_t index = 0; fs::path & path : layer_paths) {
    operands.push_back(std::exchange(path, get_mapped_path(prefix, index++)));
    host_layers_.record_use(path.filename());
  }
  return helper_.run_mode(kMapIdsArgument, std::move(operands));
}

void TreeMounter::unmap_ids(std::uint64_t owner_id) {
  const fs::path prefix = fs::path(kLayersName) / get_mapped_prefix(owner_id);
  std::vector<std::string> paths = list_mount_points(options_.directory);
  std::erase_if(paths, [&](const auto& path) { return !path.starts_with(prefix.native()); });
  start_unmount(std::move(paths));
}

Status TreeMounter::unmap_other_owners(const std::set<std::uint64_t>& owner_ids) {
  std::set<std::string> prefixes;
  for (const std::uint64_t owner_id : owner_ids) prefixes.insert(get_mapped_prefix(owner_id));
  std::vector<std::string> paths = list_mount_points(options_.directory);
  std::erase_if(paths, [&](const fs::path& path) {
    const std::string name = path.filename();
    return !name.starts_with(kMappedLayerPrefix) ||
           prefixes.contains(name.substr(0, name.find('-') + 1));
  });
  return unmount_paths(std::move(paths));
}

}  // namespace rackpool::mount
