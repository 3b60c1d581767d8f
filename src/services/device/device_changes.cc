#include "services/device/device_changes.h"

#include <algorithm>
#include <thread>

#include "core/base/checked_optional.h"
#include "core/base/errors.h"
#include "core/base/runtime.h"
#include "core/base/units.h"
#include "core/fabric/transport/tcp/control_client.h"
#include "core/pool/open_fabric.h"
#include "services/device/failure_detector.h"
#include "services/device/move_planner.h"

namespace rackpool::device {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(50);
// For a time in which the map does not change, and no replica is being copied.
constexpr Duration kStallTimeout = std::chrono::seconds(30);

Result<ControlResponse> call_device(const PoolLocation& location, const std::string& address,
                                    const ControlRequest& request) {
  RACKPOOL_ASSIGN(resolved, resolve_pool_location(location));
  return tcp::ControlClient(address, resolved.credentials_directory)
      .call(encode_request(request), kQueryTimeout)
      .and_then(decode_response);
}

bool is_copying(const ReplicaChain& chain) {
  return chain.joiner.exists() || (chain.tail.exists() && !chain.is_tail_complete);
}

bool is_blocked_by_disk(const DeviceStatus& device) {
  return device.is_serving && !device.disk_problem.empty();
}

// Calls `run_step` with each status that has a map, until it returns true.
Status poll_pool(const PoolLocation& location, std::string_view stall_message,
                 const std::function<Result<bool>(const DeviceSetStatus&)>& run_step) {
  std::uint64_t version = 0;
  for (Duration stall_time{}; stall_time < kStallTimeout;) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    if (const std::optional<DeviceSetStatus> status = query_devices(location);
        status && status->map) {
      const ShardMap& map = get_checked(status->map);
      if (!status->lost_shards.empty()) return tl::unexpected(map.make_loss_error());
      RACKPOOL_ASSIGN(is_done, run_step(*status));
      if (is_done) return {};
      if (std::exchange(version, map.version) != map.version ||
          (status->is_available && std::ranges::any_of(map.chains, is_copying) &&
           std::ranges::any_of(status->devices, &DeviceStatus::reaches_etcd) &&
           std::ranges::none_of(status->devices, is_blocked_by_disk))) {
        stall_time = {};
      }
    }
    std::this_thread::sleep_for(kPollInterval);
    // A pause of this process is no stall.
    stall_time += std::min(std::chrono::steady_clock::now() - start_time, 2 * kQueryTimeout);
  }
  return make_error(
      ErrorCode::unavailable,
      concatenate("the devices have made no progress for ", format_duration(kStallTimeout),
                  ", and ", stall_message, "; see 'rackpool status', and repeat this command"));
}

// `plan_change` returns nullopt once the map has the change. It validates each map, since a device
// applies the change only to that version.
Status commit_change(
    const PoolLocation& location,
    const std::function<Result<std::optional<DeviceChange>>(const DeviceSetStatus&)>& plan_change) {
  std::size_t index = 0;
  return poll_pool(location, "have not stored the change in etcd",
                   [&](const DeviceSetStatus& status) -> Result<bool> {
                     RACKPOOL_ASSIGN(change, plan_change(status));
                     if (!change) return true;
                     const ShardMap& map = get_checked(status.map);
                     const DeviceStatus& device = status.devices[index++ % status.devices.size()];
                     if (device.is_serving && device.state != DeviceState::drained) {
                       std::ignore = call_device(location, device.address,
                                                 {map.geometry.pool_id, map.version, change});
                     }
                     return false;
                   });
}

// Reports the replicas on `device` until `is_done`.
Status watch_moves(const PoolLocation& location, DeviceId device,
                   const ProgressHandler& report_progress,
                   const std::function<Result<bool>(const DeviceSetStatus&)>& is_done) {
  std::string previous_line;
  return poll_pool(
      location, "continue the change by themselves when they can",
      [&](const DeviceSetStatus& status) -> Result<bool> {
        const ShardMap& map = get_checked(status.map);
        if (to_integer(device) >= map.device_count) return false;
        std::uint64_t bytes = 0;
        std::size_t count = 0;
        for (std::uint32_t index = 0; index < map.get_shard_count(); ++index) {
          const ReplicaChain& chain = map.chains[index];
          if (std::ranges::none_of(chain.list_members(), [&](const ChainMember& member) {
                return member.device == device && chain.is_complete_member(member.replica);
              })) {
            continue;
          }
          ++count;
          bytes += map.get_replica_bytes(ShardId{index});
        }
        const std::string line = concatenate("device ", to_integer(device), " holds ", count,
                                             " replicas, ", format_size(bytes));
        if (std::exchange(previous_line, line) != line) report_progress(line);
        return is_done(status);
      });
}

Status check_new_device(const DeviceSetStatus& status, const std::string& address,
                        const DeviceReport& report) {
  const ShardMap& map = get_checked(status.map);
  if (to_integer(report.device) != map.device_count ||
      report.address_digest != status.address_digest) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("the device at ", address, " needs --device ", map.device_count,
                                  ", and a --pool-address with the pool's ", map.device_count,
                                  " addresses and then its own"));
  }
  std::uint64_t pool_bytes = 0;
  for (std::uint32_t index = 0; index < map.get_shard_count(); ++index)
    pool_bytes += map.get_replica_bytes(ShardId{index});
  const std::uint64_t share_bytes =
      2 * pool_bytes /
      (1 + std::ranges::count(map.devices, DeviceState::serving, &DeviceEntry::state));
  if (report.available_bytes >= share_bytes) return {};
  return make_error(
      ErrorCode::full,
      concatenate("the device at ", address, " has ", format_size(report.available_bytes),
                  " available, but its share of the pool is ", format_size(share_bytes)));
}

// Assigns each replica that must move to the device with the most available memory.
Status check_drain_fits(const DeviceSetStatus& status, DeviceId device) {
  const ShardMap& map = get_checked(status.map);
  std::vector<std::pair<std::uint64_t, DeviceId>> targets;
  std::uint64_t available_bytes = 0;
  for (std::uint32_t id = 0; id < map.device_count; ++id) {
    const DeviceStatus& other = status.devices[id];
    if (DeviceId{id} == device || !other.is_serving || other.state != DeviceState::serving)
      continue;
    available_bytes += targets.emplace_back(other.available_bytes, DeviceId{id}).first;
  }
  bool fits = true;
  std::uint64_t required_bytes = 0;
  for (std::uint32_t index = 0; index < map.get_shard_count(); ++index) {
    const ReplicaChain& chain = map.chains[index];
    if (!chain.has_member_on(device)) continue;
    const std::uint64_t bytes = map.get_replica_bytes(ShardId{index});
    required_bytes += bytes;
    std::ranges::sort(targets, std::greater());
    const auto target = std::ranges::find_if(targets, [&](const auto& entry) {
      return entry.first >= bytes && !chain.has_member_on(entry.second);
    });
    target != targets.end() ? void(target->first -= bytes) : void(fits = false);
  }
  const std::string prefix = concatenate("cannot drain the ", format_size(required_bytes),
                                         " of device ", to_integer(device), ": ");
  if (targets.size() < kMinReplicatedDeviceCount) {
    return make_error(ErrorCode::full,
                      concatenate(prefix, "the pool needs ", kMinReplicatedDeviceCount,
                                  " other serving devices, and has ", targets.size(),
                                  "; run 'rackpool device add' first"));
  }
  if (fits) return {};
  return make_error(ErrorCode::full, concatenate(prefix, "its replicas do not fit into the ",
                                                 format_size(available_bytes),
                                                 " that the other devices have available"));
}

}  // namespace

Result<DeviceSetStatus> load_changeable_pool(const PoolLocation& location) {
  RACKPOOL_TRY(resolve_pool_location(location));
  std::optional<DeviceSetStatus> status = query_devices(location);
  if (!status) {
    return make_error(ErrorCode::invalid_argument,
                      "only a running pool of several devices can change its devices");
  }
  if (!status->map) return make_error(ErrorCode::unavailable, "no device of the pool responds");
  if (!status->lost_shards.empty()) return tl::unexpected(status->map->make_loss_error());
  return std::move(*status);
}

Result<DeviceId> add_device(const PoolLocation& location, const std::string& address,
                            const ProgressHandler& report_progress) {
  RACKPOOL_TRY(load_changeable_pool(location));
  RACKPOOL_ASSIGN(response, call_device(location, address, {}));
  const DeviceReport& report = response.report;
  const std::uint32_t id = to_integer(report.device);
  RACKPOOL_TRY(commit_change(
      location, [&](const DeviceSetStatus& status) -> Result<std::optional<DeviceChange>> {
        const ShardMap& map = get_checked(status.map);
        if (id >= map.device_count || report.address_digest != status.address_digest) {
          RACKPOOL_TRY(check_new_device(status, address, report));
          return DeviceChange{report.device, {address}};
        }
        if (address != status.devices[id].address && address != map.devices[id].address) {
          return make_error(ErrorCode::conflict,
                            concatenate("the device at ", address, " has the id ", id,
                                        ", which belongs to ", status.devices[id].address));
        }
        if (map.devices[id].state == DeviceState::serving) return std::nullopt;
        return DeviceChange{report.device, {map.devices[id].address}};
      }));
  RACKPOOL_TRY(watch_moves(location, report.device, report_progress, [&](const auto& status) {
    std::vector<bool> is_serving;
    is_serving.reserve(status.devices.size());
    for (const DeviceStatus& device : status.devices) is_serving.push_back(device.is_serving);
    return is_serving[id] && status.is_settled && is_balanced(get_checked(status.map), is_serving);
  }));
  return report.device;
}

Status drain_device(const PoolLocation& location, DeviceId device,
                    const ProgressHandler& report_progress) {
  RACKPOOL_TRY(load_changeable_pool(location));
  const std::uint32_t id = to_integer(device);
  const auto request_drain = [&] {
    return commit_change(
        location, [&](const DeviceSetStatus& status) -> Result<std::optional<DeviceChange>> {
          const ShardMap& map = get_checked(status.map);
          if (id >= map.device_count) {
            return make_error(ErrorCode::invalid_argument,
                              concatenate("the pool has no device ", id, "; its ids are 0 to ",
                                          map.device_count - 1));
          }
          if (map.devices[id].state != DeviceState::serving) return std::nullopt;
          RACKPOOL_TRY(check_drain_fits(status, device));
          return DeviceChange{device, {map.devices[id].address, DeviceState::draining}};
        });
  };
  RACKPOOL_TRY(request_drain());
  return watch_moves(location, device, report_progress,
                     [&](const DeviceSetStatus& status) -> Result<bool> {
                       const DeviceState state = status.devices[id].state;
                       // The device has restarted just after its last replica left.
                       if (state == DeviceState::serving) RACKPOOL_TRY(request_drain());
                       return status.devices[id].is_drained && status.is_settled;
                     });
}

}  // namespace rackpool::device
