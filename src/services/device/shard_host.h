// Connects a device's controller with its ShardServer and its files.
#pragma once

#include <functional>

#include "services/device/controller.h"
#include "services/device/map_file.h"
#include "services/device/replica_allocator.h"
#include "services/device/replica_files.h"

namespace rackpool::device {

struct ShardHostOptions {
  std::filesystem::path memory_directory;
  std::filesystem::path map_file;
  // For a new pool.
  PoolOptions pool;
  std::uint32_t device_count = 0;
  // Null unless nodes map the replicas.
  shard::DeviceWords* device_words = nullptr;
  // Called once, with the first adopted map. The result outlives every call to the host.
  std::function<shard::ShardServer&(const ShardMap&)> start_server;
  // A ShardServer serves one pool of one lineage. After this call, the host ignores all maps.
  std::function<void()> on_pool_replaced;
};

// Only the controller's thread adds and removes replicas. The other methods are thread-safe.
class ShardHost final : public ReplicaHost {
 public:
  explicit ShardHost(ShardHostOptions options);

  [[nodiscard]] std::shared_ptr<const ShardMap> get_map() const override;
  // Waits for the disk if a replica of this device may then continue without a complete copy. If
  // that write fails, it ignores `map`.
  void adopt_map(const ShardMap& map) override;
  void forget_map() override;
  [[nodiscard]] Result<ShardMap> create_map() override;
  [[nodiscard]] bool prepare_replica(const std::optional<ReplicaPlan>& plan) override;
  [[nodiscard]] Result<ReplicaId> add_replica(const ReplicaPlan& plan) override;
  void remove_replica(ShardId shard) override;

  // Waits at most `timeout` for a `prepare_replica`, and allocates its memory. Then frees that of
  // the replicas that have ended. For a thread of its own, since both grow with the pool.
  void update_files(Duration timeout, const std::stop_token& stop);
  // Writes a newly adopted map to `map_file`. With `probes_disk`, it also writes if there is none.
  // For a thread of its own, since it waits for the disk.
  [[nodiscard]] Status persist_map(bool probes_disk);
  // No node can use a device without a map, which therefore counts as reached.
  [[nodiscard]] shard::NodeTraffic take_node_traffic();
  // Sets the map's fields and both lists of replicas, and returns the adopted map or null.
  std::shared_ptr<const ShardMap> add_to_report(DeviceReport& report) const;

 private:
  struct State {
    std::shared_ptr<const ShardMap> map;
    // Null until a map is adopted.
    shard::ShardServer* server = nullptr;
    std::vector<ReplicaReport> saved_replicas;
  };

  [[nodiscard]] State get_state() const;
  [[nodiscard]] ReplicaAllocator::MemoryResult allocate_replica(const ReplicaPlan& plan,
                                                                ReplicaId replica,
                                                                const std::stop_token& stop) const;
  void remove_unused_files() const;
  // Logs `status` if it is the first of a series of failures.
  [[nodiscard]] Status log_disk_error(Status status);
  [[nodiscard]] bool may_be_named(const ShardMap& map, const ReplicaReport& saved) const;

  const ShardHostOptions options_;
  const ReplicaFiles files_;
  ReplicaAllocator allocator_;
  // The map that an earlier process saved, or null.
  std::shared_ptr<const ShardMap> saved_map_;
  MapFile map_file_;
  std::atomic<bool> has_persist_error_{false};
  // Serialises adoptions, and guards `is_replaced_`.
  std::mutex adoption_mutex_;
  bool is_replaced_ = false;
  // An event loop takes it, so it is never held during a system call.
  mutable std::mutex state_mutex_;
  State state_;
};

}  // namespace rackpool::device
