#include "services/mount/mount_server.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <condition_variable>
#include <set>
#include <thread>

#include "core/base/errors.h"
#include "core/base/units.h"
#include "core/base/waiting.h"
#include "services/mount/dax/dax_layers.h"
#include "services/mount/fuse_mount.h"
#include "services/mount/layers/layer_mounts.h"
#include "services/mount/mount_helper.h"
#include "services/mount/tree_record.h"

namespace rackpool::mount {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr auto kMaintenanceInterval = std::chrono::seconds(1);
// The time that `rackpool run` has to lock a tree's record after the attach.
constexpr auto kContainerStartTimeout = std::chrono::seconds(5);
// How long a detach waits for the unmount of its layers.
constexpr auto kUnmountTimeout = std::chrono::seconds(2);

// Starts the names of the owner's id-mapped mounts in the layers directory.
std::string get_mapped_prefix(std::uint64_t owner_id) { return concatenate('m', owner_id, '-'); }

}  // namespace

class MountServer::State {
 public:
  State(image::Store& store, MountOptions options) : store_(store), options_(std::move(options)) {}

  Status resume() {
    const std::scoped_lock lock(mutex_);
    std::error_code error;
    const fs::directory_iterator records(options_.directory / kRecordsName, error);
    if (error) return {};
    // Requests that were in flight name layers by number, so these are served before the mount is
    // resumed. The other trees need new numbers, which only the mount can allocate.
    std::vector<Tree> unnumbered_trees;
    for (std::set<TreeKey> restored_keys; const fs::path& path : records) {
      if (auto tree = restore_tree(path, restored_keys); !tree) {
        spdlog::warn("dropping tree {}: {}", path.string(), tree.error().describe());
        TreeRecord(path).remove();
      } else if (tree->layer_numbers.empty()) {
        unnumbered_trees.push_back(std::move(*tree));
      } else {
        insert_tree(std::move(*tree));
      }
    }
    RACKPOOL_TRY(start_serving());
    RACKPOOL_TRY(unmount_unused_paths());
    for (Tree& tree : unnumbered_trees) {
      RACKPOOL_TRY(assign_layer_numbers(tree));
      restore_mounts(insert_tree(std::move(tree)));
    }
    // The earlier server may have attached a tree for a container that has not locked it yet.
    for (auto& [key, attachment] : attachments_) {
      attachment.container_attach_time = Clock::now();
      attachment.expiry_time = Clock::now() + kContainerStartTimeout;
      attachment.was_layer_cold.emplace(attachment.tree->layer_numbers.size(), false);
    }
    return {};
  }

  Result<fs::path> attach(const TreeKey& key, Holder holder) {
    // Outside the lock, because opening a chain and pinning its pages can take long.
    RACKPOOL_ASSIGN(chain, store_.open_chain(key.tenant, key.chain_id));
    const auto dax_devices = provide_dax_devices(chain);
    const std::scoped_lock lock(mutex_);
    RACKPOOL_TRY(start_serving());
    if (!attachments_.contains(key)) {
      Tree tree{allocate_number(), key.tenant, std::move(chain)};
      RACKPOOL_TRY(TreeRecord(get_layout(tree.number).get_record()).write_key(key));
      RACKPOOL_TRY(assign_layer_numbers(tree));
      mount_dax_devices(insert_tree(std::move(tree)), dax_devices);
    }
    Attachment& attachment = attachments_.at(key);
    RACKPOOL_TRY(ensure_mounted(attachment));
    attachment.tree->chain.set_idle(false);
    if (holder == Holder::container) {
      if (auto was_layer_cold = std::exchange(attachment.was_layer_cold, std::nullopt)) {
        file_system_.tracer.begin_start(attachment.tree, std::move(*was_layer_cold));
      }
      attachment.container_attach_time = Clock::now();
      attachment.expiry_time =
          Clock::now() + std::max<Duration>(options_.idle_timeout, kContainerStartTimeout);
    } else {
      RACKPOOL_TRY(attachment.record.add_holder(holder));
    }
    return attachment.layout.get_root();
  }

  Status detach(const TreeKey& key, Holder holder) {
    std::unique_lock lock(mutex_);
    const auto entry = attachments_.find(key);
    if (entry == attachments_.end()) return {};
    Attachment& attachment = entry->second;
    if (holder == Holder::container) {
      attachment.expiry_time = {};
    } else {
      RACKPOOL_TRY(attachment.record.remove_holder(holder));
    }
    const FileDescriptor unmount = close_tree_if_unused(entry);
    lock.unlock();
    if (unmount) std::ignore = wait_until_readable(unmount, kUnmountTimeout);
    return {};
  }

  void cancel_idle_timeout(const TreeKey& key) {
    const std::scoped_lock lock(mutex_);
    if (const auto entry = attachments_.find(key); entry != attachments_.end()) {
      entry->second.expiry_time = entry->second.container_attach_time + kContainerStartTimeout;
    }
  }

  Status map_ids(std::uint64_t owner_id, const IdMap& users, const IdMap& groups,
                 std::span<fs::path> layer_paths) {
    const fs::path prefix = options_.directory / kLayersName / get_mapped_prefix(owner_id);
    std::vector<std::string> operands{prefix, users.lines, groups.lines};
    for (std::size_t index = 0; fs::path & path : layer_paths) {
      operands.push_back(std::exchange(path, get_mapped_path(prefix, index++)));
    }
    const std::scoped_lock lock(mutex_);
    RACKPOOL_TRY(start_serving());
    return helper_.run_mode(kMapIdsArgument, std::move(operands));
  }

  void unmap_ids(std::uint64_t owner_id) {
    const std::string prefix = get_mapped_prefix(owner_id);
    const std::scoped_lock lock(mutex_);
    helper_.start_unmount(
        helper_.find_mount_points([&](const auto& name) { return name.starts_with(prefix); }));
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
    std::shared_ptr<const Tree> tree;
    TreeLayout layout;
    TreeRecord record{layout.get_record()};
    bool is_mounted = false;
    // Whether `lock_tree` held the tree at the latest check.
    bool has_container = false;
    // For each layer, whether this tree was its first user. The first container takes it.
    std::optional<std::vector<bool>> was_layer_cold;
    Clock::time_point container_attach_time;
    // When the hold of Holder::container ends.
    Clock::time_point expiry_time;
  };

  TreeLayout get_layout(std::uint64_t tree_number) const {
    return {options_.directory, std::to_string(tree_number)};
  }

  Status start_serving() {
    if (mount_.is_serving()) return mount_.ensure_keeper();
    for (const char* name : {"", kRecordsName, kLayersName, kRootsName}) {
      if (::mkdir((options_.directory / name).c_str(), 0700) != 0 && errno != EEXIST) {
        return make_system_error(concatenate("create ", options_.directory / name));
      }
    }
    if (!maintenance_thread_.joinable()) {
      maintenance_thread_ = std::jthread(std::bind_front(&State::run_maintenance, this));
    }
    for (auto& [key, attachment] : attachments_) attachment.is_mounted = false;
    RACKPOOL_TRY(mount_.ensure_serving());
    for (auto& [key, attachment] : attachments_) restore_mounts(attachment);
    return {};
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
  void mount_dax_devices(Attachment& attachment,
                         const std::map<std::uint32_t, OpenDevice>& devices) const {
    for (const auto& [index, device] : devices) {
      const std::string name = std::to_string(attachment.tree->layer_numbers[index]);
      if (options_.dax_layers->mount_device(device,
                                            attachment.layout.get_layers_directory() / name))
        attachment.was_layer_cold->at(index) = false;
    }
  }

  // Other holders attach the tree again before they use it.
  void restore_mounts(Attachment& attachment) {
    if (!attachment.record.has_holder(Holder::command)) return;
    if (const Status status = ensure_mounted(attachment); !status) {
      spdlog::error("cannot mount tree {}: {}", attachment.layout.name, status.error().describe());
    }
  }

  Status ensure_mounted(Attachment& attachment) {
    if (attachment.is_mounted) return {};
    RACKPOOL_TRY(helper_.run_mode(kMountArgument, {attachment.layout.name}));
    attachment.is_mounted = true;
    return {};
  }

  // The tree has no layer numbers unless its record lists the layers that its chain has now.
  Result<Tree> restore_tree(const fs::path& record_path, std::set<TreeKey>& restored_keys) {
    RACKPOOL_ASSIGN(number, parse_integer<std::uint64_t>(record_path.filename().native()));
    const auto entries = read_layer_list(get_layout(number)).value_or(std::vector<LayerEntry>());
    end_number_ = std::max(end_number_, number + 1);
    for (const LayerEntry& entry : entries) end_number_ = std::max(end_number_, entry.number + 1);
    RACKPOOL_ASSIGN(key, TreeRecord(record_path).read_key());
    if (!restored_keys.insert(key).second) {
      return make_error(ErrorCode::corrupt, "its chain has another tree");
    }
    RACKPOOL_ASSIGN(chain, store_.open_chain(key.tenant, key.chain_id));
    Tree tree{number, key.tenant, std::move(chain)};
    const image::FileTree& files = tree.chain.get_tree();
    const std::vector<std::uint32_t> indexes = files.list_mounted_layers();
    const auto get_identity = [&](auto index) {
      return files.layers[index].get_identity().to_hex();
    };
    if (std::ranges::equal(indexes, entries, {}, get_identity, &LayerEntry::identity)) {
      tree.layer_numbers.resize(files.layers.size());
      for (auto entry = entries.begin(); const std::uint32_t index : indexes) {
        tree.layer_numbers[index] = entry++->number;
      }
    }
    return tree;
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
      entries.push_back(
          {tree.layer_numbers[index], identity.to_hex(), files.layers[index].has_32_bit_program()});
    }
    return write_layer_list(get_layout(tree.number), entries);
  }

  Attachment& insert_tree(Tree new_tree) {
    const auto tree = std::make_shared<const Tree>(std::move(new_tree));
    Attachment attachment{tree, get_layout(tree->number)};
    auto& was_layer_cold = attachment.was_layer_cold.emplace();
    for (const std::uint64_t number : tree->layer_numbers) {
      was_layer_cold.push_back(!file_system_.layers.find_layer(number));
    }
    file_system_.layers.add_tree(tree);
    TreeKey key{tree->tenant, tree->chain.get_chain_id()};
    return attachments_.emplace(std::move(key), std::move(attachment)).first->second;
  }

  // Updates `has_container`. The result, if there is one, makes new containers wait.
  FileDescriptor check_containers(Attachment& attachment) const {
    if (attachment.container_attach_time == Clock::time_point()) return {};
    std::optional<FileDescriptor> record_lock = attachment.record.try_exclude_containers();
    attachment.has_container = !record_lock;
    if (record_lock) return std::move(*record_lock);
    attachment.expiry_time = std::max(attachment.expiry_time, Clock::now() + options_.idle_timeout);
    return {};
  }

  // If it closes the tree, it erases `entry` and returns the result of MountHelper::start_unmount.
  FileDescriptor close_tree_if_unused(std::map<TreeKey, Attachment>::iterator entry) {
    Attachment& attachment = entry->second;
    const TreeRecord& record = attachment.record;
    const FileDescriptor record_lock = check_containers(attachment);
    if (attachment.has_container || Clock::now() < attachment.expiry_time ||
        record.has_holder(Holder::command) || record.has_holder(Holder::snapshotter)) {
      return {};
    }
    record.remove();
    file_system_.tracer.cancel_recording(attachment.tree->number);
    std::vector<std::string> paths{fs::path(kRootsName) / attachment.layout.name,
                                   fs::path(kLayersName) / attachment.layout.get_marker_name()};
    for (const std::uint64_t number : file_system_.layers.remove_tree(*attachment.tree)) {
      paths.push_back(fs::path(kLayersName) / std::to_string(number));
    }
    attachments_.erase(entry);
    return helper_.start_unmount(std::move(paths));
  }

  // Unmounts what an earlier server has left for trees that are not attached now.
  Status unmount_unused_paths() {
    std::set<std::string> used_names;
    for (const auto& [key, attachment] : attachments_) {
      used_names.insert({attachment.layout.name, attachment.layout.get_marker_name()});
      for (const std::uint64_t number : attachment.tree->layer_numbers) {
        used_names.insert(std::to_string(number));
      }
    }
    auto paths = helper_.find_mount_points([&](auto& name) { return !used_names.contains(name); });
    // These layers are not served, so none has a pending read.
    return paths.empty() ? Status{} : helper_.run_mode(kUnmountArgument, std::move(paths));
  }

  // containerd keeps the snapshot of a container that has exited, but not its overlay.
  void update_idle_chains() {
    std::optional<std::set<std::uint64_t>> overlaid_trees;
    for (const auto& [key, attachment] : attachments_) {
      bool is_used = Clock::now() < attachment.container_attach_time + kMaintenanceInterval ||
                     attachment.has_container;
      if (!is_used && attachment.record.has_holder(Holder::snapshotter)) {
        if (!overlaid_trees) overlaid_trees = list_overlaid_trees(options_.directory);
        is_used = overlaid_trees->contains(attachment.tree->number);
      }
      attachment.tree->chain.set_idle(!is_used);
    }
  }

  void run_maintenance(const std::stop_token& stop_token) {
    std::condition_variable_any stop_requested;
    std::unique_lock lock(mutex_);
    while (!stop_requested.wait_for(lock, stop_token, kMaintenanceInterval,
                                    [&] { return stop_token.stop_requested(); })) {
      if (const Status status = mount_.ensure_keeper(); !status) {
        spdlog::error("the FUSE mount has no keeper: {}", status.error().describe());
      }
      for (auto entry = attachments_.begin(); entry != attachments_.end();) {
        close_tree_if_unused(entry++);
      }
      update_idle_chains();
      helper_.reap_processes();
    }
  }

  image::Store& store_;
  const MountOptions options_;
  FileSystem file_system_{{options_.keeper_program, options_.directory}};

  // Guards the members below. No FUSE handler takes it.
  mutable std::mutex mutex_;
  FuseMount mount_{options_, file_system_};
  MountHelper helper_{options_};
  std::map<TreeKey, Attachment> attachments_;
  // Above the number of every tree and layer that this server has had.
  std::uint64_t end_number_ = FUSE_ROOT_ID + 1;
  std::jthread maintenance_thread_;
};

Result<std::unique_ptr<MountServer>> MountServer::open(image::Store& store, MountOptions options) {
  std::error_code error;
  options.directory = fs::absolute(options.directory, error);
  if (options.keeper_program.empty()) {
    options.keeper_program =
        fs::read_symlink("/proc/self/exe", error).replace_filename("rackpool-mount-keeper");
  }
  auto state = std::make_unique<State>(store, std::move(options));
  RACKPOOL_TRY(state->resume());
  return std::unique_ptr<MountServer>(new MountServer(std::move(state)));
}

MountServer::MountServer(std::unique_ptr<State> state) : state_(std::move(state)) {}

MountServer::~MountServer() = default;

Result<fs::path> MountServer::attach(std::string_view tenant, const image::Digest& chain_id,
                                     Holder holder) {
  return state_->attach({std::string(tenant), chain_id}, holder);
}

Status MountServer::detach(std::string_view tenant, const image::Digest& chain_id, Holder holder) {
  return state_->detach({std::string(tenant), chain_id}, holder);
}

void MountServer::cancel_idle_timeout(std::string_view tenant, const image::Digest& chain_id) {
  state_->cancel_idle_timeout({std::string(tenant), chain_id});
}

Status MountServer::map_ids(std::uint64_t owner_id, const IdMap& users, const IdMap& groups,
                            std::span<fs::path> layer_paths) {
  return state_->map_ids(owner_id, users, groups, layer_paths);
}

void MountServer::unmap_ids(std::uint64_t owner_id) { state_->unmap_ids(owner_id); }

MountCounters MountServer::get_counters() const { return state_->get_counters(); }

}  // namespace rackpool::mount
