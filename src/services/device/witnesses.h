// Keeps a restore of an operator's etcd from undoing a failover. A head continues without a member
// only once two witnesses have that map, and a device proposes a map only while all witnesses but
// one report that they reach the store. So it hears of every exclusion that has taken effect, if a
// restore takes longer than a report lasts. See models/restored_store.pml.
#pragma once

#include <bitset>
#include <functional>

#include "services/device/failure_detector.h"

namespace rackpool::device {

// By device id.
using DeviceSet = std::bitset<kMaxDeviceCount>;

// Returns the devices with a member, if there are three, or else all that are not drained.
[[nodiscard]] DeviceSet select_witnesses(const ShardMap& map);
// Whether `devices` has all witnesses but one, or every device with a member.
[[nodiscard]] bool is_witness_quorum(const ShardMap& map, DeviceSet devices);
// Returns the devices whose report in `view` satisfies `predicate`.
[[nodiscard]] DeviceSet select_devices(const RackView& view,
                                       const std::function<bool(const DeviceReport&)>& predicate);

// Whether `after` may let a head on `device` continue without a member that it has in `before`.
[[nodiscard]] bool has_excluding_head(const ShardMap& before, const ShardMap& after,
                                      DeviceId device);
// Returns the lowest version for a successor of `map` that has an excluding head. It exceeds that
// of any map which only one silent device has adopted, so that the others never follow such a map.
[[nodiscard]] std::uint64_t compute_exclusion_version(const RackView& view, const ShardMap& map);

}  // namespace rackpool::device
