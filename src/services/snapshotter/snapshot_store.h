// The node's snapshots, with the semantics of containerd's overlayfs snapshotter.
//
// A local snapshot keeps its files on the node's disk. A pool snapshot is always committed, and
// stands for a chain of layers in the image store. No snapshot belongs to a tenant: containerd
// shares them by chain id, and the Authorizer decides who may mount one.
//
// Invariants:
// 1. A record's parent has a record with a lower id, unless that was damaged or lost.
// 2. Only a pool snapshot has the label kTargetLabel. containerd adopts any committed snapshot with
//    that label, so a local one that kept it could pose as another image's layer.
// 3. The mount server keeps a tree for the snapshotter only while it is a record's `mounted_tree`.
// 4. A commit keeps the active snapshot's record, as an alias with the same id and files.
//    containerd rolls its own half back after a lost reply, and then knows only the old key. Its
//    garbage collection removes whichever name it does not know, and the files go with the last.
// 5. A record with a child has no active alias.
// 6. A change that containerd has requested is on disk when its call returns, because containerd's
//    own database then refers to it.
// 7. Files are deleted only if the database says that their snapshot was removed. A missing record
//    is no such evidence, because the disk may have lost it.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "services/mount/mount_server.h"
#include "services/snapshotter/data_directory.h"
#include "services/snapshotter/grpc_status.h"
#include "services/snapshotter/record_table.h"

namespace rackpool::snapshotter {

// What lies under a snapshot.
struct LowerLayers {
  // The files of the local snapshots, topmost first.
  std::vector<std::filesystem::path> local_paths;
  // The pool snapshot under those, which has all further layers.
  std::optional<Record> pool_record;
  // Of the topmost layer, whether it is local or pooled.
  std::optional<registry::Digest> chain_id;
};

struct Snapshot {
  Record record;
  LowerLayers lower_layers;
};

// The chains that snapshots refer to.
struct ChainUsage {
  std::set<registry::Digest> layer_chain_ids;
  // A subset of `layer_chain_ids`.
  std::set<registry::Digest> pool_chain_ids;
  // A provisional tree has the id of the chain that it claims to be.
  std::set<mount::TreeKey> mounted_trees;
};

[[nodiscard]] std::optional<mount::TreeKey> get_mounted_tree(const Record& record);

// Thread-safe.
class SnapshotStore {
 public:
  [[nodiscard]] static Result<std::unique_ptr<SnapshotStore>> open_store(
      const std::filesystem::path& state_directory, mount::MountServer& mount_server);

  // `kind` is ACTIVE or VIEW. The snapshot has no `mounted_tree` yet.
  [[nodiscard]] RpcResult<void> create_snapshot(api::Kind kind, const api::CreateRequest& request);
  // Does nothing if `request.parent` already has a pool snapshot of `chain_id` as a child.
  [[nodiscard]] RpcResult<void> create_pool_snapshot(const api::CreateRequest& request,
                                                     const registry::Digest& chain_id);
  // Releases the snapshot's previous tree. The caller attaches `tree` afterwards.
  [[nodiscard]] RpcResult<void> set_mounted_tree(const std::string& name, const Record::Tree& tree,
                                                 std::int64_t marker_time_ns);
  // Restores invariant 3 after an attach that may have overlapped the snapshot's removal.
  [[nodiscard]] RpcResult<void> release_unused_tree(const mount::TreeKey& tree);
  // The files are durable before the new name exists.
  [[nodiscard]] RpcResult<void> commit_snapshot(const api::CommitRequest& request);
  [[nodiscard]] RpcResult<api::Info> update_labels(const api::UpdateRequest& request);
  // Leaves the snapshot's files to `remove_unused_data`.
  [[nodiscard]] RpcResult<void> remove_snapshot(const std::string& name);
  [[nodiscard]] RpcResult<void> remove_unused_data();
  void checkpoint_if_idle() { table_.checkpoint_if_idle(); }

  [[nodiscard]] RpcResult<Record> get_record(const std::string& name);
  [[nodiscard]] RpcResult<Snapshot> get_snapshot(const std::string& name);
  // Returns the layers that a new child of `parent_name` would have.
  [[nodiscard]] RpcResult<LowerLayers> get_child_layers(const std::string& parent_name);
  // With `target`, lists only the pool snapshots of that chain id.
  [[nodiscard]] std::vector<api::Info> list_snapshots(
      const std::optional<registry::Digest>& target);
  [[nodiscard]] ChainUsage get_chain_usage();
  [[nodiscard]] const DataDirectory& get_directory() const { return directory_; }

 private:
  SnapshotStore(DataDirectory directory, RecordTable table, mount::MountServer& mount_server)
      : directory_(std::move(directory)), table_(std::move(table)), mount_server_(mount_server) {}

  // Unlocks `lock` first, so that simultaneous calls share one synchronisation.
  RpcResult<void> sync_records(std::unique_lock<std::mutex>& lock);

  // The callers of these functions hold `mutex_`.
  RpcResult<const Record*> find_record(const std::string& name) const;
  // Returns null if `record` has no parent, or the parent has no record.
  const Record* find_parent(const Record& record) const;
  RpcResult<LowerLayers> find_lower_layers(const Record& record) const;
  RpcResult<Record> build_record(api::Kind kind, const api::CreateRequest& request);
  // Returns the other records with the id of `record`.
  std::vector<Record> list_aliases(const Record& record) const;
  // Removes `removed_aliases` in the same transaction.
  RpcResult<void> store_record(Record record, std::span<const Record> removed_aliases = {});
  // Changes memory only.
  void insert_record(Record record);
  RpcResult<void> release_mounts(const Record& record);
  // Does nothing if any record but the one named `ignored_name` has `tree`.
  RpcResult<void> release_tree(const mount::TreeKey& tree, const std::string& ignored_name);

  const DataDirectory directory_;
  RecordTable table_;
  mount::MountServer& mount_server_;
  // Whether any data had neither a record nor an entry in LoadedRecords::deleted_ids at the start.
  bool has_unowned_data_ = false;
  bool has_damaged_record_ = false;

  // Guards the three members below.
  std::mutex mutex_;
  // By name.
  std::map<std::string, Record> records_;
  std::uint64_t next_id_ = 1;
  // The snapshots that were removed or could not be created, and whose data may still exist.
  std::set<std::uint64_t> deleted_ids_;

  // Keeps two calls of `remove_unused_data` from removing the same directory.
  std::mutex removal_mutex_;
};

}  // namespace rackpool::snapshotter
