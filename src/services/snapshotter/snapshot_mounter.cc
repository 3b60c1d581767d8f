#include "services/snapshotter/snapshot_mounter.h"

#include <sys/stat.h>

#include "core/base/errors.h"
#include "services/mount/layers/layer_mounts.h"
#include "services/snapshotter/id_maps.h"

namespace rackpool::snapshotter {
namespace {

namespace fs = std::filesystem;

// Without the capability `remap-ids`, containerd passes the maps too, but has already changed every
// owner in a local layer.
bool is_owned_by_root(const fs::path& layer_path) {
  struct stat status{};
  return ::lstat(layer_path.c_str(), &status) == 0 && status.st_uid == 0;
}

std::int64_t read_marker_time_ns(const mount::TreeLayout& tree) {
  std::error_code error;
  const fs::path marker = tree.get_layers_directory() / tree.get_marker_name();
  return fs::last_write_time(marker, error).time_since_epoch().count();
}

api::MountList build_mount(const char* type, const std::string& source,
                           const std::vector<std::string>& options) {
  api::MountList mounts;
  api::Mount& mount = *mounts.add_mounts();
  mount.set_type(type);
  mount.set_source(source);
  mount.mutable_options()->Assign(options.begin(), options.end());
  return mounts;
}

// `lower_paths` has the topmost layer first.
api::MountList build_mounts(api::Kind kind, const fs::path& files_path, const fs::path& work_path,
                            const std::vector<fs::path>& lower_paths, bool has_pool_layers) {
  const bool is_active = kind == api::ACTIVE;
  if (lower_paths.empty())
    return build_mount("bind", files_path, {is_active ? "rw" : "ro", "rbind"});
  if (!is_active && lower_paths.size() == 1)
    return build_mount("bind", lower_paths[0], {"ro", "rbind"});
  std::vector<std::string> options = {"index=off"};
  if (has_pool_layers) options.emplace_back(mount::kInodeOption);
  if (is_active) {
    options.push_back("workdir=" + work_path.string());
    options.push_back("upperdir=" + files_path.string());
  }
  std::string lower_option;
  for (const fs::path& path : lower_paths) {
    lower_option += (lower_option.empty() ? "lowerdir=" : ":") + path.string();
  }
  options.push_back(std::move(lower_option));
  return build_mount("overlay", "overlay", options);
}

}  // namespace

RpcResult<mount::TreeKey> SnapshotMounter::select_tree(const Record& record,
                                                       std::span<const mount::TreeKey> trees,
                                                       const TreeDescriber& describe_tree,
                                                       const std::stop_token& stop_token) {
  std::optional<Error> first_error;
  for (const mount::TreeKey& tree : trees) {
    if (tree == get_mounted_tree(record)) return tree;
    // This attach expires by itself, so it needs no record, and shows whether the tenant's shares
    // of mounts and tables have space.
    auto mounts = mount_server_.attach(tree, image::Owner::tag, stop_token);
    if (mounts) {
      RACKPOOL_TRY(snapshots_.set_mounted_tree(record.info().name(), describe_tree(tree),
                                               /*marker_time_ns=*/0));
      return tree;
    }
    if (!first_error) first_error = std::move(mounts.error());
  }
  if (first_error) return make_rpc_error(grpc::INTERNAL, first_error->describe());
  return make_rpc_error(grpc::INTERNAL,
                        "the node has lost the record of the image under snapshot " +
                            record.info().name() + "; pull the image again");
}

RpcResult<std::vector<fs::path>> SnapshotMounter::mount_tree(const Record& record,
                                                             const mount::TreeKey& tree) {
  const std::string& name = record.info().name();
  RACKPOOL_ASSIGN(mounts, to_rpc_result(mount_server_.attach(tree, image::Owner::snapshotter)));
  RACKPOOL_TRY(snapshots_.release_unused_tree(tree));
  const bool is_first_mount = !record.has_mounted_tree();
  if (record.info().kind() == api::ACTIVE && !is_unpack_key(name)) {
    mount_server_.begin_start(
        tree, is_first_mount ? snapshots_.get_directory().get_work_path(record.id()) : "");
  } else if (record.info().kind() == api::ACTIVE && is_first_mount) {
    RACKPOOL_ASSIGN(current, snapshots_.get_record(name));
    RACKPOOL_TRY(snapshots_.set_mounted_tree(name, current.mounted_tree(),
                                             read_marker_time_ns(mounts.layout)));
  }
  std::vector<fs::path> paths;
  paths.reserve(mounts.lower_names.size());
  for (const std::string& lower_name : mounts.lower_names)
    paths.push_back(mounts.layout.get_layers_directory() / lower_name);
  return paths;
}

RpcResult<api::MountList> SnapshotMounter::mount_snapshot(const Snapshot& snapshot,
                                                          std::span<const mount::TreeKey> trees,
                                                          const TreeDescriber& describe_tree,
                                                          const std::stop_token& stop_token) {
  const auto& [record, lower_layers] = snapshot;
  const DataDirectory& directory = snapshots_.get_directory();
  const std::uint64_t id = record.id();
  const api::Kind kind = record.info().kind();
  std::vector<fs::path> lower_paths = lower_layers.local_paths;
  RACKPOOL_ASSIGN(maps, parse_id_maps(record.info().labels()));
  const bool needs_mapping = maps && (lower_paths.empty() || is_owned_by_root(lower_paths.front()));
  const bool has_pool_layers = lower_layers.pool_record.has_value();
  std::string tenant = trees.empty() ? "" : trees.front().tenant;
  if (lower_layers.pool_record) {
    RACKPOOL_ASSIGN(tree, select_tree(record, trees, describe_tree, stop_token));
    RACKPOOL_ASSIGN(pool_paths, mount_tree(record, tree));
    tenant = tree.tenant;
    lower_paths.insert(lower_paths.end(), pool_paths.begin(), pool_paths.end());
  }
  const std::vector<fs::path> plain_paths = lower_paths;
  if (needs_mapping) {
    // containerd maps only the layers' common parent, without the mounts under it. The tree's
    // marker, which is last, is empty and must keep its name.
    const auto layer_paths =
        std::span(lower_paths).first(lower_paths.size() - (has_pool_layers ? 1 : 0));
    RACKPOOL_TRY(
        to_rpc_result(mount_server_.map_ids(id, maps->users, maps->groups, layer_paths, tenant)));
  }
  if (kind == api::ACTIVE && (has_pool_layers || needs_mapping)) {
    mount_server_.expect_overlay(directory.get_work_path(id), lower_paths);
  }
  // CRI copies an image's VOLUME from a mount without the options `uidmap` and `gidmap`, and
  // expects unmapped owners there. Other clients may be of containerd 1.x, which lacks these
  // options.
  const bool has_map_options = needs_mapping && kind == api::ACTIVE && !lower_paths.empty() &&
                               parse_cri_key(record.info().name());
  if (has_map_options) {
    const std::lock_guard lock(link_mutex_);
    RACKPOOL_ASSIGN(links, to_rpc_result(directory.link_layers(id, plain_paths, lower_paths)));
    lower_paths = std::move(links);
  }
  api::MountList mounts = build_mounts(kind, directory.get_files_path(id),
                                       directory.get_work_path(id), lower_paths, has_pool_layers);
  if (has_map_options && maps) {
    for (const std::string& option : maps->mount_options)
      mounts.mutable_mounts(0)->add_options(option);
  }
  return mounts;
}

// containerd copies the attributes of implied directories from the lower layers, and silently skips
// a layer that is absent.
RpcResult<void> SnapshotMounter::check_lower_layers_were_mounted(const std::string& key) {
  RACKPOOL_ASSIGN(record, snapshots_.get_record(key));
  const std::optional<mount::TreeKey> tree = get_mounted_tree(record);
  if (!is_unpack_key(key) || !tree) return {};
  RACKPOOL_ASSIGN(mounts, to_rpc_result(mount_server_.attach(*tree, image::Owner::snapshotter)));
  if (read_marker_time_ns(mounts.layout) == record.marker_time_ns()) return {};
  return make_rpc_error(grpc::ABORTED,
                        "the mount of the lower layers was lost while containerd unpacked " + key +
                            "; pull the image again");
}

}  // namespace rackpool::snapshotter
