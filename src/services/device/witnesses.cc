#include "services/device/witnesses.h"

#include "services/device/device_status.h"
#include "services/device/lineage_check.h"

namespace rackpool::device {
namespace {

DeviceSet select_member_devices(const ShardMap& map) {
  const std::vector<std::size_t> member_counts = count_members(map);
  DeviceSet devices;
  for (std::uint32_t id = 0; id < map.device_count; ++id) devices[id] = member_counts[id] != 0;
  return devices;
}

}  // namespace

DeviceSet select_witnesses(const ShardMap& map) {
  DeviceSet devices = select_member_devices(map);
  if (devices.count() >= kMinReplicatedDeviceCount) return devices;
  for (std::uint32_t id = 0; id < map.device_count; ++id)
    devices[id] = map.devices[id].state != DeviceState::drained;
  return devices;
}

bool is_witness_quorum(const ShardMap& map, DeviceSet devices) {
  return (select_witnesses(map) & ~devices).count() <= 1 ||
         (select_member_devices(map) & ~devices).none() ||
         RACKPOOL_MUTANT(propose_without_witnesses);
}

DeviceSet select_devices(const RackView& view,
                         const std::function<bool(const DeviceReport&)>& predicate) {
  DeviceSet devices;
  for (std::uint32_t id = 0; id < view.get_device_count(); ++id) {
    const std::optional<DeviceReport>& report = view.reports[id];
    devices[id] = report && predicate(*report);
  }
  return devices;
}

bool has_excluding_head(const ShardMap& before, const ShardMap& after, DeviceId device) {
  if (before.geometry.pool_id != after.geometry.pool_id) return false;
  for (std::uint32_t index = 0; index < before.get_shard_count(); ++index) {
    const ReplicaChain& chain = after.get_chain(ShardId{index});
    if (chain.head.exists() && chain.head.device == device &&
        may_exclude_member(before.get_chain(ShardId{index}), chain)) {
      return true;
    }
  }
  return false;
}

// The silent device can have read the proposal of a device that reports, and can have added its
// own, of which each changes a shard or a device at most once. The margin covers several of those.
std::uint64_t compute_exclusion_version(const RackView& view, const ShardMap& map) {
  constexpr std::uint64_t kMaxUnseenProposalCount = 4;
  std::uint64_t version = map.version;
  for (const std::optional<DeviceReport>& report : view.reports) {
    if (report && !RACKPOOL_MUTANT(ignore_proposed_versions))
      version = std::max(version, report->proposed_version);
  }
  if (RACKPOOL_MUTANT(exclude_without_version_margin)) return version;
  return version + kMaxUnseenProposalCount * (map.get_shard_count() + map.device_count);
}

}  // namespace rackpool::device
