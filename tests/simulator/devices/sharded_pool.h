// A simulated pool of several devices: the production links and servers, a linearizable register
// for the map, and a controller that follows the rules at the top of shard_server.h.
#pragma once

#include "core/fabric/shard/direct_reader.h"
#include "simulator/devices/replication_checker.h"

namespace rackpool::simulation {

struct ShardedPoolOptions {
  NetworkOptions network;
  // For how long a device is unreachable before the controller removes its replicas.
  Duration detection_time = std::chrono::milliseconds(300);
  // How late a device sees a map, and the controller acts on a report of a complete copy.
  Duration max_map_delay = std::chrono::milliseconds(1);
  // Whether nodes load from the devices' memory.
  bool is_mapped = false;
};

class ShardedPool final : public PoolBackEnd {
 public:
  // Serves all links of `pool`, which must have its initial words. No shard of `map` has a head.
  ShardedPool(Scheduler& scheduler, SimulatedPool& pool, Recorder& recorder, ShardMap map,
              const ShardedPoolOptions& options, std::uint64_t seed);

  [[nodiscard]] std::shared_ptr<Fabric> open_fabric() override;
  void inject_fault(NodeId node_id, LinkFault fault, Duration amount) override;
  void release_links(const Process& process) override { network_.close_channels(process); }

  [[nodiscard]] bool is_mapped() const { return options_.is_mapped; }
  [[nodiscard]] const ShardMap& get_map() const { return map_; }
  [[nodiscard]] ReplicationChecker& get_checker() { return checker_; }
  [[nodiscard]] SimulatedRuntime& get_runtime(DeviceId id) {
    return *network_.get_device(id).runtime;
  }
  // Whether every shard has two complete members, and every device runs with the stored map.
  [[nodiscard]] bool is_settled();
  // Whether the head, and the tail if any, of every shard serve the stored term.
  [[nodiscard]] bool is_serving();
  // Compares each shard's memory with the specification, where the moment allows that.
  void check_replicas();

  // Ends the task that runs the devices.
  void stop() { network_.stop(); }

  // The faults of devices.
  void set_paused(DeviceId id, bool is_paused);
  void set_cut(DeviceId id, const Cut& cut);
  // The memory survives, and the next process offers it for a restore.
  void kill_device(DeviceId id, bool is_silent);
  void restart_device(DeviceId id);
  // Whether another running device is a complete member wherever this one is.
  [[nodiscard]] bool is_expendable(DeviceId id);
  // Copies the memory of a device. `revert_memory` returns a killed device to that copy, and
  // without one erases it. It may also reset or overwrite a running device whose memory is mapped.
  void save_memory(DeviceId id);
  void revert_memory(DeviceId id);
  // Removes the device's replicas wherever that is legal, whether or not it has failed.
  void suspect_device(DeviceId id);
  // Starts to move a replica of some shard to the device, if that is legal.
  void move_replica(DeviceId id);

  // Called when a restored replica becomes a head, which detaches nodes.
  std::function<void()> on_restore;

 private:
  class Memory;
  class Mapper;
  class CheckedFabric;
  class CheckedLink;

  // A replica's file, which outlasts its process.
  struct Image {
    std::vector<std::uint64_t> words;
    // The latest one that a map has named.
    ReplicaId replica = ReplicaId::none;
    std::pair<std::uint64_t, std::uint64_t> progress;
    // Its id in the current process, while it waits for a restore.
    ReplicaId offered_replica = ReplicaId::none;
    // The ReplicaWords.
    std::array<std::uint64_t, 2> published_words{};
  };
  struct DeviceState {
    std::map<ShardId, std::shared_ptr<Image>> images;
    std::map<ShardId, Image> saved_images;
    Duration last_reachable_time{};
    // Null unless nodes map the memory.
    std::unique_ptr<shard::DeviceWords> words;
    // How often the memory was reverted, and how often that was without a reset.
    std::uint64_t revert_count = 0;
    std::uint64_t overwrite_count = 0;
    // By replica, the `revert_count` when it was added.
    std::map<ReplicaId, std::uint64_t> initial_revert_counts;
    bool is_being_killed = false;
  };

  [[nodiscard]] DeviceState& get_state(DeviceId id) { return states_[to_integer(id)]; }
  [[nodiscard]] bool is_reachable(DeviceId id);
  [[nodiscard]] std::optional<shard::ReplicaStatus> find_status(const ChainMember& member);
  [[nodiscard]] const std::byte* find_memory(DeviceId id, ShardId shard);
  // Returns a member that does not exist if the device refuses the replica.
  ChainMember add_replica(DeviceId id, ShardId shard, shard::ReplicaOrigin origin,
                          const std::shared_ptr<Image>& image);
  [[nodiscard]] std::shared_ptr<Image> create_image() const;
  [[nodiscard]] std::unique_ptr<shard::MemberMapper> create_mapper();
  [[nodiscard]] Duration draw_map_delay();
  void publish_map();

  void run_controller();
  void remove_failed_members(ShardId shard);
  void remove_member(ShardId shard, const ChainMember& member);
  void restore_shard(ShardId shard);
  void repair_shard(ShardId shard);
  void finish_move(ShardId shard);

  Scheduler& scheduler_;
  SimulatedPool& pool_;
  Recorder& recorder_;
  ShardedPoolOptions options_;
  Random random_;
  // The register.
  ShardMap map_;
  std::uint64_t published_version_ = 0;
  std::vector<DeviceState> states_;
  ReplicationChecker checker_;
  DeviceNetwork network_;
  // By node id.
  std::map<NodeId, CheckedLink*> links_;
  std::set<NodeId> cut_nodes_;
};

}  // namespace rackpool::simulation
