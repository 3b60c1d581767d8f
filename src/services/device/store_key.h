// Selects the key of the shard map in an operator's etcd. Two racks can have the same settings,
// credentials and disks, and a cluster can be restored from any backup. So a key belongs to a set
// of processes that reach each other: a starting device takes that of its peers, and after a
// restart of all devices the one with the newest map draws a new key, which its controller seeds.
//
// The number 0 stands for the key of release 0.3.0, which a rolling upgrade keeps.
#pragma once

#include "services/device/failure_detector.h"

namespace rackpool::device {

// Returns the next `store_key_number` of this device, which never falls. `map` is its own, or null.
[[nodiscard]] std::uint64_t select_store_key_number(const RackView& view, const ShardMap* map);
// Whether the `store_key_number` of this device's report names a key of its pool.
[[nodiscard]] bool has_store_key(const RackView& view);

// Returns the number of a new key or of a new generation of private members. It exceeds those in
// `view`, and those of the stores from which its maps came. Its low half is random.
[[nodiscard]] std::uint64_t create_store_number(const RackView& view);

}  // namespace rackpool::device
