// Reopening the trees that an earlier server attached.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "services/image/pull/tree_provider.h"
#include "services/mount/manifest_check.h"
#include "services/mount/mount_server_state.h"

namespace rackpool::mount {
namespace {

using image::Owner;

// For the tables of all trees together. The node serves no request meanwhile.
constexpr Duration kRebuildTimeout = std::chrono::seconds(3);
// The time that `rackpool run` has to lock a tree that the previous server has handed out.
constexpr Duration kContainerStartTimeout = std::chrono::seconds(5);
// The delay between attempts to restore a tree doubles up to this, unless a read waits.
constexpr Duration kMaxRestoreDelay = std::chrono::seconds(30);

void log_failed_restore(const TreeEntry& entry, const Error& error) {
  spdlog::warn("cannot restore tree {}: {}", entry.layout.name, error.describe());
}

// Returns the chains of the trees whose tables can be opened within kRebuildTimeout.
std::map<TreeId, image::Chain> open_chains(image::Store& store, const TreeTable& trees,
                                           Clock& clock) {
  std::stop_source timeout;
  std::jthread timer;
  // At the thread limit, nothing can be downloaded either.
  std::ignore = start_thread(timer, [&](const std::stop_token& stop_token) {
    clock.sleep_for(kRebuildTimeout, stop_token);
    timeout.request_stop();
  });
  std::map<TreeId, image::Chain> chains;
  for (const auto& [id, entry] : trees.get_entries()) {
    if (Result<image::Chain> chain = open_checked_chain(store, id.key, timeout.get_token())) {
      chains.emplace(id, std::move(*chain));
    } else {
      log_failed_restore(entry, chain.error());
    }
  }
  return chains;
}

// `rackpool down` deletes the mount directory, and with it the paths of all trees.
Status remove_tree_leases(image::LeaseTable& leases) {
  image::LeaseChanges changes;
  for (const Owner holder : {Owner::tree, Owner::snapshot}) {
    for (image::ImageLease& lease : leases.list_leases(holder))
      changes.removed_keys.push_back(std::move(lease.key));
  }
  return leases.commit_changes(std::move(changes));
}

}  // namespace

Status MountServer::State::restore_trees() {
  const std::scoped_lock lock(mutex);
  if (::access(options.directory.c_str(), F_OK) != 0 && errno == ENOENT)
    return remove_tree_leases(leases);
  trees.load_trees();
  std::set<std::uint64_t> tree_numbers;
  for (const auto& [id, entry] : trees.get_entries()) tree_numbers.insert(id.number);
  options.on_loaded_trees(tree_numbers);
  // Requests that were in flight name layers by number, so these trees are served before the mount
  // is resumed. The others need new numbers, which only the mount can allocate.
  std::map<TreeId, image::Chain> chains = open_chains(store, trees, clock);
  for (const auto& [id, chain] : chains) {
    TreeEntry& entry = *trees.find_tree(id);
    if (trees.has_recorded_layers(entry, chain.get_tree())) {
      trees.serve_tree(entry, chain);
    } else {
      std::ignore = trees.release_layers(entry);
    }
  }
  RACKPOOL_TRY(start_serving());
  RACKPOOL_TRY(mounter.unmount_unused_paths(trees));
  for (auto& [id, entry] : trees.get_entries()) {
    if (entry.state == TreeState::restoring && chains.contains(id)) {
      const Status status = renumber_tree(entry, chains.at(id));
      if (!status) log_failed_restore(entry, status.error());
      restore_root(entry);
    }
    // Each tree has its own thread, so that no registry delays the trees of another. At the thread
    // limit, the tree waits for `attach` or the next server.
    if (entry.state == TreeState::restoring) {
      std::ignore = start_thread(restore_threads.emplace_back(),
                                 std::bind_front(&State::run_restore, this, id));
    }
  }
  for (const auto& [id, entry] : trees.get_entries())
    set_idle_timeout(id.key, kContainerStartTimeout);
  return {};
}

void MountServer::State::run_restore(const TreeId& id, const std::stop_token& stop_token) {
  Duration delay = kMaintenanceInterval;
  TimePoint attempt_time = clock.get_time();
  // Returns whether the tree is still restoring.
  const auto run_step = [&]() -> Result<bool> {
    std::unique_lock lock(mutex);
    TreeEntry* entry = trees.find_tree(id);
    if (entry != nullptr && entry->state == TreeState::restoring) {
      const auto has_reader = [&](const LayerEntry& layer) {
        return file_system.layers.has_waiting_read(layer.number);
      };
      if (clock.get_time() < attempt_time && std::ranges::none_of(entry->record.layers, has_reader))
        return true;
      const Status status = open_tree(id.key, id.number, lock, stop_token);
      attempt_time = clock.get_time() + delay;
      delay = std::min(2 * delay, kMaxRestoreDelay);
      entry = trees.find_tree(id);
      if (entry != nullptr && entry->state == TreeState::restoring && !status &&
          image::is_refusal(status.error())) {
        for (const LayerEntry& layer : entry->record.layers)
          file_system.layers.fail_waiting_reads(layer.number);
      }
    }
    if (entry != nullptr) restore_root(*entry);
    return entry != nullptr && entry->state == TreeState::restoring;
  };
  while (catch_exceptions(run_step).value_or(true) &&
         clock.sleep_for(kMaintenanceInterval, stop_token)) {
  }
}

// Other holders attach the tree again before they use it.
void MountServer::State::restore_root(TreeEntry& entry) {
  const TreeKey& key = entry.record.id.key;
  if (entry.state == TreeState::restoring ||
      !leases.has_lease(key.tenant, key.chain_id, Owner::mount_command)) {
    return;
  }
  Status status = mounter.mount_checked_layers(entry);
  if (status) {
    status = mounter.copy_root_to_host(entry);
    entry.state = status ? TreeState::attached : TreeState::detached_root;
  }
  if (!status)
    spdlog::error("cannot mount tree {}: {}", entry.layout.name, status.error().describe());
}

}  // namespace rackpool::mount
