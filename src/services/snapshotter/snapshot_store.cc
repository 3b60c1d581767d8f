#include "services/snapshotter/snapshot_store.h"

#include <google/protobuf/util/time_util.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstring>
#include <ranges>
#include <set>

#include "core/base/errors.h"
#include "services/mount/layers/layer_mounts.h"

namespace rackpool::snapshotter {
namespace {

namespace fs = std::filesystem;

constexpr const char* kUserMapLabel = "containerd.io/snapshot/uidmapping";
constexpr const char* kGroupMapLabel = "containerd.io/snapshot/gidmapping";
// The kubelet creates a container right after its pull.
constexpr std::chrono::seconds kOverrideTimeout{10};

google::protobuf::Timestamp get_current_time() {
  return google::protobuf::util::TimeUtil::NanosecondsToTimestamp(
      Duration(std::chrono::system_clock::now().time_since_epoch()).count());
}

std::string encode_digest(const registry::Digest& digest) {
  return {digest.bytes.begin(), digest.bytes.end()};
}

registry::Digest decode_digest(const std::string& bytes) {
  registry::Digest digest;
  std::memcpy(digest.bytes.data(), bytes.data(), std::min(bytes.size(), digest.bytes.size()));
  return digest;
}

PoolChain encode_chain(const OwnedChain& chain) {
  PoolChain encoded;
  encoded.set_tenant(chain.tenant);
  encoded.set_chain_id(encode_digest(chain.chain_id));
  encoded.set_manifest_digest(encode_digest(chain.manifest_digest));
  encoded.set_is_for_namespace(chain.is_for_namespace);
  return encoded;
}

OwnedChain decode_chain(const PoolChain& chain) {
  return {chain.tenant(), decode_digest(chain.chain_id()), decode_digest(chain.manifest_digest()),
          chain.is_for_namespace()};
}

const PoolChain& get_chain(const Record& record) {
  return record.has_pool_chain() ? record.pool_chain() : record.mounted_chain();
}

std::vector<registry::Digest> list_index_digests(const Record& record) {
  const PoolChain& chain = get_chain(record);
  if (chain.chain_id().empty()) return {};
  return {decode_digest(chain.chain_id()), decode_digest(chain.manifest_digest())};
}

// An image that no pod has pulled also starts without a pull, so it must depend on no namespace.
bool can_replace_chain(const PoolChain& old_chain, const PoolChain& new_chain,
                       const std::string& node_tenant) {
  return !new_chain.is_for_namespace() || old_chain.is_for_namespace() ||
         old_chain.tenant() != node_tenant;
}

// Restores invariant 2 after a client has set the labels of `record`.
void reset_target_label(Record& record) {
  auto& labels = *record.mutable_info()->mutable_labels();
  labels.erase(kTargetLabel);
  if (record.has_pool_chain()) {
    labels[kTargetLabel] = decode_digest(record.pool_chain().chain_id()).to_string();
  }
}

// The user namespace of the container that a snapshot is for.
struct IdMaps {
  mount::IdMap users;
  mount::IdMap groups;
  std::vector<std::string> mount_options;
};

RpcResult<std::optional<IdMaps>> parse_id_maps(const api::Info& info) {
  const auto& labels = info.labels();
  if (!labels.contains(kUserMapLabel) || !labels.contains(kGroupMapLabel)) return std::nullopt;
  const auto users = mount::IdMap::parse(labels.at(kUserMapLabel));
  const auto groups = mount::IdMap::parse(labels.at(kGroupMapLabel));
  if (users && groups) {
    return IdMaps{*users,
                  *groups,
                  {"uidmap=" + labels.at(kUserMapLabel), "gidmap=" + labels.at(kGroupMapLabel)}};
  }
  return make_rpc_error(grpc::INVALID_ARGUMENT, (users ? groups : users).error().describe());
}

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

Result<std::unique_ptr<SnapshotStore>> SnapshotStore::open_store(const fs::path& directory,
                                                                 mount::MountServer& mount_server) {
  // containerd splits the overlay options at these characters, and knows no escape for them.
  if (directory.string().find_first_of(",:\\") != std::string::npos) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("containerd cannot mount layers from ", directory,
                                  ": the path contains a comma, a colon or a backslash"));
  }
  RACKPOOL_ASSIGN(state_directory, StateDirectory::open_directory(directory));
  RACKPOOL_ASSIGN(record_ids, state_directory.list_record_ids());
  RACKPOOL_ASSIGN(data_ids, state_directory.list_data_ids());
  std::unique_ptr<SnapshotStore> store(new SnapshotStore(state_directory, mount_server));
  for (const std::uint64_t id : data_ids) store->next_id_ = std::max(store->next_id_, id + 1);
  store->unowned_ids_.insert(data_ids.begin(), data_ids.end());
  std::ranges::sort(record_ids);
  for (const std::uint64_t id : record_ids) {
    store->next_id_ = std::max(store->next_id_, id + 1);
    auto records = state_directory.load_records(id);
    if (has_error(records, ErrorCode::corrupt)) {
      spdlog::error("{}", records.error().describe());
      store->damaged_ids_.insert(id);
      store->has_damaged_record_ = true;
      continue;
    }
    RACKPOOL_TRY(records);
    store->unowned_ids_.erase(id);
    for (Record& record : *records) store->insert_record(std::move(record));
  }
  RACKPOOL_TRY(mount_server.unmap_other_owners({record_ids.begin(), record_ids.end()}));
  store->first_new_id_ = store->next_id_;
  return store;
}

RpcResult<api::MountList> SnapshotStore::create_snapshot(api::Kind kind,
                                                         const api::CreateRequest& request) {
  {
    const std::lock_guard lock(mutex_);
    RACKPOOL_ASSIGN(record, build_record(kind, request));
    // The labels of a layer that containerd unpacks can come from the image's annotations.
    if (request.labels().contains(kTargetLabel)) {
      record.mutable_info()->mutable_labels()->erase(kUserMapLabel);
    }
    RACKPOOL_ASSIGN(maps, parse_id_maps(record.info()));
    RACKPOOL_ASSIGN(lower_layers, find_lower_layers(record));
    const auto& [lower_paths, chain] = lower_layers;
    if (chain != nullptr) *record.mutable_mounted_chain() = select_chain(*chain);
    RACKPOOL_TRY(to_rpc_result(directory_.create_data(
        record.id(), lower_paths.empty() ? fs::path() : lower_paths.front())));
    if (maps && ::lchown(directory_.get_files_path(record.id()).c_str(), maps->users.root_host_id,
                         maps->groups.root_host_id) != 0) {
      RACKPOOL_TRY(to_rpc_result(Status(make_system_error("set the owner of " + request.key()))));
    }
    RACKPOOL_TRY(store_record(std::move(record)));
  }
  auto mounts = get_mounts(request.key(), /*is_new=*/true);
  // If the removal fails too, containerd's garbage collection repeats it.
  if (!mounts) static_cast<void>(remove_snapshot(request.key()));
  return mounts;
}

RpcResult<void> SnapshotStore::create_pool_snapshot(const api::CreateRequest& request,
                                                    const OwnedChain& chain) {
  const std::lock_guard lock(mutex_);
  const std::string chain_id = encode_digest(chain.chain_id);
  for (const Record* record : find_records(chain.chain_id)) {
    if (record->pool_chain().chain_id() == chain_id && record->info().parent() == request.parent())
      return {};
  }
  RACKPOOL_ASSIGN(record, build_record(api::COMMITTED, request));
  *record.mutable_pool_chain() = encode_chain(chain);
  return store_record(std::move(record));
}

RpcResult<std::vector<OwnedImage>> SnapshotStore::reassign_pool_snapshots(
    std::span<const OwnedChain> chains, const std::string& node_tenant) {
  const std::lock_guard lock(mutex_);
  erase_expired_overrides();
  // The image's upper layers are local if containerd has unpacked them.
  const auto chain = std::ranges::find_if(chains, [this](const OwnedChain& candidate) {
    return has_pool_snapshot(candidate.chain_id);
  });
  if (chain == chains.end()) return {};
  const PoolChain new_chain = encode_chain(*chain);
  std::vector<OwnedImage> old_images;
  bool is_retained = false;
  for (const Record* record : find_records(chain->chain_id)) {
    const PoolChain& old_chain = record->pool_chain();
    if (old_chain.chain_id() != new_chain.chain_id()) continue;
    if (!can_replace_chain(old_chain, new_chain, node_tenant)) {
      is_retained = true;
      continue;
    }
    if (old_chain.tenant() == new_chain.tenant() &&
        old_chain.manifest_digest() == new_chain.manifest_digest() &&
        old_chain.is_for_namespace() == new_chain.is_for_namespace()) {
      continue;
    }
    old_images.emplace_back(old_chain.tenant(), decode_digest(old_chain.manifest_digest()));
    Record updated = *record;
    *updated.mutable_pool_chain() = new_chain;
    RACKPOOL_TRY(store_record(std::move(updated)));
  }
  if (is_retained) {
    ChainOverride& entry = overrides_[new_chain.chain_id()];
    entry = {new_chain, entry.start_count + 1, std::chrono::steady_clock::now() + kOverrideTimeout};
  } else {
    overrides_.erase(new_chain.chain_id());
  }
  return old_images;
}

RpcResult<void> SnapshotStore::reassign_base_snapshots(
    const std::string& node_tenant, const std::function<bool(const OwnedChain&)>& is_top_layer) {
  const std::lock_guard lock(mutex_);
  // By the parent's id, so that a snapshot is reassigned before its parent.
  std::map<std::uint64_t, std::vector<std::string>, std::greater<>> child_names;
  for (const auto& [name, record] : records_) {
    const Record* parent = find_parent(record);
    if (parent != nullptr && parent->has_pool_chain()) child_names[parent->id()].push_back(name);
  }
  for (const auto& names : std::views::values(child_names)) {
    const Record& first_child = records_.at(names.front());
    const Record& parent = records_.at(first_child.info().parent());
    const PoolChain& old_chain = parent.pool_chain();
    // A local layer or a container may belong to the parent's image.
    const auto is_of_other_image = [&](const std::string& name) {
      const Record& child = records_.at(name);
      return child.has_pool_chain() &&
             (child.pool_chain().tenant() != old_chain.tenant() ||
              child.pool_chain().manifest_digest() != old_chain.manifest_digest());
    };
    if (!std::ranges::all_of(names, is_of_other_image) || is_top_layer(decode_chain(old_chain)) ||
        !can_replace_chain(old_chain, first_child.pool_chain(), node_tenant)) {
      continue;
    }
    Record updated = parent;
    *updated.mutable_pool_chain() = first_child.pool_chain();
    updated.mutable_pool_chain()->set_chain_id(old_chain.chain_id());
    RACKPOOL_TRY(store_record(std::move(updated)));
  }
  return {};
}

std::optional<OwnedChain> SnapshotStore::find_replaceable_chain(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const Record* const record = find_record(name).value_or(nullptr);
  if (record == nullptr || record->id() < first_new_id_ || !record->has_mounted_chain() ||
      is_unpack_key(name)) {
    return std::nullopt;
  }
  return decode_chain(record->mounted_chain());
}

RpcResult<void> SnapshotStore::replace_mounted_chain(const std::string& name,
                                                     const OwnedChain& chain) {
  // The open chain keeps its image's record, even if that has been released.
  RACKPOOL_TRY(
      to_rpc_result(mount_server_.attach({chain.tenant, chain.chain_id}, image::Owner::tag)));
  const std::lock_guard lock(mutex_);
  RACKPOOL_ASSIGN(record, find_record(name));
  if (record->mounted_chain().chain_id() != encode_digest(chain.chain_id) ||
      record->mounted_chain().tenant() == chain.tenant) {
    return {};
  }
  RACKPOOL_TRY(release_chain(*record));
  Record updated = *record;
  *updated.mutable_mounted_chain() = encode_chain(chain);
  return store_record(std::move(updated));
}

PoolChain SnapshotStore::select_chain(const PoolChain& chain) {
  erase_expired_overrides();
  const auto entry = overrides_.find(chain.chain_id());
  if (entry == overrides_.end()) return chain;
  --entry->second.start_count;
  return entry->second.chain;
}

bool SnapshotStore::has_pool_snapshot(const registry::Digest& chain_id) const {
  return std::ranges::any_of(find_records(chain_id), [&](const Record* record) {
    return record->pool_chain().chain_id() == encode_digest(chain_id);
  });
}

void SnapshotStore::erase_expired_overrides() {
  std::erase_if(overrides_, [this, now = std::chrono::steady_clock::now()](const auto& entry) {
    return entry.second.start_count == 0 || entry.second.expiry_time < now ||
           !has_pool_snapshot(decode_digest(entry.first));
  });
}

RpcResult<void> SnapshotStore::commit_snapshot(const api::CommitRequest& request) {
  RACKPOOL_TRY(check_lower_layers_were_mounted(request.key()));
  std::unique_lock lock(mutex_);
  RACKPOOL_ASSIGN(unsynced, find_record(request.key()));
  const std::uint64_t id = unsynced->id();
  lock.unlock();
  RACKPOOL_TRY(to_rpc_result(directory_.sync_data(id)));
  lock.lock();
  RACKPOOL_ASSIGN(active, find_record(request.key()));
  if (active->info().kind() != api::ACTIVE) {
    return make_rpc_error(grpc::FAILED_PRECONDITION,
                          "snapshot " + request.key() + " is not active");
  }
  if (request.name().empty() ||
      (!request.parent().empty() && request.parent() != active->info().parent())) {
    return make_rpc_error(grpc::INVALID_ARGUMENT,
                          "a commit needs a name and cannot change the parent");
  }
  // After a rollback, containerd can choose the same name again.
  if (const auto existing = find_record(request.name());
      existing && (*existing == active || (*existing)->id() != active->id())) {
    return make_rpc_error(grpc::ALREADY_EXISTS, "snapshot " + request.name() + " already exists");
  }
  Record record = *active;
  record.clear_mounted_chain();
  record.clear_marker_time_ns();
  api::Info& info = *record.mutable_info();
  info.set_name(request.name());
  info.set_kind(api::COMMITTED);
  *info.mutable_labels() = request.labels();
  *info.mutable_created_at() = *info.mutable_updated_at() = get_current_time();
  // containerd unpacks a layer again after any error, so it never returns to such a key.
  if (is_unpack_key(request.key())) return store_record_without_aliases(std::move(record));
  return store_record(std::move(record));
}

// containerd copies the attributes of implied directories from the lower layers, and silently skips
// a layer that is absent.
RpcResult<void> SnapshotStore::check_lower_layers_were_mounted(const std::string& key) {
  std::unique_lock lock(mutex_);
  RACKPOOL_ASSIGN(record, find_record(key));
  if (!is_unpack_key(key) || !record->has_mounted_chain()) return {};
  const OwnedChain chain = decode_chain(record->mounted_chain());
  const std::int64_t expected_time_ns = record->marker_time_ns();
  lock.unlock();
  RACKPOOL_ASSIGN(mounts, to_rpc_result(mount_server_.attach({chain.tenant, chain.chain_id},
                                                             image::Owner::snapshotter)));
  if (read_marker_time_ns(mounts.layout) == expected_time_ns) return {};
  return make_rpc_error(grpc::ABORTED,
                        "the mount of the lower layers was lost while containerd unpacked " + key +
                            "; pull the image again");
}

RpcResult<api::Info> SnapshotStore::update_labels(const api::UpdateRequest& request) {
  constexpr std::string_view kLabelPrefix = "labels.";
  const std::lock_guard lock(mutex_);
  RACKPOOL_ASSIGN(current, find_record(request.info().name()));
  Record record = *current;
  auto& labels = *record.mutable_info()->mutable_labels();
  const auto& new_labels = request.info().labels();
  if (request.update_mask().paths().empty()) labels = new_labels;
  for (const std::string& path : request.update_mask().paths()) {
    if (path == "labels") {
      labels = new_labels;
    } else if (path.starts_with(kLabelPrefix)) {
      const std::string label = path.substr(kLabelPrefix.size());
      labels.erase(label);
      if (new_labels.contains(label) && !new_labels.at(label).empty())
        labels[label] = new_labels.at(label);
    } else {
      return make_rpc_error(grpc::INVALID_ARGUMENT,
                            "the snapshot field " + path + " cannot be updated");
    }
  }
  *record.mutable_info()->mutable_updated_at() = get_current_time();
  RACKPOOL_TRY(store_record(std::move(record)));
  return records_.at(request.info().name()).info();
}

RpcResult<void> SnapshotStore::remove_snapshot(const std::string& name) {
  const std::lock_guard lock(mutex_);
  RACKPOOL_ASSIGN(record, find_record(name));
  if (std::ranges::any_of(std::views::values(records_),
                          [&](const Record& other) { return other.info().parent() == name; })) {
    return make_rpc_error(grpc::FAILED_PRECONDITION, "snapshot " + name + " has a child");
  }
  // Before the record goes, so that a crash in between leaves no chain attached for ever.
  RACKPOOL_TRY(release_mounts(*record));
  if (const std::vector<Record> aliases = list_aliases(*record); aliases.empty()) {
    RACKPOOL_TRY(to_rpc_result(directory_.remove_record(record->id())));
  } else {
    const auto others = std::span(aliases).subspan(1);
    RACKPOOL_TRY(to_rpc_result(directory_.save_record(aliases.front(), others)));
  }
  erase_record(name);
  return {};
}

RpcResult<void> SnapshotStore::remove_unused_data() {
  const std::lock_guard removal_lock(removal_mutex_);
  std::unique_lock lock(mutex_);
  RACKPOOL_ASSIGN(data_ids, to_rpc_result(directory_.list_data_ids()));
  std::set<std::uint64_t> unused_ids(data_ids.begin(), data_ids.end());
  bool is_parent_missing = false;
  std::ignore = reload_damaged_records();
  for (const Record& record : std::views::values(records_)) {
    unused_ids.erase(record.id());
    is_parent_missing |= !record.info().parent().empty() && find_parent(record) == nullptr;
  }
  std::erase_if(unused_ids, [&](std::uint64_t id) {
    return damaged_ids_.contains(id) || (is_parent_missing && unowned_ids_.contains(id));
  });
  lock.unlock();
  Status result;
  for (const std::uint64_t id : unused_ids) {
    if (Status status = directory_.remove_data(id); !status) result = std::move(status);
  }
  return to_rpc_result(result);
}

RpcResult<api::MountList> SnapshotStore::get_mounts(const std::string& name, bool is_new) {
  std::unique_lock lock(mutex_);
  RACKPOOL_ASSIGN(record, find_record(name));
  const std::uint64_t id = record->id();
  const api::Kind kind = record->info().kind();
  if (kind == api::COMMITTED) {
    return make_rpc_error(grpc::FAILED_PRECONDITION, "snapshot " + name + " is committed");
  }
  RACKPOOL_ASSIGN(lower_layers, find_lower_layers(*record));
  std::vector<fs::path> lower_paths = std::move(lower_layers.local_paths);
  RACKPOOL_ASSIGN(maps, parse_id_maps(record->info()));
  const bool needs_mapping = maps && (lower_paths.empty() || is_owned_by_root(lower_paths.front()));
  std::optional<OwnedChain> chain;
  if (record->has_mounted_chain()) chain = decode_chain(record->mounted_chain());
  // An attach may wait for the pool. The record keeps other snapshots from detaching the chain.
  lock.unlock();
  if (chain) {
    const mount::TreeKey key{chain->tenant, chain->chain_id};
    RACKPOOL_ASSIGN(mounts, to_rpc_result(mount_server_.attach(key, image::Owner::snapshotter)));
    if (kind == api::ACTIVE && !is_unpack_key(name)) {
      mount_server_.begin_start(key, is_new ? directory_.get_work_path(id) : "");
    } else if (kind == api::ACTIVE && is_new) {
      const std::lock_guard update_lock(mutex_);
      RACKPOOL_ASSIGN(current, find_record(name));
      Record updated = *current;
      updated.set_marker_time_ns(read_marker_time_ns(mounts.layout));
      RACKPOOL_TRY(store_record(std::move(updated)));
    }
    for (const std::string& lower_name : mounts.lower_names) {
      lower_paths.push_back(mounts.layout.get_layers_directory() / lower_name);
    }
  }
  const std::vector<fs::path> plain_paths = lower_paths;
  if (needs_mapping) {
    // containerd maps only the layers' common parent, without the mounts under it. The tree's
    // marker, which is last, is empty and must keep its name.
    const auto layer_paths = std::span(lower_paths).first(lower_paths.size() - (chain ? 1 : 0));
    RACKPOOL_TRY(to_rpc_result(mount_server_.map_ids(id, maps->users, maps->groups, layer_paths)));
  }
  if (kind == api::ACTIVE && (chain || needs_mapping)) {
    mount_server_.expect_overlay(directory_.get_work_path(id), lower_paths);
  }
  // CRI copies an image's VOLUME from a mount without the options `uidmap` and `gidmap`, and
  // expects unmapped owners there. Other clients may be of containerd 1.x, which lacks these
  // options.
  const bool has_map_options =
      needs_mapping && kind == api::ACTIVE && !lower_paths.empty() && name.starts_with("k8s.io/");
  if (has_map_options) {
    const std::lock_guard link_lock(mutex_);
    RACKPOOL_ASSIGN(links, to_rpc_result(directory_.link_layers(id, plain_paths, lower_paths)));
    lower_paths = std::move(links);
  }
  api::MountList mounts =
      build_mounts(kind, directory_.get_files_path(id), directory_.get_work_path(id), lower_paths,
                   chain.has_value());
  if (has_map_options && maps) {
    for (const std::string& option : maps->mount_options)
      mounts.mutable_mounts(0)->add_options(option);
  }
  return mounts;
}

RpcResult<api::Info> SnapshotStore::get_info(const std::string& name) {
  const std::lock_guard lock(mutex_);
  RACKPOOL_ASSIGN(record, find_record(name));
  return record->info();
}

RpcResult<api::DiskUsage> SnapshotStore::measure_usage(const std::string& name) {
  std::unique_lock lock(mutex_);
  RACKPOOL_ASSIGN(record, find_record(name));
  if (record->has_pool_chain()) return {};
  const std::uint64_t id = record->id();
  lock.unlock();
  return directory_.measure_data(id);
}

std::vector<api::Info> SnapshotStore::list_snapshots(
    const std::optional<registry::Digest>& target) {
  const std::lock_guard lock(mutex_);
  std::vector<api::Info> infos;
  if (!target) {
    for (const Record& record : std::views::values(records_)) {
      infos.push_back(record.info());
      // containerd's garbage collection reaches a snapshot only from one without a parent.
      if (find_parent(record) == nullptr) infos.back().clear_parent();
    }
    return infos;
  }
  for (const Record* record : find_records(*target)) {
    if (record->pool_chain().chain_id() == encode_digest(*target)) infos.push_back(record->info());
  }
  return infos;
}

bool SnapshotStore::uses_image(const OwnedImage& image) {
  const std::lock_guard lock(mutex_);
  erase_expired_overrides();
  for (const auto& [chain_id, entry] : overrides_) {
    if (image == OwnedImage(entry.chain.tenant(), decode_digest(entry.chain.manifest_digest())))
      return true;
  }
  return std::ranges::any_of(find_records(image.second), [&](const Record* record) {
    return get_chain(*record).tenant() == image.first;
  });
}

std::optional<std::pair<api::Info, OwnedChain>> SnapshotStore::find_pool_snapshot(
    const std::string& name) {
  const std::lock_guard lock(mutex_);
  for (const Record* record = find_record(name).value_or(nullptr); record != nullptr;
       record = find_parent(*record)) {
    if (record->has_pool_chain()) return {{record->info(), decode_chain(record->pool_chain())}};
  }
  return std::nullopt;
}

Status SnapshotStore::check_records() {
  if (!has_damaged_record_) return {};
  const std::lock_guard lock(mutex_);
  return reload_damaged_records();
}

Status SnapshotStore::reload_damaged_records() {
  Status status;
  std::erase_if(damaged_ids_, [&](std::uint64_t id) {
    auto records = directory_.load_records(id);
    if (!records) {
      status = tl::unexpected(records.error());
      return false;
    }
    for (Record& record : *records) {
      if (!records_.contains(record.info().name())) insert_record(std::move(record));
    }
    return true;
  });
  has_damaged_record_ = !status;
  return status;
}

// The order of the ids rules out a cycle, and a later snapshot with a lost parent's name.
const Record* SnapshotStore::find_parent(const Record& record) const {
  const auto entry = records_.find(record.info().parent());
  return entry != records_.end() && entry->second.id() < record.id() ? &entry->second : nullptr;
}

RpcResult<Record*> SnapshotStore::find_record(const std::string& name) {
  const Status status = reload_damaged_records();
  const auto entry = records_.find(name);
  if (entry == records_.end())
    return make_rpc_error(grpc::NOT_FOUND, "snapshot " + name + " does not exist" +
                                               (status ? "" : "; " + status.error().describe()));
  return &entry->second;
}

RpcResult<Record> SnapshotStore::build_record(api::Kind kind, const api::CreateRequest& request) {
  if (request.key().empty())
    return make_rpc_error(grpc::INVALID_ARGUMENT, "the snapshot key is empty");
  if (records_.contains(request.key())) {
    return make_rpc_error(grpc::ALREADY_EXISTS, "snapshot " + request.key() + " already exists");
  }
  if (!request.parent().empty()) {
    RACKPOOL_ASSIGN(parent, find_record(request.parent()));
    if (parent->info().kind() != api::COMMITTED) {
      return make_rpc_error(grpc::INVALID_ARGUMENT,
                            "the parent " + request.parent() + " is not committed");
    }
    // The request proves that containerd has this name, and so none of the others.
    if (!list_aliases(*parent).empty()) RACKPOOL_TRY(store_record_without_aliases(*parent));
  }
  Record record;
  record.set_id(next_id_++);
  api::Info& info = *record.mutable_info();
  info.set_name(request.key());
  info.set_parent(request.parent());
  info.set_kind(kind);
  *info.mutable_labels() = request.labels();
  *info.mutable_created_at() = *info.mutable_updated_at() = get_current_time();
  return record;
}

std::vector<Record> SnapshotStore::list_aliases(const Record& record) const {
  std::vector<Record> aliases;
  for (const auto& [name, other] : records_) {
    if (other.id() == record.id() && name != record.info().name()) aliases.push_back(other);
  }
  return aliases;
}

RpcResult<void> SnapshotStore::store_record_without_aliases(Record record) {
  const std::vector<Record> aliases = list_aliases(record);
  for (const Record& alias : aliases)
    RACKPOOL_TRY(release_mounts(records_.at(alias.info().name())));
  reset_target_label(record);
  RACKPOOL_TRY(to_rpc_result(directory_.save_record(record, {})));
  for (const Record& alias : aliases) erase_record(alias.info().name());
  insert_record(std::move(record));
  return {};
}

RpcResult<void> SnapshotStore::store_record(Record record) {
  reset_target_label(record);
  RACKPOOL_TRY(to_rpc_result(directory_.save_record(record, list_aliases(record))));
  insert_record(std::move(record));
  return {};
}

void SnapshotStore::insert_record(Record record) {
  const std::string name = record.info().name();
  erase_record(name);
  const Record& stored = records_[name] = std::move(record);
  for (const auto& digest : list_index_digests(stored)) records_by_digest_.emplace(digest, &stored);
  // containerd downloads a layer after Prepare. It then copies the attributes of directories from
  // the lower layers, and silently skips one that is absent.
  if (stored.has_mounted_chain() && is_unpack_key(name)) {
    const OwnedChain chain = decode_chain(stored.mounted_chain());
    mount_server_.retain_host_layers({chain.tenant, chain.chain_id});
  }
}

void SnapshotStore::erase_record(const std::string& name) {
  const auto node = records_.extract(name);
  if (!node) return;
  for (const registry::Digest& digest : list_index_digests(node.mapped())) {
    auto entry = records_by_digest_.lower_bound(digest);
    while (entry->second != &node.mapped()) ++entry;
    records_by_digest_.erase(entry);
  }
}

std::vector<const Record*> SnapshotStore::find_records(const registry::Digest& digest) const {
  const auto [first, end] = records_by_digest_.equal_range(digest);
  std::vector<const Record*> records;
  for (auto entry = first; entry != end; ++entry) records.push_back(entry->second);
  return records;
}

RpcResult<SnapshotStore::LowerLayers> SnapshotStore::find_lower_layers(const Record& record) const {
  LowerLayers layers;
  for (const Record* layer = &record; !layers.chain && !layer->info().parent().empty();) {
    const std::string& parent_name = layer->info().parent();
    layer = find_parent(*layer);
    if (layer == nullptr) {
      return make_rpc_error(grpc::DATA_LOSS, "the record of the lower snapshot " + parent_name +
                                                 " is damaged or missing");
    }
    if (layer->has_pool_chain()) {
      layers.chain = &layer->pool_chain();
    } else {
      layers.local_paths.push_back(directory_.get_files_path(layer->id()));
    }
  }
  return layers;
}

RpcResult<void> SnapshotStore::release_mounts(const Record& record) {
  if (record.info().kind() != api::COMMITTED && record.info().labels().contains(kUserMapLabel)) {
    mount_server_.unmap_ids(record.id());
  }
  return release_chain(record);
}

RpcResult<void> SnapshotStore::release_chain(const Record& record) {
  const PoolChain& chain = get_chain(record);
  const mount::TreeKey key{chain.tenant(), decode_digest(chain.chain_id())};
  if (record.has_pool_chain()) mount_server_.cancel_idle_timeout(key);
  if (!record.has_mounted_chain()) return {};
  for (const Record* other : find_records(key.chain_id)) {
    if (other != &record && other->mounted_chain().chain_id() == chain.chain_id() &&
        other->mounted_chain().tenant() == chain.tenant()) {
      return {};
    }
  }
  return to_rpc_result(mount_server_.release(key, image::Owner::snapshotter));
}

}  // namespace rackpool::snapshotter
