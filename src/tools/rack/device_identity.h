// Refuses a start that contradicts the devices whose memory, snapshot or map a rack directory
// keeps. Such a start would present an empty device in place of one that has values.
#pragma once

#include <map>

#include "services/daemon/layout.h"
#include "services/device/map_file.h"

namespace rackpool::rack {

// The newest map that a rack directory keeps for each device, by device id.
using SavedDeviceMaps = std::map<std::uint32_t, ShardMap>;

[[nodiscard]] SavedDeviceMaps load_saved_device_maps(const daemon::RackLayout& rack);
// Returns null if `maps` is empty.
[[nodiscard]] const ShardMap* find_newest_saved_map(const SavedDeviceMaps& maps);

// Whether devices 0 and 1 and all devices of `maps` have left service. The devices that the
// original settings name may then all be empty, and only such a map keeps them from creating a
// second pool.
[[nodiscard]] bool are_original_devices_retired(const SavedDeviceMaps& maps);

// For a start of all devices on this machine. Fails with `conflict` unless the directory keeps no
// device, or a majority of its pool's devices with a copy of each shard.
[[nodiscard]] Status check_all_devices_are_local(const daemon::RackLayout& rack,
                                                 const SavedDeviceMaps& maps);
// For a start of one device. Fails with `conflict` if the directory keeps a stopped device that
// `addresses` and `device_id` would leave unused.
[[nodiscard]] Status check_device_id(const daemon::RackLayout& rack, const SavedDeviceMaps& maps,
                                     std::uint32_t device_id,
                                     const std::vector<std::string>& addresses);

}  // namespace rackpool::rack
