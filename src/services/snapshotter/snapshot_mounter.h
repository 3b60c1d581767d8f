// Mounts the pooled layers under a snapshot, and describes the snapshot's mount for containerd.
#pragma once

#include <mutex>
#include <span>

#include "services/snapshotter/snapshot_store.h"

namespace rackpool::snapshotter {

// Thread-safe. It checks no access.
class SnapshotMounter {
 public:
  SnapshotMounter(SnapshotStore& snapshots, mount::MountServer& mount_server)
      : snapshots_(snapshots), mount_server_(mount_server) {}

  // Returns the record of the tree that a snapshot is about to get.
  using TreeDescriber = std::function<Record::Tree(const mount::TreeKey&)>;

  // `snapshot` is not committed. Its pooled layers come from the first of `trees`
  // that can be attached. `stop_token` is as for MountServer::attach.
  [[nodiscard]] RpcResult<api::MountList> mount_snapshot(const Snapshot& snapshot,
                                                         std::span<const mount::TreeKey> trees,
                                                         const TreeDescriber& describe_tree,
                                                         const std::stop_token& stop_token = {});
  // Fails if containerd has unpacked the snapshot `key` while its lower layers may have been
  // absent.
  [[nodiscard]] RpcResult<void> check_lower_layers_were_mounted(const std::string& key);

 private:
  // Also stores the result as the `mounted_tree` of `record`.
  RpcResult<mount::TreeKey> select_tree(const Record& record, std::span<const mount::TreeKey> trees,
                                        const TreeDescriber& describe_tree,
                                        const std::stop_token& stop_token);
  // Returns the paths of the layers, topmost first, and then that of the tree's marker.
  RpcResult<std::vector<std::filesystem::path>> mount_tree(const Record& record,
                                                           const mount::TreeKey& tree);

  SnapshotStore& snapshots_;
  mount::MountServer& mount_server_;
  // Serialises DataDirectory::link_layers.
  std::mutex link_mutex_;
};

}  // namespace rackpool::snapshotter
