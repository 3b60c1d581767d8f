// The state of a pool's devices, for commands and metrics. It needs neither etcd nor the pool.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/fabric/shard/shard_map.h"
#include "rackpool/types.h"

namespace rackpool::device {

// Pools of fewer devices have one copy of each shard.
inline constexpr std::uint32_t kMinReplicatedDeviceCount = 3;
inline constexpr Duration kQueryTimeout = std::chrono::seconds(1);

struct DeviceStatus {
  std::string address;
  // Whether the device has responded, has the pool's map, is reached by the nodes, and has not lost
  // its replicas because of its disk.
  bool is_serving = false;
  bool has_responded = false;
  std::uint32_t replica_count = 0;
  bool has_etcd_member = false;
  bool reaches_etcd = false;
  std::uint64_t available_bytes = 0;
  // Also one that it has only saved.
  bool has_pool = false;
  // In the map.
  DeviceState state = DeviceState::serving;
  // Whether `state` is `drained`, and a private etcd has no voter on the device. So it may be
  // stopped.
  bool is_drained = false;
  // Empty while the device can save a map, and its etcd member has space.
  std::string disk_problem;

  // A drained device may be stopped, and then has not failed.
  [[nodiscard]] std::string_view get_state_name() const {
    if (!is_serving && state != DeviceState::drained) return "failed";
    return state == DeviceState::serving ? "serving" : "draining";
  }
};

struct DeviceSetStatus {
  // By device id.
  std::vector<DeviceStatus> devices;
  // Whether every shard has a head, and each member runs on a device that has responded.
  bool is_available = false;
  // Whether, in addition, every shard has two complete copies, and no earlier fault can still
  // remove one. The confirmation takes two heartbeats, and at most kQueryTimeout.
  bool has_two_copies = false;
  // Whether, in addition, a failover would succeed if any one device failed: the devices and a
  // private etcd would keep their majority, and each device with a replica writes to etcd and to
  // its disk.
  bool is_redundant = false;
  // Whether, in addition to `is_available`, the devices have nothing left to repair: the shards
  // have two copies if they can, etcd has all its members, and every serving device reaches it.
  bool is_settled = false;
  std::vector<std::uint32_t> lost_shards;
  // Without one, all shards may still be found lost, and the pool is then replaced.
  bool has_running_shard = false;
  // The newest that a device has sent, and that of DeviceReport.
  std::optional<ShardMap> map;
  std::uint64_t address_digest = 0;
};

[[nodiscard]] bool is_device_responding(const std::string& address,
                                        const std::filesystem::path& credentials_directory);

// Asks all devices at once. Returns nullopt unless `location` names several devices.
[[nodiscard]] std::optional<DeviceSetStatus> query_devices(const PoolLocation& location,
                                                           Duration timeout = kQueryTimeout);

}  // namespace rackpool::device
