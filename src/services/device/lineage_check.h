// Decides which maps may replace a device's own, and which devices belong together. Adopting a map
// deletes the replicas that it does not name, so these rules protect every saved value from a fork,
// from another pool, and from a process that has declared a shard lost without its devices.
#pragma once

#include "services/device/failure_detector.h"

namespace rackpool::device {

// Whether the device of `report` may adopt `successor`: it has no map, or `successor` descends from
// its map and calls none of its replicas lost. A replica that `successor` has excluded is no
// obstacle.
[[nodiscard]] bool may_succeed(const ShardMap& successor, const DeviceReport& report);
[[nodiscard]] bool may_succeed(const DeviceReport& successor, const DeviceReport& report);

// Fails with `conflict`, and names both maps, unless one device may adopt the other's map.
[[nodiscard]] Status check_compatible(const DeviceReport& first, const DeviceReport& second);

// Whether this device must give its map up, so that it can join the devices that contradict it.
// That needs a side without any replica. A map that shares a branch with theirs may prove their
// replicas old, so it yields only to a running pool. A stopped pool without any replica also gives
// its maps up if a device runs release 0.3.0, which can join only a pool without a lineage.
[[nodiscard]] bool should_forget_map(const RackView& view);

// Fails with `conflict`, and names both maps, if this device has replicas of a second pool: a
// device with replicas contradicts its map, and has retired all devices of that map. Those can have
// created their pool only while that device was silent.
[[nodiscard]] Status check_not_second_pool(const RackView& view);

// Whether the device of `report` runs or has saved each complete member that `map` has on it. Only
// then may it replace a silent process at another address, of whose replicas it proves nothing.
[[nodiscard]] bool has_all_own_members(const ShardMap& map, const DeviceReport& report);

// Whether `after` has a new term that may lack a complete member of `before`.
[[nodiscard]] bool may_exclude_member(const ReplicaChain& before, const ReplicaChain& after);

// For example "the map of pool 1f3a, branch 77c0".
[[nodiscard]] std::string describe_map(const DeviceReport& report);

// Whether no device without a report in `view` can have served under a later map than `map`, which
// is this device's or null. A shard's later term serves only after a member of its term in `map`
// has adopted a later map. So it suffices that all those members report, with their memory.
[[nodiscard]] bool has_reports_for_seed(const RackView& view, const ShardMap* map);

}  // namespace rackpool::device
