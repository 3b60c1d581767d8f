// A device's memory: a directory on a tmpfs, with the latest adopted map and one sparse file for
// each replica. It outlives the device's process; see device_snapshot.h for a reboot.
//
// An older copy of a replica is consistent in itself, so a replica is current only if its
// SessionRecord exists and has counted no later change.
#pragma once

#include <filesystem>
#include <stop_token>

#include "core/base/file_descriptor.h"
#include "core/base/memory_budget.h"
#include "core/fabric/shard/shard_server.h"
#include "rackpool/pool.h"
#include "services/device/device_report.h"

namespace rackpool::device {

class ReplicaMapping;

// For one thread at a time, except that `save_map` may overlap the other methods.
class ReplicaFiles {
 public:
  // Nodes open the replicas by their paths if `has_local_nodes`.
  explicit ReplicaFiles(std::filesystem::path directory, bool has_local_nodes = false)
      : directory_(std::move(directory)), has_local_nodes_(has_local_nodes) {}

  // Returns nullopt if there is none, or if it is damaged.
  [[nodiscard]] std::optional<ShardMap> load_map() const;
  [[nodiscard]] Status save_map(const ShardMap& map) const;

  // Returns the undamaged and current replicas of the pool of `map`, with their positions.
  [[nodiscard]] std::vector<ReplicaReport> list_replicas(const ShardMap& map) const;
  [[nodiscard]] std::vector<std::filesystem::path> list_stale_paths() const;
  // Returns zeroed memory, which is allocated except for omitted segments. Fails with `full` if it
  // does not fit, and with `unavailable` soon after a stop request.
  [[nodiscard]] Result<std::unique_ptr<shard::ReplicaMemory>> create_replica(
      const ShardMap& map, ShardId shard, ReplicaId replica, bool omits_segments = false,
      const std::stop_token& stop = {}) const;
  // Gives the memory of `previous` the further id `replica`. If the pool has second copies, only
  // the segments with contents keep their memory, so that the device has room for tails.
  [[nodiscard]] Result<std::unique_ptr<shard::ReplicaMemory>> restore_replica(
      const ShardMap& map, ShardId shard, ReplicaId previous, ReplicaId replica,
      const std::stop_token& stop = {}) const;
  // It also removes their SessionRecords, and unmaps the memories that have been destroyed.
  void remove_replicas_except(const std::vector<ReplicaReport>& kept_replicas) const;

 private:
  [[nodiscard]] std::filesystem::path get_path(ShardId shard, ReplicaId replica) const;
  [[nodiscard]] std::shared_ptr<MemoryBudget> provide_budget(const ShardMap& map) const;
  [[nodiscard]] Result<std::shared_ptr<ReplicaMapping>> map_file(const FileDescriptor& file,
                                                                 const ShardMap& map) const;

  std::filesystem::path directory_;
  bool has_local_nodes_;
  // Any thread may destroy a replica's memory, and must not wait for its page tables.
  mutable std::vector<std::shared_ptr<ReplicaMapping>> mappings_;
  // All replicas share it. The first one creates it.
  mutable std::shared_ptr<MemoryBudget> budget_;
};

// Deletes a device's memory or snapshot, which then counts as missing even after a crash.
[[nodiscard]] Status remove_replica_directory(const std::filesystem::path& directory);

// Deletes what the devices of a `file` pool keep beside their memories.
void remove_local_access_files(const std::filesystem::path& rack_directory);

struct SavedPool {
  // Only running devices know how far the node count and the index have grown.
  PoolOptions options;
  std::uint32_t device_count = 0;
  PoolOptions initial_options;
};

// Returns the pool of a device's memory or snapshot, if that has a map.
[[nodiscard]] std::optional<SavedPool> load_saved_pool(const std::filesystem::path& directory);

}  // namespace rackpool::device
