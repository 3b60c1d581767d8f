// The members of a MountServer. Its functions are in three files, one for each job.
#pragma once

#include <thread>

#include "services/mount/mount_share.h"
#include "services/mount/tree_mounter.h"

namespace rackpool::mount {

struct MountServer::State {
  static constexpr Duration kMaintenanceInterval = std::chrono::seconds(1);

  State(image::Store& image_store, MountOptions mount_options)
      : store(image_store), options(std::move(mount_options)) {}

  // mount_server.cc: the calls of users. These require `mutex`.

  // Makes sure that the FUSE mount is served. After a new mount, it mounts every `mount` path
  // again.
  [[nodiscard]] Status start_serving();
  // Releases `lock` meanwhile, because opening a chain and pinning its pages can take long. It
  // attaches the restoring tree `number` or, without one, the chain's latest tree or a new one.
  [[nodiscard]] Status open_tree(const TreeKey& key, std::optional<std::uint64_t> number,
                                 std::unique_lock<std::mutex>& lock,
                                 const std::stop_token& stop_token = {});
  // Attaches a restoring tree whose recorded layers are not those of `chain`.
  [[nodiscard]] Status renumber_tree(TreeEntry& entry, const image::Chain& chain);
  [[nodiscard]] std::uint64_t allocate_number();

  // tree_restore.cc: the trees of an earlier server.

  [[nodiscard]] Status restore_trees();
  void run_restore(const TreeId& id, const std::stop_token& stop_token);
  // Mounts the path of `rackpool mount`, if that leases the tree. Requires `mutex`.
  void restore_root(TreeEntry& entry);

  // tree_maintenance.cc: the end of trees.

  void run_maintenance(const std::stop_token& stop_token);
  void maintain_trees();
  // Ends the idle timeouts of the trees that the node cannot afford. This and the next two require
  // `mutex`.
  void limit_idle_trees();
  // Sets the lease of Owner::container to end after `duration`.
  void set_idle_timeout(const TreeKey& key, Duration duration);
  // Returns the result of TreeMounter::start_unmount if it has erased the tree.
  std::optional<FileDescriptor> erase_tree_if_unused(TreeEntry& entry);

  image::Store& store;
  const MountOptions options;
  image::LeaseTable& leases = store.get_leases();
  Clock& clock = *store.get_options().clock;
  FileSystem file_system{
      .prefetcher = {options.keeper_program, options.directory, options.has_network_latency},
      .layers = ServedLayers(store.get_options().retry_timeout)};

  // Guards the members below. No FUSE handler takes it.
  mutable std::mutex mutex;
  FuseMount fuse_mount{options, file_system};
  TreeMounter mounter{options, fuse_mount};
  TreeTable trees{options.directory, leases, file_system.layers};
  MountShares shares{trees};
  // From `retain_host_layers`.
  std::set<TreeKey> retained_keys;
  // Above the sequence number of every tree and layer that this server has allocated.
  std::uint64_t end_number = FUSE_ROOT_ID + 1;
  std::jthread maintenance_thread;
  std::vector<std::jthread> restore_threads;
};

}  // namespace rackpool::mount
