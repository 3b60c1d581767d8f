// The kernel's mounts of trees, in the layer namespace and in the host's.
#pragma once

#include "services/mount/dax/dax_layers.h"
#include "services/mount/fuse_mount.h"
#include "services/mount/layers/host_mounts.h"
#include "services/mount/mount_helper.h"
#include "services/mount/tree_table.h"

namespace rackpool::mount {

// Not thread-safe, except for `mount_checked_layers`. `options` and `fuse_mount` must outlive it.
// Mounting requires a served FUSE mount, and a tree that is not restoring.
class TreeMounter {
 public:
  TreeMounter(const MountOptions& options, const FuseMount& fuse_mount)
      : options_(options), namespaces_(fuse_mount.get_namespaces()) {}

  // Mounts the tree in the layer namespace, unless it is mounted, and compares it with its
  // manifest.
  [[nodiscard]] Status mount_checked_layers(const TreeEntry& entry,
                                            const std::stop_token& stop_token = {});
  // `devices` is by layer index. `mount_checked_layers` mounts the other layers.
  [[nodiscard]] Status mount_dax_devices(TreeEntry& entry,
                                         const std::map<std::uint32_t, OpenDevice>& devices) const;
  [[nodiscard]] Status copy_root_to_host(const TreeEntry& entry) const;
  [[nodiscard]] Status copy_layers_to_host(const TreeEntry& entry);

  // These take paths relative to MountOptions::directory. The second is as in MountHelper.
  [[nodiscard]] Status unmount_paths(std::vector<std::string> paths);
  FileDescriptor start_unmount(std::vector<std::string> paths);
  // Unmounts what an earlier server has left for trees that `trees` lacks.
  [[nodiscard]] Status unmount_unused_paths(const TreeTable& trees);

  // These three are as in MountServer.
  [[nodiscard]] Status map_ids(std::uint64_t owner_id, const IdMap& users, const IdMap& groups,
                               std::span<std::filesystem::path> layer_paths);
  void unmap_ids(std::uint64_t owner_id);
  [[nodiscard]] Status unmap_other_owners(const std::set<std::uint64_t>& owner_ids);

  [[nodiscard]] MountHelper& get_helper() { return helper_; }
  [[nodiscard]] HostLayers& get_host_layers() { return host_layers_; }

 private:
  const MountOptions& options_;
  const MountNamespaces& namespaces_;
  // Makes simultaneous first starts share one run of the helper.
  std::mutex mounting_mutex_;
  MountHelper helper_{options_, namespaces_.layers};
  HostLayers host_layers_{options_.directory / kLayersName};
};

}  // namespace rackpool::mount
