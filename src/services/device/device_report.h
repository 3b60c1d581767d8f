// What a device tells the other devices, and the commands, about itself.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/fabric/shard/shard_map.h"

namespace rackpool::device {

struct ReplicaReport {
  ShardId shard{};
  ReplicaId replica = ReplicaId::none;
  std::uint64_t term = 0;
  // Of a running replica: whether the tail of `term` has the whole copy.
  bool is_copy_complete = false;
  // Of a saved replica: its last record in `term`.
  std::uint64_t record_number = 0;
};

// One cluster of private etcd members. See etcd_supervisor.h.
struct EtcdGeneration {
  // A later generation has a higher number. 0 for none.
  std::uint64_t number = 0;
  // The `process_id` of each initial member, by device id, and 0 for other devices.
  std::vector<std::uint64_t> founder_ids;
};

// See disk_monitor.h.
enum class DiskState { healthy, suspect, failed };

struct DeviceReport {
  DeviceId device{};
  // Of the first two devices' addresses, which no addition changes.
  std::uint64_t address_digest = 0;
  // Random.
  std::uint64_t process_id = 0;

  // Of the adopted map, or else of the one that an earlier process saved, or else 0.
  std::uint64_t pool_id = 0;
  std::uint64_t map_version = 0;
  bool has_adopted_map = false;
  // Those of that map, by device id.
  std::vector<DeviceState> device_states;
  Lineage lineage;
  std::vector<ReplicaId> lost_replicas;
  // See count_retired_devices.
  std::uint32_t retired_device_count = 0;
  // Both lists are read after `map_version`. So if that map names a replica on this device that
  // `replicas` lacks, then either the replica has ended for good, or a later map exists.
  std::vector<ReplicaReport> replicas;
  // The memory that earlier processes left.
  std::vector<ReplicaReport> saved_replicas;
  // False for a while after a failure to allocate a replica.
  bool has_space = true;
  // The memory that its machine has for further replicas.
  std::uint64_t available_bytes = 0;
  DiskState disk_state = DiskState::healthy;
  // Empty while the disk is healthy.
  std::string disk_problem;

  // For how long each device has not responded to this one, by device id.
  std::vector<std::uint32_t> silence_ms;
  // The number of the latest heartbeat request, and of the latest that each device has answered.
  std::uint64_t heartbeat_count = 0;
  std::vector<std::uint64_t> answered_heartbeats;
  // The `process_id` in the latest response from each device's address, or 0. It is empty in a
  // report of release 0.3.0.
  std::vector<std::uint64_t> peer_process_ids;
  // The sums of those in NodeTraffic.
  std::uint64_t poll_count = 0;
  std::uint64_t attached_poll_count = 0;
  // For how many periods in a row nodes have polled other devices, but sent nothing to this one.
  std::uint32_t unreached_period_count = 0;
  // Whether that has lasted too long. It ends with the next request of a node.
  bool is_isolated = false;
  // The version that the latest announced proposal replaces. It is read after the heartbeats, and
  // before `map_version`.
  std::uint64_t proposal_base_version = 0;
  // The highest version that this process has sent to the store.
  std::uint64_t proposed_version = 0;

  // Of the key and value that the last call to etcd returned, or 0 if it failed. Every call is a
  // write.
  std::uint64_t store_digest = 0;
  // Selects the key in an operator's etcd. See store_key.h.
  std::uint64_t store_key_number = 0;
  EtcdGeneration generation;
  bool has_etcd_member = false;
  // Whether that member has answered its last linearizable read, and so has caught up.
  bool is_etcd_member_current = false;
  // The devices of all voters, as that member listed them after its last successful read.
  std::set<std::uint32_t> etcd_voter_ids;
  // See EtcdProcess::is_disk_full.
  bool is_etcd_disk_full = false;
  // How many members of this device have failed since one last answered.
  std::uint32_t etcd_failure_count = 0;

  // Sets the fields that describe `map`, except for `has_adopted_map`.
  void set_map(const ShardMap& map);
  [[nodiscard]] bool has_map() const { return pool_id != 0; }
  [[nodiscard]] MapPosition get_map_position() const { return {pool_id, map_version, lineage}; }
  // Running or saved.
  [[nodiscard]] bool has_replicas() const { return !replicas.empty() || !saved_replicas.empty(); }
  [[nodiscard]] bool is_from_previous_release() const { return peer_process_ids.empty(); }
  // Whether the process of `report` is the last one that has answered this device at its address.
  // Release 0.3.0 accepts any process.
  [[nodiscard]] bool names_process(const DeviceReport& report) const;
  [[nodiscard]] const ReplicaReport* find_replica(ReplicaId replica) const;
  [[nodiscard]] const ReplicaReport* find_saved_replica(ReplicaId replica) const;
};

// A device with a map names itself in its heartbeats, so that an empty device finds the pool.
struct HeartbeatSender {
  DeviceId device{};
  std::uint64_t address_digest = 0;
  std::string address;
};

// With the next free id, it adds a device.
struct DeviceChange {
  DeviceId device{};
  DeviceEntry entry;
};

// A node's credentials suffice for it, as they do for any change of the pool's contents.
struct ControlRequest {
  // The response has the device's adopted map, unless that is of this pool and no newer.
  std::uint64_t pool_id = 0;
  std::uint64_t map_version = 0;
  // The device proposes it for exactly that map. Only a later map shows whether it took effect.
  std::optional<DeviceChange> change;
  std::optional<HeartbeatSender> sender;
};

struct ControlResponse {
  DeviceReport report;
  // It is the map that `report` describes.
  std::optional<ShardMap> map;
  // Those that the device knows, by device id. They are sent only to a requester without a map.
  std::vector<std::string> addresses;
};

[[nodiscard]] std::vector<std::byte> encode_request(const ControlRequest& request);
[[nodiscard]] std::vector<std::byte> encode_response(const ControlResponse& response);
// Both fail with `corrupt`.
[[nodiscard]] Result<ControlRequest> decode_request(Bytes bytes);
[[nodiscard]] Result<ControlResponse> decode_response(Bytes bytes);

// Returns the lowest id of a device with a member, or 0 if `map` has a shard without a head or only
// lost shards. The pool needs none of the devices below that id, which settings may list alone.
[[nodiscard]] std::uint32_t count_retired_devices(const ShardMap& map);

[[nodiscard]] std::uint64_t compute_address_digest(const std::vector<std::string>& addresses);

}  // namespace rackpool::device
