#include "services/snapshotter/snapshot_store.h"

#include <google/protobuf/util/time_util.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>

#include "core/base/checked_optional.h"
#include "core/base/errors.h"
#include "services/snapshotter/id_maps.h"
#include "services/snapshotter/record_migration.h"

namespace rackpool::snapshotter {
namespace {

namespace fs = std::filesystem;

google::protobuf::Timestamp get_current_time() {
  return google::protobuf::util::TimeUtil::NanosecondsToTimestamp(
      Duration(std::chrono::system_clock::now().time_since_epoch()).count());
}

// Restores invariant 2 after a client has set the labels of `record`.
void reset_target_label(Record& record) {
  auto& labels = *record.mutable_info()->mutable_labels();
  labels.erase(kTargetLabel);
  if (record.is_pooled()) labels[kTargetLabel] = decode_digest(record.chain_id()).to_string();
}

}  // namespace

std::optional<mount::TreeKey> get_mounted_tree(const Record& record) {
  if (!record.has_mounted_tree()) return std::nullopt;
  return mount::TreeKey{record.mounted_tree().tenant(),
                        decode_digest(record.mounted_tree().chain_id())};
}

Result<std::unique_ptr<SnapshotStore>> SnapshotStore::open_store(const fs::path& state_directory,
                                                                 mount::MountServer& mount_server) {
  // containerd splits the overlay options at these characters, and knows no escape for them.
  if (state_directory.string().find_first_of(",:\\") != std::string::npos) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("containerd cannot mount layers from ", state_directory,
                                  ": the path contains a comma, a colon or a backslash"));
  }
  RACKPOOL_ASSIGN(directory, DataDirectory::open_directory(state_directory));
  RACKPOOL_ASSIGN(table, RecordTable::open_table(state_directory));
  RACKPOOL_ASSIGN(unmigrated_ids, migrate_record_files(state_directory, table));
  RACKPOOL_ASSIGN(loaded, table.load_records());
  RACKPOOL_ASSIGN(data_ids, directory.list_data_ids());
  std::unique_ptr<SnapshotStore> store(
      new SnapshotStore(std::move(directory), std::move(table), mount_server));
  store->has_damaged_record_ = loaded.has_damage || !unmigrated_ids.empty();
  store->deleted_ids_ = loaded.deleted_ids;
  std::set<std::uint64_t> ids(unmigrated_ids.begin(), unmigrated_ids.end());
  for (Record& record : loaded.records) {
    ids.insert(record.id());
    store->deleted_ids_.erase(record.id());
    store->insert_record(std::move(record));
  }
  RACKPOOL_TRY(mount_server.unmap_other_owners(ids));
  ids.merge(loaded.deleted_ids);
  for (const std::uint64_t id : data_ids) {
    if (!ids.insert(id).second) continue;
    // A crash between `create_data` and the record's commit leaves empty data.
    if (!store->has_damaged_record_ && store->directory_.remove_empty_data(id)) continue;
    store->has_unowned_data_ = true;
    spdlog::error("{} has no snapshot record, and is kept. Delete it if no container needs it",
                  store->directory_.get_files_path(id).parent_path().native());
  }
  if (store->has_unowned_data_) RACKPOOL_TRY(store->table_.create_marker());
  if (!ids.empty()) store->next_id_ = *ids.rbegin() + 1;
  return store;
}

RpcResult<void> SnapshotStore::create_snapshot(api::Kind kind, const api::CreateRequest& request) {
  std::unique_lock lock(mutex_);
  RACKPOOL_ASSIGN(record, build_record(kind, request));
  // The labels of a layer that containerd unpacks can come from the image's annotations.
  if (request.labels().contains(kTargetLabel))
    record.mutable_info()->mutable_labels()->erase(kUserMapLabel);
  RACKPOOL_ASSIGN(maps, parse_id_maps(record.info().labels()));
  RACKPOOL_ASSIGN(lower_layers, find_lower_layers(record));
  const std::vector<fs::path>& lower_paths = lower_layers.local_paths;
  // The next cleanup removes the data after an error below.
  const auto deleted_id = deleted_ids_.insert(record.id()).first;
  RACKPOOL_TRY(to_rpc_result(
      directory_.create_data(record.id(), lower_paths.empty() ? fs::path() : lower_paths.front())));
  if (maps && ::lchown(directory_.get_files_path(record.id()).c_str(), maps->users.root_host_id,
                       maps->groups.root_host_id) != 0) {
    return to_rpc_result(Status(make_system_error("set the owner of " + request.key())));
  }
  RACKPOOL_TRY(store_record(std::move(record)));
  deleted_ids_.erase(deleted_id);
  return sync_records(lock);
}

RpcResult<void> SnapshotStore::create_pool_snapshot(const api::CreateRequest& request,
                                                    const registry::Digest& chain_id) {
  const std::string encoded_id = encode_digest(chain_id);
  std::unique_lock lock(mutex_);
  if (std::ranges::none_of(std::views::values(records_), [&](const Record& other) {
        return other.is_pooled() && other.chain_id() == encoded_id &&
               other.info().parent() == request.parent();
      })) {
    RACKPOOL_ASSIGN(record, build_record(api::COMMITTED, request));
    record.set_chain_id(encoded_id);
    record.set_is_pooled(true);
    RACKPOOL_TRY(store_record(std::move(record)));
  }
  return sync_records(lock);
}

// It needs no synchronisation, because no mount survives a power loss either.
RpcResult<void> SnapshotStore::set_mounted_tree(const std::string& name, const Record::Tree& tree,
                                                std::int64_t marker_time_ns) {
  const std::lock_guard lock(mutex_);
  RACKPOOL_ASSIGN(current, find_record(name));
  Record record = *current;
  *record.mutable_mounted_tree() = tree;
  const std::optional<mount::TreeKey> old_tree = get_mounted_tree(*current);
  if (old_tree && old_tree != get_mounted_tree(record)) RACKPOOL_TRY(release_tree(*old_tree, name));
  record.set_marker_time_ns(marker_time_ns);
  return store_record(std::move(record));
}

RpcResult<void> SnapshotStore::release_unused_tree(const mount::TreeKey& tree) {
  const std::lock_guard lock(mutex_);
  return release_tree(tree, "");
}

RpcResult<void> SnapshotStore::commit_snapshot(const api::CommitRequest& request) {
  RACKPOOL_ASSIGN(unsynced, get_record(request.key()));
  RACKPOOL_TRY(to_rpc_result(directory_.sync_data(unsynced.id())));
  std::unique_lock lock(mutex_);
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
  record.clear_mounted_tree();
  record.clear_marker_time_ns();
  // containerd 2 names a copy of an image with remapped owners by a digest too, which is no chain
  // id.
  if (const auto chain_id = parse_layer_name(request.name());
      chain_id && !request.key().ends_with("-remap")) {
    record.set_chain_id(encode_digest(*chain_id));
  }
  api::Info& info = *record.mutable_info();
  info.set_name(request.name());
  info.set_kind(api::COMMITTED);
  *info.mutable_labels() = request.labels();
  *info.mutable_created_at() = *info.mutable_updated_at() = get_current_time();
  // containerd unpacks a layer again after any error, so it never returns to such a key.
  const auto removed_aliases =
      is_unpack_key(request.key()) ? list_aliases(record) : std::vector<Record>();
  RACKPOOL_TRY(store_record(std::move(record), removed_aliases));
  return sync_records(lock);
}

RpcResult<api::Info> SnapshotStore::update_labels(const api::UpdateRequest& request) {
  constexpr std::string_view kLabelPrefix = "labels.";
  std::unique_lock lock(mutex_);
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
  api::Info info = records_.at(request.info().name()).info();
  RACKPOOL_TRY(sync_records(lock));
  return info;
}

RpcResult<void> SnapshotStore::remove_snapshot(const std::string& name) {
  std::unique_lock lock(mutex_);
  RACKPOOL_ASSIGN(record, find_record(name));
  if (std::ranges::any_of(std::views::values(records_),
                          [&](const Record& other) { return other.info().parent() == name; })) {
    return make_rpc_error(grpc::FAILED_PRECONDITION, "snapshot " + name + " has a child");
  }
  // Before the record goes, so that a crash in between leaves no tree attached for ever.
  RACKPOOL_TRY(release_mounts(*record));
  if (list_aliases(*record).empty()) {
    RACKPOOL_TRY(to_rpc_result(table_.delete_last_record(*record)));
    deleted_ids_.insert(record->id());
  } else {
    RACKPOOL_TRY(to_rpc_result(table_.write_records({}, {record, 1})));
  }
  records_.erase(name);
  if (records_.empty() && !has_unowned_data_ && !has_damaged_record_) table_.remove_marker();
  return sync_records(lock);
}

RpcResult<void> SnapshotStore::remove_unused_data() {
  const std::lock_guard removal_lock(removal_mutex_);
  std::unique_lock lock(mutex_);
  RACKPOOL_ASSIGN(data_ids, to_rpc_result(directory_.list_data_ids()));
  std::erase_if(data_ids, [&](std::uint64_t id) { return !deleted_ids_.contains(id); });
  std::vector<std::uint64_t> finished_ids(deleted_ids_.begin(), deleted_ids_.end());
  lock.unlock();
  Status result;
  for (const std::uint64_t id : data_ids) {
    if (Status status = directory_.remove_data(id); !status) {
      result = std::move(status);
      std::erase(finished_ids, id);
    }
  }
  if (finished_ids.empty()) return to_rpc_result(result);
  // Data that returned after a power loss without its deleted id would stay for ever.
  RACKPOOL_TRY(to_rpc_result(directory_.sync_removals()));
  RACKPOOL_TRY(to_rpc_result(table_.erase_deleted_ids(finished_ids)));
  lock.lock();
  for (const std::uint64_t id : finished_ids) deleted_ids_.erase(id);
  return to_rpc_result(result);
}

RpcResult<Record> SnapshotStore::get_record(const std::string& name) {
  const std::lock_guard lock(mutex_);
  RACKPOOL_ASSIGN(record, find_record(name));
  return *record;
}

RpcResult<Snapshot> SnapshotStore::get_snapshot(const std::string& name) {
  const std::lock_guard lock(mutex_);
  RACKPOOL_ASSIGN(record, find_record(name));
  RACKPOOL_ASSIGN(lower_layers, find_lower_layers(*record));
  return Snapshot{*record, std::move(lower_layers)};
}

RpcResult<LowerLayers> SnapshotStore::get_child_layers(const std::string& parent_name) {
  const std::lock_guard lock(mutex_);
  if (!parent_name.empty()) RACKPOOL_TRY(find_record(parent_name));
  Record child;
  child.set_id(next_id_);
  child.mutable_info()->set_parent(parent_name);
  return find_lower_layers(child);
}

std::vector<api::Info> SnapshotStore::list_snapshots(
    const std::optional<registry::Digest>& target) {
  const std::string target_id = target ? encode_digest(*target) : "";
  const std::lock_guard lock(mutex_);
  std::vector<api::Info> infos;
  for (const Record& record : std::views::values(records_)) {
    if (target && (!record.is_pooled() || record.chain_id() != target_id)) continue;
    infos.push_back(record.info());
    // containerd's garbage collection reaches a snapshot only from one without a parent.
    if (!target && find_parent(record) == nullptr) infos.back().clear_parent();
  }
  return infos;
}

ChainUsage SnapshotStore::get_chain_usage() {
  const std::lock_guard lock(mutex_);
  ChainUsage usage;
  for (const Record& record : std::views::values(records_)) {
    if (!record.chain_id().empty()) usage.layer_chain_ids.insert(decode_digest(record.chain_id()));
    if (record.is_pooled()) usage.pool_chain_ids.insert(decode_digest(record.chain_id()));
    auto tree = get_mounted_tree(record);
    if (!tree) continue;
    if (const auto layers = find_lower_layers(record); layers && layers->pool_record)
      tree->chain_id = decode_digest(get_checked(layers->pool_record).chain_id());
    usage.mounted_trees.insert(*tree);
  }
  return usage;
}

RpcResult<void> SnapshotStore::sync_records(std::unique_lock<std::mutex>& lock) {
  lock.unlock();
  return to_rpc_result(table_.sync_records());
}

RpcResult<const Record*> SnapshotStore::find_record(const std::string& name) const {
  const auto entry = records_.find(name);
  if (entry != records_.end()) return &entry->second;
  return make_rpc_error(
      grpc::NOT_FOUND,
      "snapshot " + name + " does not exist" +
          (has_damaged_record_ ? ", or its record is damaged; see the node's log" : ""));
}

// The order of the ids rules out a cycle, and a later snapshot with a lost parent's name.
const Record* SnapshotStore::find_parent(const Record& record) const {
  const auto entry = records_.find(record.info().parent());
  return entry != records_.end() && entry->second.id() < record.id() ? &entry->second : nullptr;
}

RpcResult<LowerLayers> SnapshotStore::find_lower_layers(const Record& record) const {
  LowerLayers layers;
  for (const Record* layer = &record; !layers.pool_record && !layer->info().parent().empty();) {
    const std::string& parent_name = layer->info().parent();
    layer = find_parent(*layer);
    if (layer == nullptr) {
      return make_rpc_error(grpc::DATA_LOSS, "the record of the lower snapshot " + parent_name +
                                                 " is damaged or missing");
    }
    if (!layers.chain_id && !layer->chain_id().empty())
      layers.chain_id = decode_digest(layer->chain_id());
    if (layer->is_pooled()) {
      layers.pool_record = *layer;
    } else {
      layers.local_paths.push_back(directory_.get_files_path(layer->id()));
    }
  }
  return layers;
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
    if (const std::vector<Record> aliases = list_aliases(*parent); !aliases.empty())
      RACKPOOL_TRY(store_record(*parent, aliases));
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

RpcResult<void> SnapshotStore::store_record(Record record,
                                            std::span<const Record> removed_aliases) {
  for (const Record& alias : removed_aliases) RACKPOOL_TRY(release_mounts(alias));
  reset_target_label(record);
  RACKPOOL_TRY(to_rpc_result(table_.write_records({&record, 1}, removed_aliases)));
  for (const Record& alias : removed_aliases) records_.erase(alias.info().name());
  insert_record(std::move(record));
  return {};
}

void SnapshotStore::insert_record(Record record) {
  const std::string name = record.info().name();
  // containerd downloads a layer after Prepare. It then copies the attributes of directories from
  // the lower layers, and silently skips one that is absent.
  if (const auto tree = get_mounted_tree(record); tree && is_unpack_key(name))
    mount_server_.retain_host_layers(*tree);
  records_[name] = std::move(record);
}

RpcResult<void> SnapshotStore::release_mounts(const Record& record) {
  if (record.info().kind() != api::COMMITTED && record.info().labels().contains(kUserMapLabel))
    mount_server_.unmap_ids(record.id());
  const std::optional<mount::TreeKey> tree = get_mounted_tree(record);
  return tree ? release_tree(*tree, record.info().name()) : RpcResult<void>();
}

RpcResult<void> SnapshotStore::release_tree(const mount::TreeKey& tree,
                                            const std::string& ignored_name) {
  for (const auto& [name, record] : records_) {
    if (get_mounted_tree(record) == tree && name != ignored_name) return {};
  }
  return to_rpc_result(mount_server_.release(tree, image::Owner::snapshotter));
}

}  // namespace rackpool::snapshotter
