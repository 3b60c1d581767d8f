#include "services/mount/mount_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>
#include <random>
#include <set>
#include <thread>

#include "core/base/errors.h"
#include "core/base/parallel.h"
#include "core/base/waiting.h"
#include "services/mount/dax/dax_layers.h"
#include "services/mount/fuse_mount.h"
#include "services/mount/layers/host_mounts.h"
#include "services/mount/layers/layer_mounts.h"
#include "services/mount/manifest_check.h"
#include "services/mount/mount_helper.h"
#include "services/mount/tree_restore.h"

namespace rackpool::mount {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;
using image::Owner;

constexpr auto kMaintenanceInterval = std::chrono::seconds(1);
// The time that `rackpool run` has to lock a tree that the previous server has handed out.
constexpr auto kContainerStartTimeout = std::chrono::seconds(5);
// How long a release waits for the unmount of its layers.
constexpr auto kUnmountTimeout = std::chrono::seconds(2);
// The delay between attempts to restore a tree doubles up to this.
constexpr Duration kMaxRestoreDelay = std::chrono::seconds(30);

// Starts the names of the owner's id-mapped mounts in the layers directory.
std::string get_mapped_prefix(std::uint64_t owner_id) {
  return concatenate(kMappedLayerPrefix, owner_id, '-');
}

}  // namespace

class MountServer::State {
 public:
  State(image::Store& store, MountOptions options) : store_(store), options_(std::move(options)) {}

  Status resume() {
    const std::scoped_lock lock(mutex_);
    std::error_code error;
    const fs::directory_iterator records(options_.directory / kRecordsName, error);
    if (error) return {};
    RestoredTrees restored = restore_trees(store_, records);
    end_number_ = std::max(end_number_, restored.end_number);
    // Requests that were in flight name layers by number, so these are served before the mount is
    // resumed. The other trees need new numbers, which only the mount can allocate.
    for (Tree& tree : restored.numbered_trees) insert_tree(std::move(tree));
    kept_layers_ = std::move(restored.kept_layers);
    std::map<std::uint64_t, std::shared_ptr<const void>> read_barriers;
    for (const auto& [number, entries] : kept_layers_) read_barriers[number] = block_reads(entries);
    RACKPOOL_TRY(start_serving());
    RACKPOOL_TRY(unmount_unused_paths());
    for (Tree& tree : restored.unnumbered_trees) {
      RACKPOOL_TRY(assign_layer_numbers(tree));
      restore_root(insert_tree(std::move(tree)));
    }
    for (auto& [key, attachment] : attachments_) mark_inherited(attachment);
    pending_numbers_ = std::move(restored.pending_numbers);
    for (const auto& [key, number] : pending_numbers_) {
      if (kept_layers_.contains(number))
        chain_holds_[number] = store_.hold_chain(key.tenant, key.chain_id);
      // At the thread limit, the tree waits for `attach` or the next server.
      std::ignore = start_thread(
          restore_threads_.emplace_back(),
          std::bind_front(&State::run_restore, this, key, std::move(read_barriers[number])));
    }
    return {};
  }

  void prepare_mount() {
    const std::scoped_lock lock(mutex_);
    std::ignore = start_serving();
  }

  Result<TreeMounts> attach(const TreeKey& key, Owner owner) {
    std::unique_lock lock(mutex_);
    // The other owners have just pulled the image, so its current tables exist.
    if (owner != Owner::snapshotter) RACKPOOL_TRY(retire_tree_if_outdated(key));
    if (!attachments_.contains(key)) RACKPOOL_TRY(add_tree(key, lock));
    RACKPOOL_TRY(start_serving());
    Attachment& attachment = attachments_.at(key);
    RACKPOOL_ASSIGN(tree_lock, lock_tree(attachment.layout));
    // Only this owner's path outlives a power loss. No start waits for the disk.
    const bool needs_sync = owner == Owner::mount_command && !attachment.is_key_durable;
    lock.unlock();
    RACKPOOL_TRY(mount_checked_layers(key, attachment));
    if (needs_sync) RACKPOOL_TRY(attachment.record.sync_key(key));
    lock.lock();
    attachment.is_key_durable |= needs_sync;
    if (owner == Owner::mount_command) {
      RACKPOOL_TRY(copy_root_to_host(attachment));
    } else {
      if (owner == Owner::snapshotter) RACKPOOL_TRY(copy_layers_to_host(key, attachment));
      attachment.expiry_time = Clock::now() + options_.idle_timeout;
    }
    return TreeMounts{attachment.layout, attachment.lower_names, std::move(tree_lock)};
  }

  void prepare_start(const TreeKey& key) {
    const std::scoped_lock lock(mutex_);
    const auto entry = attachments_.find(key);
    if (entry == attachments_.end()) return;
    if (auto was_layer_cold = std::exchange(entry->second.was_layer_cold, std::nullopt)) {
      file_system_.tracer.begin_recording(entry->second.tree, std::move(*was_layer_cold));
    }
  }

  void begin_start(const TreeKey& key, const fs::path& work_directory) {
    prepare_start(key);
    const std::scoped_lock lock(mutex_);
    const auto entry = attachments_.find(key);
    if (entry == attachments_.end()) return;
    Attachment& attachment = entry->second;
    attachment.start_time = Clock::now();
    attachment.tree->chain.set_idle(false);
    file_system_.tracer.announce_container(attachment.tree->number);
    if (!work_directory.empty()) helper_.start_lookups(attachment.layout, work_directory);
  }

  void expect_overlay(const fs::path& work_directory, std::span<const fs::path> lower_paths) {
    const std::scoped_lock lock(mutex_);
    host_layers_.expect_overlay(work_directory, lower_paths);
  }

  void retain_host_layers(const TreeKey& key) {
    const std::scoped_lock lock(mutex_);
    retained_keys_.insert(key);
  }

  Status release(const TreeKey& key, Owner owner) {
    std::unique_lock lock(mutex_);
    if (owner == Owner::snapshotter) retained_keys_.erase(key);
    if (owner == Owner::snapshotter && pending_numbers_.contains(key)) {
      RACKPOOL_TRY(get_record(pending_numbers_.at(key)).set_has_snapshot(false));
    }
    std::vector<FileDescriptor> unmounts;
    for (const Entry entry : list_entries(key)) {
      if (owner == Owner::snapshotter) {
        RACKPOOL_TRY(entry->second.record.set_has_snapshot(false));
      } else {
        entry->second.expiry_time = {};
      }
      unmounts.push_back(close_tree_if_unused(entry));
    }
    lock.unlock();
    for (const FileDescriptor& unmount : unmounts) {
      if (unmount) std::ignore = wait_until_readable(unmount, kUnmountTimeout);
    }
    return {};
  }

  void cancel_idle_timeout(const TreeKey& key) {
    const std::scoped_lock lock(mutex_);
    for (const Entry entry : list_entries(key)) entry->second.expiry_time = {};
  }

  Status map_ids(std::uint64_t owner_id, const IdMap& users, const IdMap& groups,
                 std::span<fs::path> layer_paths) {
    const fs::path prefix = options_.directory / kLayersName / get_mapped_prefix(owner_id);
    std::vector<std::string> operands{prefix, users.lines, groups.lines};
    const std::scoped_lock lock(mutex_);
    for (std::size_t index = 0; fs::path & path : layer_paths) {
      operands.push_back(std::exchange(path, get_mapped_path(prefix, index++)));
      host_layers_.record_use(path.filename());
    }
    RACKPOOL_TRY(start_serving());
    return helper_.run_mode(kMapIdsArgument, std::move(operands));
  }

  void unmap_ids(std::uint64_t owner_id) {
    const fs::path prefix = fs::path(kLayersName) / get_mapped_prefix(owner_id);
    const std::scoped_lock lock(mutex_);
    std::vector<std::string> paths = list_mount_points(options_.directory);
    std::erase_if(paths, [&](const auto& path) { return !path.starts_with(prefix.native()); });
    start_unmount(std::move(paths));
  }

  Status unmap_other_owners(const std::set<std::uint64_t>& owner_ids) {
    std::set<std::string> prefixes;
    for (const std::uint64_t owner_id : owner_ids) prefixes.insert(get_mapped_prefix(owner_id));
    const std::scoped_lock lock(mutex_);
    std::vector<std::string> paths = list_mount_points(options_.directory);
    std::erase_if(paths, [&](const fs::path& path) {
      const std::string name = path.filename();
      return !name.starts_with(kMappedLayerPrefix) ||
             prefixes.contains(name.substr(0, name.find('-') + 1));
    });
    for (const fs::path path : paths) host_layers_.forget_layer(path.filename());
    return paths.empty() ? Status{} : helper_.run_mode(kUnmountArgument, std::move(paths));
  }

  MountCounters get_counters() const {
    const std::scoped_lock lock(mutex_);
    return {.tree_count = attachments_.size(),
            .read_bytes = file_system_.read_bytes,
            .deferred_read_count = file_system_.deferred_read_count,
            .failed_read_count = file_system_.failed_read_count,
            .replayed_bytes = file_system_.tracer.get_replayed_bytes(),
            .stored_trace_count = file_system_.tracer.get_stored_trace_count(),
            .read_durations = file_system_.read_durations.get_counts()};
  }

 private:
  struct Attachment {
    const std::shared_ptr<const Tree> tree;
    const TreeLayout layout;
    const std::vector<std::string> lower_names;
    TreeRecord record{layout.get_record()};
    // Whether this server has called TreeRecord::sync_key.
    bool is_key_durable = false;
    // Whether `lock_tree` held the tree at the latest check.
    bool has_container = false;
    // For each layer, whether this tree was its first user. The first container takes it.
    std::optional<std::vector<bool>> was_layer_cold;
    // Of the latest `begin_start`.
    Clock::time_point start_time;
    // When the idle timeout ends.
    Clock::time_point expiry_time;

    // Returns `lower_names` without the marker.
    std::span<const std::string> get_layer_names() const {
      return std::span(lower_names).first(lower_names.size() - 1);
    }
  };
  using Entry = std::map<TreeKey, Attachment>::iterator;

  // While the result exists, reads wait for those of `entries` that are not served.
  std::shared_ptr<const void> block_reads(const std::vector<LayerEntry>& entries) {
    for (const LayerEntry& entry : entries) file_system_.layers.begin_restore(entry.number);
    return {nullptr, [this, entries](const void*) {
              for (const LayerEntry& entry : entries) file_system_.layers.end_restore(entry.number);
            }};
  }

  bool is_layer_kept(std::uint64_t number) const {
    return std::ranges::any_of(kept_layers_, [&](const auto& tree) {
      return std::ranges::count(tree.second, number, &LayerEntry::number) != 0;
    });
  }

  // Returns false unless the kept mounts of `tree` are those of its layers.
  bool adopt_kept_layers(Tree& tree) {
    const auto kept = kept_layers_.find(tree.number);
    const image::FileTree& files = tree.chain.get_tree();
    const std::vector<std::uint32_t> indexes = files.list_mounted_layers();
    const auto is_same_layer = [&](std::uint32_t index, const LayerEntry& entry) {
      const image::Digest& identity = files.layers[index].get_identity();
      const auto served = file_system_.layers.find_layer(entry.number);
      return identity.to_hex() == entry.identity &&
             (!served || served->get_tree().get_identity() == identity);
    };
    if (kept == kept_layers_.end() || !std::ranges::equal(indexes, kept->second, is_same_layer))
      return false;
    tree.layer_numbers.resize(files.layers.size());
    for (auto entry = kept->second.begin(); const std::uint32_t index : indexes)
      tree.layer_numbers[index] = entry++->number;
    kept_layers_.erase(kept);
    chain_holds_.erase(tree.number);
    return true;
  }

  // Returns the paths of the tree's kept mounts that no other tree needs.
  std::vector<std::string> discard_kept_layers(std::uint64_t tree_number) {
    const auto kept = kept_layers_.extract(tree_number);
    if (!kept) return {};
    chain_holds_.erase(tree_number);
    const TreeLayout layout = get_layout(tree_number);
    std::vector<std::string> paths{fs::path(kRootsName) / layout.name,
                                   fs::path(kLayersName) / layout.get_marker_name()};
    for (const LayerEntry& entry : kept.mapped()) {
      if (file_system_.layers.find_layer(entry.number) || is_layer_kept(entry.number)) continue;
      // An unmount waits for the layer's reads.
      while (file_system_.layers.is_layer_expected(entry.number))
        file_system_.layers.end_restore(entry.number);
      paths.push_back(fs::path(kLayersName) / std::to_string(entry.number));
      host_layers_.forget_layer(std::to_string(entry.number));
    }
    return paths;
  }

  // Returns the chain's current tree, if it is attached, and its retired ones.
  std::vector<Entry> list_entries(const TreeKey& key) {
    std::vector<Entry> entries;
    const auto end = attachments_.upper_bound({key.tenant, key.chain_id, UINT64_MAX});
    for (auto entry = attachments_.lower_bound(key); entry != end; ++entry)
      entries.push_back(entry);
    return entries;
  }

  static void mark_inherited(Attachment& attachment) {
    attachment.expiry_time = Clock::now() + kContainerStartTimeout;
    attachment.was_layer_cold.emplace(attachment.tree->layer_numbers.size(), false);
  }

  TreeLayout get_layout(std::uint64_t tree_number) const {
    return {options_.directory, std::to_string(tree_number)};
  }

  TreeRecord get_record(std::uint64_t tree_number) const {
    return TreeRecord(get_layout(tree_number).get_record());
  }

  const FileDescriptor& get_layer_namespace() const { return mount_.get_namespaces().layers; }

  Status start_serving() {
    if (mount_.is_serving()) return mount_.ensure_keeper();
    if (!maintenance_thread_.joinable()) {
      RACKPOOL_TRY(
          start_thread(maintenance_thread_, std::bind_front(&State::run_maintenance, this)));
    }
    RACKPOOL_TRY(mount_.ensure_serving());
    for (auto entry = attachments_.begin(); entry != attachments_.end(); ++entry)
      restore_root(entry);
    return {};
  }

  // A tree is outdated but not retired if its image could not be loaded when it was mounted.
  Status retire_tree_if_outdated(const TreeKey& key) {
    const auto entry = attachments_.find(key);
    if (entry == attachments_.end() || !entry->second.tree->chain.get_tree().is_outdated) return {};
    RACKPOOL_TRY(entry->second.record.set_is_current(false));
    auto node = attachments_.extract(entry);
    node.key().retired_tree_number = node.mapped().tree->number;
    attachments_.insert(std::move(node));
    return {};
  }

  // Releases `lock` meanwhile, because opening a chain and pinning its pages can take long.
  Status add_tree(const TreeKey& key, std::unique_lock<std::mutex>& lock,
                  const std::stop_token& stop_token = {}) {
    lock.unlock();
    RACKPOOL_ASSIGN(chain, open_checked_chain(store_, key, {}, stop_token));
    const auto dax_devices = provide_dax_devices(chain);
    lock.lock();
    if (attachments_.contains(key)) return {};
    RACKPOOL_TRY(start_serving());
    const bool is_pending = pending_numbers_.contains(key);
    if (!is_pending) RACKPOOL_TRY(check_mount_share(key.tenant, chain.get_tree()));
    Tree tree{is_pending ? pending_numbers_.at(key)
                         : allocate_number() << kRandomBitCount | std::random_device()(),
              key.tenant, std::move(chain)};
    const TreeRecord record = get_record(tree.number);
    if (adopt_kept_layers(tree)) {
      pending_numbers_.erase(key);
      mark_inherited(insert_tree(std::move(tree))->second);
      return {};
    }
    if (auto paths = discard_kept_layers(tree.number); !paths.empty())
      RACKPOOL_TRY(helper_.run_mode(kUnmountArgument, std::move(paths)));
    RACKPOOL_TRY(is_pending ? record.set_is_current(true) : record.write_key(key));
    RACKPOOL_TRY(assign_layer_numbers(tree));
    pending_numbers_.erase(key);
    return mount_dax_devices(insert_tree(std::move(tree))->second, dax_devices);
  }

  // Fails if the tenant's trees, with a new one of `files`, need over half of fs.mount-max. Each
  // tree and each distinct layer is one mount, in the layer namespace and at most one in the
  // host's.
  Status check_mount_share(const std::string& tenant, const image::FileTree& files) const {
    std::size_t max_mount_count = 0;
    if (!(std::ifstream("/proc/sys/fs/mount-max") >> max_mount_count)) return {};
    std::vector<const image::FileTree*> trees{&files};
    std::size_t mount_count = files.layers.size() + 1;
    for (auto entry = attachments_.lower_bound({tenant});
         entry != attachments_.end() && entry->first.tenant == tenant; ++entry) {
      trees.push_back(&entry->second.tree->chain.get_tree());
      mount_count += entry->second.lower_names.size();
    }
    if (mount_count <= max_mount_count / 2) return {};
    std::set<image::Digest> identities;
    for (const image::FileTree* tree : trees) {
      for (const std::uint32_t index : tree->list_mounted_layers())
        identities.insert(tree->layers[index].get_identity());
    }
    mount_count = trees.size() + identities.size();
    if (mount_count <= max_mount_count / 2) return {};
    return make_error(ErrorCode::full, concatenate("the tenant's images need ", mount_count,
                                                   " mounts, but its share of fs.mount-max is ",
                                                   max_mount_count / 2));
  }

  // Returns whether another attempt is needed.
  bool restore_pending_tree(const TreeKey& key, const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    if (!pending_numbers_.contains(key)) return false;
    const TreeRecord record = get_record(pending_numbers_.at(key));
    if (kept_layers_.contains(pending_numbers_.at(key)) || record.has_snapshot() ||
        store_.has_owner(key.tenant, key.chain_id, Owner::mount_command)) {
      std::ignore = add_tree(key, lock, stop_token);
      if (!lock) lock.lock();
      if (const auto entry = attachments_.find(key); entry != attachments_.end())
        restore_root(entry);
      if (!pending_numbers_.contains(key)) return false;
      const std::uint64_t number = pending_numbers_.at(key);
      if (chain_holds_.contains(number) && record.try_exclude_containers() &&
          !has_overlay_or_volume(number))
        chain_holds_.erase(number);
      if (store_.has_chain(key.tenant, key.chain_id)) return true;
    }
    record.remove();
    if (auto paths = discard_kept_layers(pending_numbers_.at(key)); !paths.empty())
      start_unmount(std::move(paths));
    pending_numbers_.erase(key);
    return false;
  }

  // Each pending tree has a thread, so that no registry delays the trees of another. Reads of its
  // kept layers wait for the first attempt.
  void run_restore(const TreeKey& key, std::shared_ptr<const void> read_barrier,
                   const std::stop_token& stop_token) {
    const auto attempt = [&]() -> Result<bool> { return restore_pending_tree(key, stop_token); };
    for (Duration delay = kMaintenanceInterval;
         !stop_token.stop_requested() && catch_exceptions(attempt).value_or(true);
         delay = std::min(2 * delay, kMaxRestoreDelay)) {
      read_barrier.reset();
      sleep_unless_stopped(delay, stop_token);
    }
  }

  std::map<std::uint32_t, OpenDevice> provide_dax_devices(const image::Chain& chain) const {
    if (options_.dax_layers == nullptr) return {};
    std::vector<std::uint32_t> indexes = chain.get_tree().list_mounted_layers();
    std::erase_if(indexes, [&](std::uint32_t index) {
      return file_system_.layers.find_number(chain.get_tree().layers[index].get_identity()) != 0;
    });
    return options_.dax_layers->provide_devices(chain, indexes);
  }

  // The helper mounts the other layers. A DAX layer has no cache for a trace to fill.
  Status mount_dax_devices(Attachment& attachment,
                           const std::map<std::uint32_t, OpenDevice>& devices) const {
    if (devices.empty()) return {};
    return run_in_namespace(get_layer_namespace(), [&] {
      for (const auto& [index, device] : devices) {
        const std::string name = std::to_string(attachment.tree->layer_numbers[index]);
        if (options_.dax_layers->mount_device(device, fs::path(kLayersName) / name) &&
            attachment.was_layer_cold) {
          attachment.was_layer_cold->at(index) = false;
        }
      }
      return Status{};
    });
  }

  // Mounts the tree in the layer namespace, unless it is mounted. It needs no `mutex_` while the
  // tree is locked.
  Status mount_checked_layers(const TreeKey& key, const Attachment& attachment) {
    const auto check_mounts = [&]() -> Status {
      RACKPOOL_TRY(
          check_mounted_layers(attachment.tree->chain, key, kLayersName, attachment.lower_names));
      if (is_mount_root(fs::path(kRootsName) / attachment.layout.name)) return {};
      return make_error(ErrorCode::io_error, "tree " + attachment.layout.name + " has no overlay");
    };
    if (run_in_namespace(get_layer_namespace(), check_mounts)) return {};
    if (options_.dax_layers != nullptr)
      RACKPOOL_TRY(options_.dax_layers->load_tables_unless_mapped(attachment.tree->chain));
    std::unique_lock lock(mounting_mutex_, std::try_to_lock);
    if (!lock) {
      lock.lock();
      if (run_in_namespace(get_layer_namespace(), check_mounts)) return {};
    }
    std::vector<std::string> operands = attachment.lower_names;
    operands.insert(operands.begin(), attachment.layout.name);
    RACKPOOL_TRY(helper_.run_mode(kMountArgument, std::move(operands)));
    return run_in_namespace(get_layer_namespace(), check_mounts);
  }

  Status copy_root_to_host(const Attachment& attachment) const {
    return copy_mounts_to_host(mount_.get_namespaces(), options_.directory, kRootsName,
                               {&attachment.layout.name, 1});
  }

  Status copy_layers_to_host(const TreeKey& key, Attachment& attachment) {
    const fs::path directory = attachment.layout.get_layers_directory();
    const auto names = attachment.get_layer_names();
    host_layers_.record_uses(names);
    RACKPOOL_TRY(
        copy_mounts_to_host(mount_.get_namespaces(), options_.directory, kLayersName, names));
    RACKPOOL_TRY(prepare_mount_point(directory / attachment.layout.get_marker_name()));
    RACKPOOL_TRY(attachment.record.set_has_snapshot(true));
    return check_mounted_layers(attachment.tree->chain, key, directory, attachment.lower_names);
  }

  // Other owners attach the tree again before they use it.
  void restore_root(Entry entry) {
    const auto& [key, attachment] = *entry;
    if (!store_.has_owner(key.tenant, key.chain_id, Owner::mount_command)) return;
    Status status = mount_checked_layers(key, attachment);
    if (status) {
      status = copy_root_to_host(attachment);
      if (!status) uncopied_root_keys_.insert(key);
    }
    if (!status) {
      spdlog::error("cannot mount tree {}: {}", attachment.layout.name, status.error().describe());
    }
  }

  std::uint64_t allocate_number() {
    end_number_ = mount_.get_channel()->get_journal().allocate_number(end_number_) + 1;
    return end_number_ - 1;
  }

  // A layer that another tree has already keeps its number.
  Status assign_layer_numbers(Tree& tree) {
    const image::FileTree& files = tree.chain.get_tree();
    tree.layer_numbers.resize(files.layers.size());
    std::vector<LayerEntry> entries;
    for (const std::uint32_t index : files.list_mounted_layers()) {
      const image::Digest& identity = files.layers[index].get_identity();
      const std::uint64_t number = file_system_.layers.find_number(identity);
      tree.layer_numbers[index] = number != 0 ? number : allocate_number();
      entries.push_back({tree.layer_numbers[index], identity.to_hex()});
    }
    return get_record(tree.number).write_layers(entries);
  }

  Entry insert_tree(Tree new_tree) {
    const auto tree = std::make_shared<const Tree>(std::move(new_tree));
    const TreeLayout layout = get_layout(tree->number);
    std::vector<std::string> lower_names;
    for (const std::uint32_t index : tree->chain.get_tree().list_mounted_layers()) {
      lower_names.push_back(std::to_string(tree->layer_numbers[index]));
    }
    lower_names.push_back(layout.get_marker_name());
    Attachment attachment{tree, layout, std::move(lower_names)};
    auto& was_layer_cold = attachment.was_layer_cold.emplace();
    for (const std::uint64_t number : tree->layer_numbers) {
      was_layer_cold.push_back(!file_system_.layers.find_layer(number));
    }
    file_system_.layers.add_tree(tree);
    TreeKey key{tree->tenant, tree->chain.get_chain_id(), tree->is_retired ? tree->number : 0};
    return attachments_.emplace(std::move(key), std::move(attachment)).first;
  }

  FileDescriptor start_unmount(std::vector<std::string> relative_paths) {
    for (const fs::path path : relative_paths) host_layers_.forget_layer(path.filename());
    return helper_.start_unmount(std::move(relative_paths));
  }

  // An overlay outlives its snapshot's key if that is committed or removed under a container,
  // and a volume outlives `remove`.
  bool has_overlay_or_volume(std::uint64_t tree_number) const {
    const TreeLayout layout = get_layout(tree_number);
    return list_overlaid_trees(options_.directory).contains(tree_number) ||
           (is_mount_root(layout.get_root()) && has_bind_mount_of_root(layout));
  }

  // Updates `has_container`. If it closes the tree, it erases `entry` and returns the result of
  // MountHelper::start_unmount.
  FileDescriptor close_tree_if_unused(Entry entry) {
    auto& [key, attachment] = *entry;
    const std::optional<FileDescriptor> record_lock = attachment.record.try_exclude_containers();
    attachment.has_container = !record_lock;
    if (attachment.has_container) attachment.expiry_time = Clock::now() + options_.idle_timeout;
    if (attachment.has_container || Clock::now() < attachment.expiry_time ||
        attachment.record.has_snapshot() ||
        store_.has_owner(key.tenant, key.chain_id, Owner::mount_command)) {
      return {};
    }
    if (has_overlay_or_volume(attachment.tree->number)) {
      attachment.expiry_time = Clock::now() + kMaintenanceInterval;
      return {};
    }
    attachment.record.remove();
    file_system_.tracer.end_recording(attachment.tree->number);
    std::vector<std::string> paths{fs::path(kRootsName) / attachment.layout.name,
                                   fs::path(kLayersName) / attachment.layout.get_marker_name()};
    for (const std::uint64_t number : file_system_.layers.remove_tree(*attachment.tree)) {
      if (!is_layer_kept(number)) paths.push_back(fs::path(kLayersName) / std::to_string(number));
    }
    attachments_.erase(entry);
    return start_unmount(std::move(paths));
  }

  // Unmounts what an earlier server has left for trees that are not attached now.
  Status unmount_unused_paths() {
    std::set<std::string> used_names;
    // A snapshot's next overlay gets no layer of a retired tree.
    std::set<std::string> current_names;
    for (const auto& [key, attachment] : attachments_) {
      if (!attachment.tree->is_retired)
        current_names.insert(attachment.lower_names.begin(), attachment.lower_names.end());
      used_names.insert(attachment.layout.name);
      used_names.insert(attachment.lower_names.begin(), attachment.lower_names.end());
    }
    for (const auto& [number, entries] : kept_layers_) {
      used_names.insert({get_layout(number).name, get_layout(number).get_marker_name()});
      for (const LayerEntry& entry : entries) used_names.insert(std::to_string(entry.number));
    }
    // containerd may be about to mount an overlay of these.
    for (std::string& name :
         list_used_mapped_layers(options_.directory / kLayersName, current_names))
      used_names.insert(std::move(name));
    for (const std::string& name : used_names) {
      if (is_mount_root(options_.directory / kLayersName / name))
        host_layers_.record_inherited_layer(name);
    }
    std::vector<std::string> paths = list_mount_points(options_.directory);
    RACKPOOL_TRY(run_in_namespace(get_layer_namespace(), [&] {
      std::ranges::move(list_mount_points("/"), std::back_inserter(paths));
      return Status{};
    }));
    // A path that both namespaces have is kept once.
    std::erase_if(paths,
                  [&](const fs::path& path) { return !used_names.insert(path.filename()).second; });
    if (paths.empty()) return {};
    // These layers are not served, so none has a pending read.
    Status status = helper_.run_mode(kUnmountArgument, paths);
    if (status) return {};
    // On the host, a later attach replaces any remaining mount unless it is id-mapped.
    for (const fs::path path : paths) {
      if (path.filename().native().starts_with(kMappedLayerPrefix) &&
          is_mount_root(options_.directory / path))
        return status;
    }
    RACKPOOL_TRY(run_in_namespace(get_layer_namespace(), [&] {
      return std::ranges::any_of(paths, is_mount_root) ? status : Status{};
    }));
    spdlog::warn("unused mounts remain until the next start: {}", status.error().describe());
    return {};
  }

  // Holds `mutex_` for one tree at a time, so that no start waits for all of them.
  void maintain_trees() {
    std::optional<std::set<std::uint64_t>> overlaid_trees;
    for (TreeKey key;;) {
      std::unique_lock lock(mutex_);
      const auto entry = attachments_.upper_bound(key);
      if (entry == attachments_.end()) return;
      const Attachment& attachment = entry->second;
      // containerd keeps the snapshot of a container that has exited, but not its overlay.
      if (attachment.record.has_snapshot() && !overlaid_trees) {
        lock.unlock();
        overlaid_trees = list_overlaid_trees(options_.directory);
        continue;
      }
      key = entry->first;
      const bool needs_root_copy = uncopied_root_keys_.erase(key) != 0;
      close_tree_if_unused(entry);
      if (!attachments_.contains(key)) continue;
      // After a lost mount, `start_serving` restores every root.
      if (needs_root_copy && mount_.is_serving() &&
          store_.has_owner(key.tenant, key.chain_id, Owner::mount_command) &&
          !copy_root_to_host(attachment)) {
        uncopied_root_keys_.insert(key);
      }
      if (retained_keys_.contains(key)) host_layers_.record_uses(attachment.get_layer_names());
      attachment.tree->chain.set_idle(
          !attachment.has_container &&
          Clock::now() > attachment.start_time + kMaintenanceInterval &&
          !(overlaid_trees && overlaid_trees->contains(attachment.tree->number)));
    }
  }

  void run_maintenance(const std::stop_token& stop_token) {
    while (true) {
      sleep_unless_stopped(kMaintenanceInterval, stop_token);
      if (stop_token.stop_requested()) return;
      {
        const std::scoped_lock lock(mutex_);
        if (const Status status = mount_.ensure_keeper(); !status) {
          spdlog::error("the FUSE mount has no keeper: {}", status.error().describe());
        }
        helper_.reap_processes();
        host_layers_.renew_expected_overlays();
      }
      maintain_trees();
      for (bool has_removed = true; has_removed; std::this_thread::yield()) {
        const std::scoped_lock lock(mutex_);
        has_removed = host_layers_.remove_expired_layer(mount_.get_namespaces().empty);
      }
    }
  }

  image::Store& store_;
  const MountOptions options_;
  FileSystem file_system_{{options_.keeper_program, options_.directory}};
  // Makes simultaneous first starts share one run of the helper. It follows `mutex_` in lock order.
  std::mutex mounting_mutex_;

  // Guards the members below. No FUSE handler takes it.
  mutable std::mutex mutex_;
  FuseMount mount_{options_, file_system_};
  MountHelper helper_{options_, get_layer_namespace()};
  HostLayers host_layers_{options_.directory / kLayersName};
  std::map<TreeKey, Attachment> attachments_;
  // The recorded trees that are not attached yet. They keep their numbers, and so their paths.
  std::map<TreeKey, std::uint64_t> pending_numbers_;
  // As in RestoredTrees.
  std::map<std::uint64_t, std::vector<LayerEntry>> kept_layers_;
  // By tree number. They keep the image records of containers on `kept_layers_`.
  std::map<std::uint64_t, std::shared_ptr<const void>> chain_holds_;
  // The trees whose root `restore_root` could not copy to the host. `maintain_trees` retries them.
  std::set<TreeKey> uncopied_root_keys_;
  // From `retain_host_layers`.
  std::set<TreeKey> retained_keys_;
  // Above the sequence number of every tree and layer that this server has had.
  std::uint64_t end_number_ = FUSE_ROOT_ID + 1;
  std::jthread maintenance_thread_;
  std::vector<std::jthread> restore_threads_;
};

Result<std::unique_ptr<MountServer>> MountServer::open(image::Store& store, MountOptions options) {
  std::error_code error;
  options.directory = fs::absolute(options.directory, error);
  if (options.keeper_program.empty()) options.keeper_program = get_keeper_program();
  auto state = std::make_unique<State>(store, std::move(options));
  RACKPOOL_TRY(state->resume());
  return std::unique_ptr<MountServer>(new MountServer(std::move(state)));
}

MountServer::MountServer(std::unique_ptr<State> state) : state_(std::move(state)) {}

MountServer::~MountServer() = default;

void MountServer::prepare_mount() { state_->prepare_mount(); }

Result<TreeMounts> MountServer::attach(const TreeKey& key, Owner owner) {
  return state_->attach(key, owner);
}

void MountServer::prepare_start(const TreeKey& key) {
  std::ignore = catch_exceptions([&] { state_->prepare_start(key); });
}

void MountServer::begin_start(const TreeKey& key, const fs::path& work_directory) {
  // A start does not need its trace.
  std::ignore = catch_exceptions([&] { state_->begin_start(key, work_directory); });
}

void MountServer::expect_overlay(const fs::path& work_directory,
                                 std::span<const fs::path> lower_paths) {
  state_->expect_overlay(work_directory, lower_paths);
}

void MountServer::retain_host_layers(const TreeKey& key) { state_->retain_host_layers(key); }

Status MountServer::release(const TreeKey& key, Owner owner) { return state_->release(key, owner); }

void MountServer::cancel_idle_timeout(const TreeKey& key) { state_->cancel_idle_timeout(key); }

Status MountServer::map_ids(std::uint64_t owner_id, const IdMap& users, const IdMap& groups,
                            std::span<fs::path> layer_paths) {
  return state_->map_ids(owner_id, users, groups, layer_paths);
}

void MountServer::unmap_ids(std::uint64_t owner_id) { state_->unmap_ids(owner_id); }

Status MountServer::unmap_other_owners(const std::set<std::uint64_t>& owner_ids) {
  return state_->unmap_other_owners(owner_ids);
}

MountCounters MountServer::get_counters() const { return state_->get_counters(); }

}  // namespace rackpool::mount
