// Observing the containers of trees, and unmounting the trees that nothing keeps.
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include "services/mount/idle_trees.h"
#include "services/mount/layers/layer_mounts.h"
#include "services/mount/mount_server_state.h"

namespace rackpool::mount {
namespace {

using image::Owner;

// Returns nullopt while `lock_tree` holds the tree, and otherwise a lock that makes it wait.
std::optional<FileDescriptor> try_exclude_containers(const TreeLayout& layout) {
  FileDescriptor directory(
      ::open(layout.get_state_directory().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory ? ::flock(directory.get(), LOCK_EX | LOCK_NB) != 0 : errno != ENOENT)
    return std::nullopt;
  return directory;
}

// An overlay outlives its snapshot's key if that is committed or removed under a container, and a
// volume outlives `remove`.
bool has_overlay_or_volume(const TreeEntry& entry) {
  return list_overlaid_trees(entry.layout.directory).contains(entry.record.id.number) ||
         (is_mount_root(entry.layout.get_root()) && has_bind_mount_of_root(entry.layout));
}

bool has_image(const image::LeaseTable& leases, const image::Chain& chain) {
  return leases.has_lease(chain.get_tenant(), chain.get_claimed_chain_id(), Owner::tag) ||
         leases.has_lease(chain.get_tenant(), chain.get_claimed_chain_id(), Owner::snapshotter);
}

// No further container starts from a provisional tree once its image is gone or its index is wrong.
bool is_obsolete(const image::LeaseTable& leases, const TreeEntry& entry) {
  if (entry.state == TreeState::restoring || !entry.tree->chain.is_provisional()) return false;
  const image::Chain& chain = entry.tree->chain;
  return !chain.check_not_rejected() || !has_image(leases, chain);
}

}  // namespace

void MountServer::State::set_idle_timeout(const TreeKey& key, Duration duration) {
  // This lease is not stored, so the write cannot fail.
  std::ignore = leases.write_lease(
      {key.make_lease_key(Owner::container), add_saturating(clock.get_time(), duration)});
}

std::optional<FileDescriptor> MountServer::State::erase_tree_if_unused(TreeEntry& entry) {
  const TreeKey key = entry.record.id.key;
  const std::optional<FileDescriptor> exclusive_lock = try_exclude_containers(entry.layout);
  entry.has_container = !exclusive_lock;
  if (entry.has_container) {
    // A restoring tree cannot serve the next container from the kernel's cache.
    if (entry.state != TreeState::restoring) set_idle_timeout(key, options.idle_timeout);
    return std::nullopt;
  }
  if (is_obsolete(leases, entry)) set_idle_timeout(key, {});
  for (const Owner holder : {Owner::container, Owner::snapshot, Owner::mount_command}) {
    if (leases.has_lease(key.tenant, key.chain_id, holder)) return std::nullopt;
  }
  if (entry.is_inherited && !entry.is_released && store.has_damaged_leases()) return std::nullopt;
  if (has_overlay_or_volume(entry)) {
    set_idle_timeout(key, kMaintenanceInterval);
    return std::nullopt;
  }
  const std::uint64_t number = entry.record.id.number;
  // After an error, the next maintenance step tries again.
  Result<std::vector<std::string>> paths = trees.erase_tree(entry);
  if (!paths) return std::nullopt;
  file_system.tracer.end_recording(number);
  return mounter.start_unmount(std::move(*paths));
}

void MountServer::State::limit_idle_trees() {
  const TimePoint now = clock.get_time();
  std::vector<IdleTree> idle_trees;
  for (auto& [id, entry] : trees.get_entries()) {
    if (entry.has_container || entry.use_time == TimePoint{} ||
        leases.has_lease(id.key.tenant, id.key.chain_id, Owner::snapshot) ||
        leases.has_lease(id.key.tenant, id.key.chain_id, Owner::mount_command)) {
      entry.use_time = now;
    }
    if (entry.state == TreeState::restoring || now - entry.use_time < kMinIdleDuration) continue;
    const image::Chain& chain = entry.tree->chain;
    IdleTree& tree = idle_trees.emplace_back(IdleTree{
        .key = id.key,
        .idle_duration = now - entry.use_time,
        .is_worth_keeping =
            options.dax_layers == nullptr && !chain.is_provisional() && has_image(leases, chain)});
    for (const std::uint32_t index : chain.get_tree().list_mounted_layers())
      tree.metadata_bytes += chain.get_tree().layers[index].get_metadata_bytes();
  }
  if (idle_trees.empty()) return;
  const NodeResources resources = NodeResources::measure(store.get_options().directory);
  for (const TreeKey& key : select_trees_to_unmount(std::move(idle_trees), resources))
    set_idle_timeout(key, {});
}

// Holds `mutex` for one tree at a time, so that no start waits for all of them.
void MountServer::State::maintain_trees() {
  std::optional<std::set<std::uint64_t>> overlaid_trees;
  for (TreeId id;;) {
    std::unique_lock lock(mutex);
    const auto next = trees.get_entries().upper_bound(id);
    if (next == trees.get_entries().end()) return;
    const auto has_lease = [&, key = next->first.key](Owner holder) {
      return leases.has_lease(key.tenant, key.chain_id, holder);
    };
    // containerd keeps the snapshot of a container that has exited, but not its overlay.
    if (!overlaid_trees && has_lease(Owner::snapshot)) {
      lock.unlock();
      overlaid_trees = list_overlaid_trees(options.directory);
      continue;
    }
    id = next->first;
    TreeEntry& entry = next->second;
    if (erase_tree_if_unused(entry) || entry.state == TreeState::restoring) continue;
    // After a lost mount, `start_serving` restores every root.
    if (entry.state == TreeState::detached_root &&
        (!fuse_mount.is_serving() || !has_lease(Owner::mount_command) ||
         mounter.copy_root_to_host(entry))) {
      entry.state = TreeState::attached;
    }
    if (retained_keys.contains(id.key))
      mounter.get_host_layers().record_uses(entry.list_layer_names());
    entry.tree->chain.set_idle(!entry.has_container &&
                               clock.get_time() > entry.start_time + kMaintenanceInterval &&
                               !(overlaid_trees && overlaid_trees->contains(id.number)));
    if (entry.tree->chain.check_not_rejected()) continue;
    lock.unlock();
    options.on_rejected_tree(id.number);
  }
}

void MountServer::State::run_maintenance(const std::stop_token& stop_token) {
  while (clock.sleep_for(kMaintenanceInterval, stop_token)) {
    {
      const std::scoped_lock lock(mutex);
      if (const Status status = fuse_mount.ensure_keeper(); !status)
        spdlog::error("the FUSE mount has no keeper: {}", status.error().describe());
      mounter.get_helper().reap_processes();
      mounter.get_host_layers().renew_expected_overlays();
      limit_idle_trees();
    }
    file_system.prefetcher.check_process();
    maintain_trees();
    for (bool has_removed = true; has_removed; std::this_thread::yield()) {
      const std::scoped_lock lock(mutex);
      has_removed =
          mounter.get_host_layers().remove_expired_layer(fuse_mount.get_namespaces().empty);
    }
  }
}

}  // namespace rackpool::mount
