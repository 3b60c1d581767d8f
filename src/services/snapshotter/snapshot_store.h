// The node's snapshots, with the semantics of containerd's overlayfs snapshotter.
//
// A local snapshot keeps its files on the node's disk. A pool snapshot is always committed, and
// stands for a chain of layers in the image store.
//
// Invariants:
// 1. A record's parent has a record with a lower id, unless that was damaged or lost.
// 2. Only a pool snapshot has the label kTargetLabel. containerd adopts any committed snapshot with
//    that label, so a local one that kept it could pose as another image's layer.
// 3. A chain is attached to the mount only while it is the `mounted_chain` of a record.
// 4. A commit keeps the active snapshot's record, as an alias with the same id and files.
//    containerd rolls its own half back after a lost reply, and then knows only the old key. Its
//    garbage collection removes whichever name it does not know, and the files go with the last.
// 5. A record with a child has no active alias.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <span>

#include "services/mount/mount_server.h"
#include "services/snapshotter/grpc_status.h"
#include "services/snapshotter/state_directory.h"

namespace rackpool::snapshotter {

// The chain id that containerd requests a snapshot for.
inline constexpr const char* kTargetLabel = "containerd.io/snapshot.ref";

// containerd's key for unpacking a layer is "NAMESPACE/NUMBER/extract-UNIQUE CHAIN_ID". A pod's
// annotations can put any label on its container's snapshot, but a container's id has no space.
inline bool is_unpack_key(const std::string& key) {
  return key.find(' ', key.find("/extract-")) != std::string::npos;
}

// A chain of an image that the snapshotter owns in the image store.
struct OwnedChain {
  std::string tenant;
  registry::Digest chain_id;
  registry::Digest manifest_digest;
  // Whether `tenant` is the namespace of a pod that pulled the image.
  bool is_for_namespace = false;
};

// The tenant and the manifest digest of such an image.
using OwnedImage = std::pair<std::string, registry::Digest>;

// Thread-safe.
class SnapshotStore {
 public:
  [[nodiscard]] static Result<std::unique_ptr<SnapshotStore>> open_store(
      const std::filesystem::path& directory, mount::MountServer& mount_server);

  // `kind` is ACTIVE or VIEW.
  [[nodiscard]] RpcResult<api::MountList> create_snapshot(api::Kind kind,
                                                          const api::CreateRequest& request);
  // Does nothing if `request.parent` already has a pool snapshot of this chain id as a child.
  [[nodiscard]] RpcResult<void> create_pool_snapshot(const api::CreateRequest& request,
                                                     const OwnedChain& chain);
  // `chains` are those of one image, topmost first. Makes later snapshots above the first one that
  // has a pool snapshot use its tenant and its image, and returns the images that they used before.
  // A namespace does not take over a pool snapshot that `node_tenant` has from a pull without a
  // pod: then each call applies only to one snapshot, if that is created within 10 s.
  [[nodiscard]] RpcResult<std::vector<OwnedImage>> reassign_pool_snapshots(
      std::span<const OwnedChain> chains, const std::string& node_tenant);
  // Gives each pool snapshot that is only a base of other images to one of those, so that it keeps
  // no removed image. `is_top_layer` tells whether a chain is a whole image of its tenant.
  [[nodiscard]] RpcResult<void> reassign_base_snapshots(
      const std::string& node_tenant, const std::function<bool(const OwnedChain&)>& is_top_layer);
  // Returns the chain under the container's snapshot `name`, unless an earlier process created
  // that: its overlay may use the layers of a retired tree.
  [[nodiscard]] std::optional<OwnedChain> find_replaceable_chain(const std::string& name);
  // Does nothing unless `chain` has the id of the snapshot's present one.
  [[nodiscard]] RpcResult<void> replace_mounted_chain(const std::string& name,
                                                      const OwnedChain& chain);
  // The files are durable before the new name exists.
  [[nodiscard]] RpcResult<void> commit_snapshot(const api::CommitRequest& request);
  [[nodiscard]] RpcResult<api::Info> update_labels(const api::UpdateRequest& request);
  // Leaves the snapshot's files to `remove_unused_data`.
  [[nodiscard]] RpcResult<void> remove_snapshot(const std::string& name);
  [[nodiscard]] RpcResult<void> remove_unused_data();

  [[nodiscard]] RpcResult<api::MountList> get_mounts(const std::string& name, bool is_new = false);
  [[nodiscard]] RpcResult<api::Info> get_info(const std::string& name);
  // A pool snapshot uses none of the node's disk.
  [[nodiscard]] RpcResult<api::DiskUsage> measure_usage(const std::string& name);
  // With `target`, lists only the pool snapshots of that chain id.
  [[nodiscard]] std::vector<api::Info> list_snapshots(
      const std::optional<registry::Digest>& target);
  [[nodiscard]] bool uses_image(const OwnedImage& image);
  // Returns the topmost pool snapshot among `name` and its ancestors.
  [[nodiscard]] std::optional<std::pair<api::Info, OwnedChain>> find_pool_snapshot(
      const std::string& name);
  // Fails while a record's file is damaged. Otherwise it never waits.
  [[nodiscard]] Status check_records();

 private:
  // What lies under a snapshot: local layers, topmost first, and then at most one chain.
  struct LowerLayers {
    std::vector<std::filesystem::path> local_paths;
    const PoolChain* chain = nullptr;
  };

  // Replaces the chain of a pool snapshot for the next `start_count` snapshots above it.
  struct ChainOverride {
    PoolChain chain;
    std::size_t start_count = 0;
    std::chrono::steady_clock::time_point expiry_time;
  };

  SnapshotStore(StateDirectory directory, mount::MountServer& mount_server)
      : directory_(std::move(directory)), mount_server_(mount_server) {}

  // Fails if containerd has unpacked the snapshot `key` while its lower layers may have been
  // absent.
  RpcResult<void> check_lower_layers_were_mounted(const std::string& key);

  // The callers of these functions hold `mutex_`.
  RpcResult<Record*> find_record(const std::string& name);
  // Returns null if `record` has no parent, or the parent has no record.
  const Record* find_parent(const Record& record) const;
  // Loads the damaged records that have been restored, and forgets the deleted ones. Fails if any
  // remains.
  Status reload_damaged_records();
  RpcResult<Record> build_record(api::Kind kind, const api::CreateRequest& request);
  // Returns the records whose chain has `digest` as its chain id or its manifest digest.
  std::vector<const Record*> find_records(const registry::Digest& digest) const;
  // Returns the other records with the id of `record`.
  std::vector<Record> list_aliases(const Record& record) const;
  RpcResult<void> store_record(Record record);
  // Removes the aliases of `record` in the same step.
  RpcResult<void> store_record_without_aliases(Record record);
  // These two change memory only.
  void insert_record(Record record);
  void erase_record(const std::string& name);
  // Returns the chain for a new snapshot above a pool snapshot of `chain`, and counts that start.
  PoolChain select_chain(const PoolChain& chain);
  bool has_pool_snapshot(const registry::Digest& chain_id) const;
  // An override also ends with its pool snapshot, so that it keeps no removed image.
  void erase_expired_overrides();
  RpcResult<LowerLayers> find_lower_layers(const Record& record) const;
  RpcResult<void> release_mounts(const Record& record);
  RpcResult<void> release_chain(const Record& record);

  const StateDirectory directory_;
  mount::MountServer& mount_server_;
  // Of the first snapshot that this process creates.
  std::uint64_t first_new_id_ = 1;
  std::mutex mutex_;
  // By name. Guarded by `mutex_`, as are the next two members.
  std::map<std::string, Record> records_;
  std::multimap<registry::Digest, const Record*> records_by_digest_;
  std::uint64_t next_id_ = 1;
  // The ids whose record files are damaged. Guarded by `mutex_`, as is the next member.
  std::set<std::uint64_t> damaged_ids_;
  // The data that had no record at the start. Any of it may be that of a missing parent.
  std::set<std::uint64_t> unowned_ids_;
  std::atomic<bool> has_damaged_record_{false};
  // By encoded chain id. Guarded by `mutex_`.
  std::map<std::string, ChainOverride> overrides_;
  // Keeps two calls of `remove_unused_data` from removing the same tree.
  std::mutex removal_mutex_;
};

}  // namespace rackpool::snapshotter
