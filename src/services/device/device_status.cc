#include "services/device/device_status.h"

#include <algorithm>
#include <future>

#include "core/base/errors.h"
#include "core/base/text_list.h"
#include "core/fabric/transport/tcp/control_client.h"
#include "core/pool/open_fabric.h"
#include "services/device/device_report.h"
#include "services/device/etcd_program.h"

namespace rackpool::device {
namespace {

using Responses = std::vector<std::optional<ControlResponse>>;

std::optional<ControlResponse> query_device(const std::string& address,
                                            const std::filesystem::path& credentials_directory,
                                            Duration timeout) {
  tcp::ControlClient client(address, credentials_directory);
  Result<ControlResponse> response =
      client.call(encode_request({}), timeout).and_then(decode_response);
  return response ? std::optional(std::move(*response)) : std::nullopt;
}

const ShardMap* find_newest_map(const Responses& responses) {
  const ShardMap* newest_map = nullptr;
  for (const std::optional<ControlResponse>& response : responses) {
    if (response && response->map && response->map->device_count == responses.size() &&
        (newest_map == nullptr || response->map->version > newest_map->version)) {
      newest_map = &*response->map;
    }
  }
  return newest_map;
}

void describe_shards(const Responses& responses, const ShardMap& map, DeviceSetStatus& status) {
  const auto is_running = [&](const ChainMember& member) {
    const std::optional<ControlResponse>& response = responses.at(to_integer(member.device));
    return response && response->report.find_replica(member.replica) != nullptr;
  };
  status.is_available = std::ranges::all_of(map.chains, [&](const ReplicaChain& chain) {
    return is_running(chain.head) && (!chain.tail.exists() || is_running(chain.tail));
  });
  status.has_running_shard = std::ranges::any_of(map.chains, is_running, &ReplicaChain::head);
  status.is_redundant = status.is_available && map.is_redundant();
  for (std::uint32_t shard = 0; shard < map.get_shard_count(); ++shard) {
    if (map.chains[shard].is_lost) status.lost_shards.push_back(shard);
  }
}

bool is_etcd_complete(const Responses& responses) {
  std::uint32_t device_count = 0;
  std::uint32_t member_count = 0;
  bool is_private = false;
  for (const std::optional<ControlResponse>& response : responses) {
    if (!response) continue;
    if (response->report.store_digest == 0) return false;
    ++device_count;
    member_count += response->report.is_etcd_member_current;
    is_private |= response->report.generation.number != 0;
  }
  return !is_private || member_count >= std::min(kEtcdMemberCount, device_count);
}

}  // namespace

bool is_device_responding(const std::string& address,
                          const std::filesystem::path& credentials_directory) {
  return query_device(address, credentials_directory, kQueryTimeout).has_value();
}

std::optional<DeviceSetStatus> query_devices(const PoolLocation& location, Duration timeout) {
  const Result<PoolLocation> resolved = resolve_pool_location(location);
  const std::vector<std::string> addresses = split_list(resolved ? resolved->address : "");
  if (addresses.size() < 2) return std::nullopt;
  std::vector<std::future<std::optional<ControlResponse>>> futures;
  futures.reserve(addresses.size());
  for (const std::string& address : addresses) {
    futures.push_back(std::async(std::launch::async, query_device, address,
                                 resolved->credentials_directory, timeout));
  }
  Responses responses;
  DeviceSetStatus status;
  for (std::size_t index = 0; index < addresses.size(); ++index) {
    std::optional<ControlResponse>& response = responses.emplace_back(futures[index].get());
    DeviceStatus& device = status.devices.emplace_back(DeviceStatus{addresses[index]});
    if (response && to_integer(response->report.device) != index) response.reset();
    if (!response) continue;
    const DeviceReport& report = response->report;
    device = {addresses[index],
              report.has_adopted_map,
              true,
              static_cast<std::uint32_t>(report.replicas.size()),
              report.is_etcd_member_current,
              report.store_digest != 0};
  }
  if (const ShardMap* const map = find_newest_map(responses))
    describe_shards(responses, *map, status);
  status.is_settled =
      (addresses.size() < kMinReplicatedDeviceCount ? status.is_available : status.is_redundant) &&
      is_etcd_complete(responses);
  return status;
}

}  // namespace rackpool::device
