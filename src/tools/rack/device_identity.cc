#include "tools/rack/device_identity.h"

#include <algorithm>

#include "core/base/errors.h"
#include "services/device/replica_files.h"
#include "tools/rack/process.h"

namespace rackpool::rack {
namespace {

using daemon::RackLayout;

bool is_drained(const ShardMap& map, std::uint32_t device_id) {
  return device_id >= map.device_count ||
         map.get_device_state(DeviceId{device_id}) == DeviceState::drained;
}

tl::unexpected<Error> make_identity_error(const RackLayout& rack, const ShardMap& map,
                                          std::uint32_t device_id, std::string_view contradiction) {
  return make_error(
      ErrorCode::conflict,
      concatenate("the rack in ", rack.directory.native(), " holds device ", device_id,
                  " of a pool of ", map.device_count, " devices, ", contradiction,
                  "; start it with 'rackpool pool', pool.device_id = ", device_id,
                  " and its pool.address in the original order, including drained devices, or give "
                  "its memory up with 'rackpool down'"));
}

}  // namespace

SavedDeviceMaps load_saved_device_maps(const RackLayout& rack) {
  SavedDeviceMaps maps;
  for (std::uint32_t id = 0; id < kMaxDeviceCount; ++id) {
    for (const std::optional<ShardMap>& map :
         {device::ReplicaFiles(rack.get_device_memory(id)).load_map(),
          device::ReplicaFiles(rack.get_device_snapshot(id)).load_map(),
          device::MapFile(rack.get_device_map_file(id)).get_map()}) {
      if (map && (!maps.contains(id) || map->get_position().descends_from(maps[id].get_position())))
        maps[id] = *map;
    }
  }
  return maps;
}

const ShardMap* find_newest_saved_map(const SavedDeviceMaps& maps) {
  const auto newest =
      std::ranges::max_element(maps, {}, [](const auto& entry) { return entry.second.version; });
  return newest == maps.end() ? nullptr : &newest->second;
}

bool are_original_devices_retired(const SavedDeviceMaps& maps) {
  const ShardMap* const map = find_newest_saved_map(maps);
  // A device can be stopped before it has adopted the map that ends its drain.
  const auto is_retired = [&](std::uint32_t id) {
    return id < map->device_count && map->get_device_state(DeviceId{id}) != DeviceState::serving;
  };
  return map != nullptr && is_retired(0) && is_retired(1) &&
         std::ranges::all_of(maps, is_retired, &SavedDeviceMaps::value_type::first);
}

Status check_all_devices_are_local(const RackLayout& rack, const SavedDeviceMaps& maps) {
  const ShardMap* const map = find_newest_saved_map(maps);
  if (map == nullptr) return {};
  std::uint32_t device_count = 0;
  std::uint32_t local_count = 0;
  for (std::uint32_t id = 0; id < map->device_count; ++id) {
    if (is_drained(*map, id)) continue;
    ++device_count;
    local_count += maps.contains(id);
  }
  const auto is_remote = [&](const ReplicaChain& chain) {
    return chain.head.exists() && !chain.is_lost && !maps.contains(to_integer(chain.head.device)) &&
           !(chain.is_tail_complete && maps.contains(to_integer(chain.tail.device)));
  };
  if (2 * local_count > device_count && std::ranges::none_of(map->chains, is_remote)) return {};
  return make_identity_error(rack, *map, maps.begin()->first,
                             "which has other devices on other machines");
}

Status check_device_id(const RackLayout& rack, const SavedDeviceMaps& maps, std::uint32_t device_id,
                       const std::vector<std::string>& addresses) {
  for (const auto& [id, map] : maps) {
    if (id == device_id || is_drained(map, id) || find_process_id(rack.get_device(id))) continue;
    if (!maps.contains(device_id))
      return make_identity_error(rack, map, id, concatenate("and not device ", device_id));
    const std::string& address = map.devices[id].address;
    if (id < addresses.size() && !address.empty() && address != addresses[id]) {
      return make_identity_error(rack, map, id,
                                 concatenate("at ", address, " and not at ", addresses[id]));
    }
  }
  return {};
}

}  // namespace rackpool::rack
