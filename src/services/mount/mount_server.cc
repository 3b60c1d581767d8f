#include "services/mount/mount_server.h"

#include <algorithm>
#include <random>

#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "core/base/waiting.h"
#include "services/mount/layers/layer_mounts.h"
#include "services/mount/manifest_check.h"
#include "services/mount/mount_server_state.h"
#include "services/support/file_replacement.h"
#include "services/support/files.h"

namespace rackpool::mount {
namespace {

namespace fs = std::filesystem;
using image::Owner;

// How long a release waits for the unmount of its layers.
constexpr auto kUnmountTimeout = std::chrono::seconds(2);

// Returns devices for the layers of `chain` that are not served yet, by layer index.
std::map<std::uint32_t, OpenDevice> provide_dax_devices(DaxLayers* dax_layers,
                                                        const ServedLayers& served_layers,
                                                        const image::Chain& chain) {
  // A pin would map a page by the digest that a start index names, without its receipt.
  if (dax_layers == nullptr || chain.is_provisional()) return {};
  std::vector<std::uint32_t> indexes = chain.get_tree().list_mounted_layers();
  std::erase_if(indexes, [&](std::uint32_t index) {
    return served_layers.find_number(chain.get_tree().layers[index].get_identity()) != 0;
  });
  return dax_layers->provide_devices(chain, indexes);
}

TreeEntry* find_served_tree(TreeTable& trees, const TreeKey& key) {
  TreeEntry* const entry = trees.find_latest_tree(key);
  return entry != nullptr && entry->state != TreeState::restoring ? entry : nullptr;
}

}  // namespace

Status MountServer::State::start_serving() {
  if (fuse_mount.is_serving()) return fuse_mount.ensure_keeper();
  if (!maintenance_thread.joinable())
    RACKPOOL_TRY(start_thread(maintenance_thread, std::bind_front(&State::run_maintenance, this)));
  RACKPOOL_TRY(fuse_mount.ensure_serving());
  for (auto& [id, entry] : trees.get_entries()) restore_root(entry);
  return {};
}

Status MountServer::State::open_tree(const TreeKey& key, std::optional<std::uint64_t> number,
                                     std::unique_lock<std::mutex>& lock,
                                     const std::stop_token& stop_token) {
  lock.unlock();
  Result<image::Chain> chain = open_checked_chain(store, key, stop_token);
  std::map<std::uint32_t, OpenDevice> dax_devices;
  if (chain) {
    dax_devices = provide_dax_devices(options.dax_layers, file_system.layers,
                                      chain->bind_stop_token(stop_token));
  }
  lock.lock();
  TreeEntry* entry = number ? trees.find_tree({key, *number}) : trees.find_latest_tree(key);
  if (entry != nullptr ? entry->state != TreeState::restoring : number.has_value()) return {};
  RACKPOOL_TRY(chain);
  RACKPOOL_TRY(start_serving());
  if (entry == nullptr) {
    RACKPOOL_TRY(shares.check_new_tree(key.tenant, chain->get_tree()));
    // After an error below, the maintenance erases the tree.
    entry = &trees.add_tree({key, allocate_number() << kRandomBitCount | std::random_device()()});
  }
  if (entry->is_inherited && trees.has_recorded_layers(*entry, chain->get_tree())) {
    trees.serve_tree(*entry, *chain);
    return {};
  }
  RACKPOOL_TRY(renumber_tree(*entry, *chain));
  return mounter.mount_dax_devices(*entry, dax_devices);
}

Status MountServer::State::renumber_tree(TreeEntry& entry, const image::Chain& chain) {
  if (!entry.record.layers.empty())
    RACKPOOL_TRY(mounter.unmount_paths(trees.release_layers(entry)));
  RACKPOOL_TRY(
      trees.number_layers(entry, chain.get_tree(), std::bind_front(&State::allocate_number, this)));
  trees.serve_tree(entry, chain);
  return {};
}

std::uint64_t MountServer::State::allocate_number() {
  const std::uint64_t number = fuse_mount.get_channel()->get_journal().allocate_number(
      std::max(end_number, trees.get_end_number()));
  end_number = number + 1;
  return number;
}

Result<std::unique_ptr<MountServer>> MountServer::open(image::Store& store, MountOptions options) {
  std::error_code error;
  options.directory = fs::absolute(options.directory, error);
  if (options.keeper_program.empty()) options.keeper_program = get_keeper_program();
  auto state = std::make_unique<State>(store, std::move(options));
  RACKPOOL_TRY(state->restore_trees());
  return std::unique_ptr<MountServer>(new MountServer(std::move(state)));
}

MountServer::MountServer(std::unique_ptr<State> state) : state_(std::move(state)) {}

MountServer::~MountServer() = default;

void MountServer::prepare_mount() {
  const std::scoped_lock lock(state_->mutex);
  std::ignore = state_->start_serving();
}

Result<TreeMounts> MountServer::attach(const TreeKey& key, Owner owner,
                                       const std::stop_token& stop_token) {
  State& state = *state_;
  std::unique_lock lock(state.mutex);
  if (find_served_tree(state.trees, key) == nullptr)
    RACKPOOL_TRY(state.open_tree(key, {}, lock, stop_token));
  RACKPOOL_TRY(state.start_serving());
  TreeEntry& entry = *find_served_tree(state.trees, key);
  RACKPOOL_TRY(entry.tree->chain.check_not_rejected());
  RACKPOOL_TRY(daemon::create_private_directory(entry.layout.get_state_directory()));
  // The lock keeps `entry` from being erased.
  RACKPOOL_ASSIGN(tree_lock, lock_tree(entry.layout));
  lock.unlock();
  RACKPOOL_TRY(state.mounter.mount_checked_layers(entry, stop_token));
  // Only this owner's path outlives a power loss. No start waits for the disk.
  if (owner == Owner::mount_command) {
    RACKPOOL_TRY(sync_file(state.options.directory / ".."));
    RACKPOOL_TRY(state.store.sync_records());
  }
  lock.lock();
  entry.use_time = state.clock.get_time();
  if (owner == Owner::mount_command) {
    RACKPOOL_TRY(state.mounter.copy_root_to_host(entry));
  } else {
    if (owner == Owner::snapshotter) {
      RACKPOOL_TRY(state.mounter.copy_layers_to_host(entry));
      RACKPOOL_TRY(state.leases.write_lease({key.make_lease_key(Owner::snapshot)}));
    }
    state.set_idle_timeout(key, state.options.idle_timeout);
  }
  return TreeMounts{entry.layout, entry.list_lower_names(), std::move(tree_lock)};
}

Status MountServer::warm_cache(const TreeKey& key, const std::stop_token& stop_token) {
  // Its lock keeps the tree attached.
  const Result<TreeMounts> mounts = attach(key, Owner::tag, stop_token);
  RACKPOOL_TRY(mounts);
  std::unique_lock lock(state_->mutex);
  TreeEntry* const entry = find_served_tree(state_->trees, key);
  if (entry == nullptr) return {};
  // The absence of a miss no longer shows that the first container has not read a range.
  if (entry->was_layer_cold) entry->was_layer_cold->assign(entry->was_layer_cold->size(), false);
  const std::shared_ptr<const Tree> tree = entry->tree;
  lock.unlock();
  return catch_exceptions(
      [&] { state_->file_system.tracer.replay_whole_trace(*tree, stop_token); });
}

// A start does not need its trace, so this and the next function ignore errors.
void MountServer::prepare_start(const TreeKey& key) {
  std::ignore = catch_exceptions([&] {
    const std::scoped_lock lock(state_->mutex);
    TreeEntry* const entry = find_served_tree(state_->trees, key);
    if (entry == nullptr) return;
    if (auto was_layer_cold = std::exchange(entry->was_layer_cold, std::nullopt))
      state_->file_system.tracer.begin_recording(entry->tree, std::move(*was_layer_cold));
  });
}

void MountServer::begin_start(const TreeKey& key, const fs::path& work_directory) {
  prepare_start(key);
  std::ignore = catch_exceptions([&] {
    const std::scoped_lock lock(state_->mutex);
    TreeEntry* const entry = find_served_tree(state_->trees, key);
    if (entry == nullptr) return;
    entry->start_time = state_->clock.get_time();
    entry->tree->chain.set_idle(false);
    state_->file_system.tracer.announce_container(entry->tree->number);
    if (!work_directory.empty())
      state_->mounter.get_helper().start_lookups(entry->layout, work_directory);
  });
}

void MountServer::expect_overlay(const fs::path& work_directory,
                                 std::span<const fs::path> lower_paths) {
  const std::scoped_lock lock(state_->mutex);
  state_->mounter.get_host_layers().expect_overlay(work_directory, lower_paths);
}

void MountServer::retain_host_layers(const TreeKey& key) {
  const std::scoped_lock lock(state_->mutex);
  state_->retained_keys.insert(key);
}

Status MountServer::release(const TreeKey& key, Owner owner) {
  State& state = *state_;
  std::unique_lock lock(state.mutex);
  if (owner == Owner::snapshotter) state.retained_keys.erase(key);
  RACKPOOL_TRY(state.leases.remove_lease(
      key.make_lease_key(owner == Owner::snapshotter ? Owner::snapshot : Owner::container)));
  std::vector<std::optional<FileDescriptor>> unmounts;
  for (const TreeId& id : state.trees.list_trees(key)) {
    TreeEntry& entry = *state.trees.find_tree(id);
    entry.is_released = true;
    unmounts.push_back(state.erase_tree_if_unused(entry));
  }
  lock.unlock();
  for (const std::optional<FileDescriptor>& unmount : unmounts) {
    if (unmount && *unmount) std::ignore = wait_until_readable(*unmount, kUnmountTimeout);
  }
  return {};
}

void MountServer::cancel_idle_timeout(const TreeKey& key) {
  const std::scoped_lock lock(state_->mutex);
  state_->set_idle_timeout(key, {});
}

Status MountServer::map_ids(std::uint64_t owner_id, const IdMap& users, const IdMap& groups,
                            std::span<fs::path> layer_paths, const std::string& tenant) {
  const std::scoped_lock lock(state_->mutex);
  RACKPOOL_TRY(state_->start_serving());
  RACKPOOL_TRY(state_->shares.add_mapped_layers(owner_id, tenant, layer_paths.size()));
  return state_->mounter.map_ids(owner_id, users, groups, layer_paths);
}

void MountServer::unmap_ids(std::uint64_t owner_id) {
  const std::scoped_lock lock(state_->mutex);
  state_->shares.remove_mapped_layers(owner_id);
  state_->mounter.unmap_ids(owner_id);
}

Status MountServer::unmap_other_owners(const std::set<std::uint64_t>& owner_ids) {
  const std::scoped_lock lock(state_->mutex);
  return state_->mounter.unmap_other_owners(owner_ids);
}

MountCounters MountServer::get_counters() const {
  const FileSystem& file_system = state_->file_system;
  const auto is_served = [](const auto& tree) { return tree.second.state != TreeState::restoring; };
  const std::scoped_lock lock(state_->mutex);
  return {.tree_count = static_cast<std::uint64_t>(
              std::ranges::count_if(state_->trees.get_entries(), is_served)),
          .read_bytes = file_system.read_bytes,
          .read_batch_count =
              file_system.read_batch_count + file_system.read_ahead_queue.get_batch_count(),
          .deferred_read_count = file_system.deferred_read_count,
          .failed_read_count = file_system.failed_read_count,
          .replayed_bytes = file_system.tracer.get_replayed_bytes(),
          .prefetch_failure_count = file_system.prefetcher.get_failure_count(),
          .stored_trace_count = file_system.tracer.get_stored_trace_count(),
          .read_durations = file_system.read_durations.get_counts()};
}

}  // namespace rackpool::mount
