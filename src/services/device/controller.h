// Keeps the shard map in its store, and changes it when devices fail and return.
//
// Invariants, none of which uses a clock:
// 1. A device adopts only a map that was stored. It saves the map first.
// 2. A proposal is a compare-and-swap from the adopted map. It may take effect until the stored
//    version changes, so the replicas that it names stay until then.
// 3. A store that is empty or outdated receives the newest map of all devices, but only after each
//    device has read that same value from it. From that read on, a device adopts no map of a peer.
//    So none can still learn of a newer one. See models/map_store.pml. A drained device is
//    exempt, so no peer adopts its map. So is a silent one, if `has_reports_for_seed`.
// 4. A proposal is announced in the device's report before its view is taken. It stays announced
//    until the version has changed, so a device cancels one by storing the same chains again.
// 5. A device adopts only a descendant of its map, which calls none of its replicas lost. Each
//    seeding begins a branch of the lineage. See lineage_check.h.
// 6. A process writes to the store only while its identity is confirmed. See RackView.
// 7. If the store can be restored, a head adopts a map that excludes a member only after two
//    witnesses have it, and a proposal needs the reports of all but one. See witnesses.h.
#pragma once

#include <atomic>
#include <map>

#include "services/device/map_planner.h"
#include "services/device/witnesses.h"

namespace rackpool::device {

// What one call to the store returned.
struct StoredValue {
  // Distinguishes the store from every earlier one of these devices.
  std::string key;
  // Empty if the key is missing.
  std::string bytes;
};

// A linearizable register. A call that fails may still take effect.
class MapStore {
 public:
  virtual ~MapStore() = default;

  // Whether an operator can restore an earlier value under the same key.
  [[nodiscard]] virtual bool is_restorable() const = 0;
  [[nodiscard]] virtual Result<StoredValue> load_value(const RackView& view) = 0;
  // Without `expected.key`, it uses the current key. Returns the value afterwards.
  [[nodiscard]] virtual Result<StoredValue> compare_and_swap(const RackView& view,
                                                             const StoredValue& expected,
                                                             const std::string& bytes) = 0;
  // Returns the latest value that devices at these addresses have stored under any key, if the
  // store outlives them. Its `key` is a prefix of the keys that were searched.
  [[nodiscard]] virtual Result<StoredValue> load_previous_value(const RackView& view) = 0;
};

// The device's own replicas and map.
class ReplicaHost {
 public:
  virtual ~ReplicaHost() = default;

  // The adopted map, or else the one that an earlier process saved, or else null.
  [[nodiscard]] virtual std::shared_ptr<const ShardMap> get_map() const = 0;
  // Ignores a map that may not succeed the current one. A map of another pool discards all
  // replicas.
  virtual void adopt_map(const ShardMap& map) = 0;
  // Continues without a map, unless the device has a replica. The saved map stays until the next
  // adoption.
  virtual void forget_map() = 0;
  // Returns the first map of a new pool.
  [[nodiscard]] virtual Result<ShardMap> create_map() = 0;
  // Allocates the memory for `plan` in the background, and releases that for any other plan.
  // Returns whether the allocation has ended, which `add_replica` requires.
  [[nodiscard]] virtual bool prepare_replica(const std::optional<ReplicaPlan>& plan) = 0;
  // The replica stays until `remove_replica`, or until a map has named it and a later one does not.
  [[nodiscard]] virtual Result<ReplicaId> add_replica(const ReplicaPlan& plan) = 0;
  virtual void remove_replica(ShardId shard) = 0;
};

// One thread calls `run_step`. The other methods are thread-safe.
class Controller {
 public:
  // A shard's preferred device has this long to return, before another one takes the second copy.
  // A device that has returned waits as long before replicas move to it.
  static constexpr Duration kRepairDelay = std::chrono::seconds(2);
  static constexpr Duration kStorePollInterval = std::chrono::seconds(1);

  // The controller keeps `own_address` in the map.
  Controller(MapStore& store, ReplicaHost& host, Clock& clock, std::string own_address = {})
      : store_(store), host_(host), clock_(clock), own_address_(std::move(own_address)) {}

  // Makes at most one change of the store. Returns whether the next step should follow at once.
  // `whole_view` was taken after the previous step.
  bool run_step(const RackView& whole_view);
  void handle_peer_map(DeviceId own_device, const ShardMap& map);
  // Keeps the latest `request` that has a change.
  void handle_request(const ControlRequest& request);
  // Sets `has_space`, `proposal_base_version`, `proposed_version` and `store_digest`.
  void add_to_report(DeviceReport& report) const;

 private:
  struct PendingReplica {
    ReplicaPlan plan;
    ReplicaId replica = ReplicaId::none;
    // Of the map that the last proposal with this replica replaces.
    std::uint64_t base_version = 0;
  };

  // Returns the map after the requested change, or after that of this device's own entry.
  [[nodiscard]] ShardMap plan_device_change(DeviceId own_device, ShardMap map);
  [[nodiscard]] ShardMap plan_map(const RackView& view, const ShardMap& map);
  // Returns the plan whose memory is allocated next, if any.
  [[nodiscard]] std::optional<ReplicaPlan> select_allocation(
      const std::vector<ReplicaPlan>& plans) const;
  void update_pending_replicas(const ShardMap& map, const std::vector<ReplicaPlan>& plans);
  // `map` is the host's from before the call to the store. Returns whether it adopted a new one.
  bool handle_result(const RackView& view, const ShardMap* map, const Result<StoredValue>& result);
  // Whether a head of `own_device` may adopt `next` only with a witness. `map` is its own, or null.
  [[nodiscard]] bool needs_witness(DeviceId own_device, const ShardMap* map,
                                   const ShardMap& next) const;
  // Whether two witnesses, of which this device may be one, have `next` or have read the value with
  // `store_digest`.
  [[nodiscard]] bool has_witnesses(const RackView& view, const ShardMap& map, const ShardMap& next,
                                   std::uint64_t store_digest) const;
  // Returns whether this device may propose a successor of `map`, which it has adopted.
  [[nodiscard]] bool update_witnesses(const RackView& view, const ShardMap& map);
  bool propose_map(const RackView& view, const ShardMap& map, ShardMap next);
  [[nodiscard]] bool is_poll_due(const RackView& view) const;
  // Returns the first map of an empty pool, which continues the lineage of `previous` if that is
  // not null.
  [[nodiscard]] std::optional<ShardMap> create_pool(const ShardMap* previous);
  // For devices without a map. False if the store shows that their pool has moved to other devices,
  // or cannot be searched.
  [[nodiscard]] bool may_create_first_pool(const RackView& view);
  // Returns the map that this device must write to an outdated store, if any.
  [[nodiscard]] std::optional<ShardMap> find_seed_map(const RackView& view);

  MapStore& store_;
  ReplicaHost& host_;
  Clock& clock_;
  const std::string own_address_;
  // Whether every map that this process has adopted has it as drained. It then returns to service.
  bool was_started_drained_ = true;
  // Since when this device has been live.
  std::optional<TimePoint> live_time_;
  std::mutex request_mutex_;
  ControlRequest request_;
  std::map<ShardId, PendingReplica> pending_replicas_;
  // The argument of the last `prepare_replica`.
  std::optional<ReplicaPlan> prepared_plan_;
  // Since when some shard has had no tail.
  std::optional<TimePoint> degradation_time_;
  TimePoint next_poll_time_;
  // The store's value while that is outdated.
  std::optional<StoredValue> outdated_value_;
  // The store's last value, while that lacks a witness.
  std::optional<ShardMap> unconfirmed_map_;
  // Those of the latest map that a quorum of them has adopted, or none. After a restore, the others
  // would not wait for a device that only a later map makes a witness.
  DeviceSet witnesses_;
  // Of the last call to the store.
  std::optional<ErrorCode> store_error_code_;
  // The last one that `may_create_first_pool` has logged.
  std::string creation_problem_;
  std::mutex peer_map_mutex_;
  // Guarded by `peer_map_mutex_`.
  bool accepts_peer_maps_ = true;
  std::atomic<TimePoint> next_allocation_time_{};
  std::atomic<std::uint64_t> proposal_base_version_{0};
  std::atomic<std::uint64_t> proposed_version_{0};
  std::atomic<std::uint64_t> store_digest_{0};
};

}  // namespace rackpool::device
