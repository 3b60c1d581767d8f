#include "services/device/device_status.h"

#include <algorithm>
#include <future>
#include <thread>

#include "core/base/errors.h"
#include "core/base/runtime.h"
#include "core/base/text_list.h"
#include "core/fabric/transport/tcp/control_client.h"
#include "core/pool/open_fabric.h"
#include "services/device/etcd_program.h"
#include "services/device/failure_detector.h"
#include "services/device/redundancy_check.h"
#include "services/device/witnesses.h"

namespace rackpool::device {
namespace {

constexpr Duration kRoundInterval = std::chrono::milliseconds(10);

using Clients = std::vector<std::unique_ptr<tcp::ControlClient>>;

std::optional<ControlResponse> query_device(tcp::ControlClient& client, Duration timeout) {
  Result<ControlResponse> response =
      client.call(encode_request({}), timeout).and_then(decode_response);
  return response ? std::optional(std::move(*response)) : std::nullopt;
}

// Destroys the client of each device that does not respond, so that no later round waits for it.
ControlResponses query_all_devices(Clients& clients, Duration timeout) {
  std::vector<std::future<std::optional<ControlResponse>>> futures;
  futures.reserve(clients.size());
  for (const std::unique_ptr<tcp::ControlClient>& client : clients) {
    futures.push_back(std::async(std::launch::async, [&client, timeout] {
      return client ? query_device(*client, timeout) : std::nullopt;
    }));
  }
  ControlResponses responses;
  for (std::size_t index = 0; index < clients.size(); ++index) {
    std::optional<ControlResponse>& response = responses.emplace_back(futures[index].get());
    if (response && to_integer(response->report.device) != index) response.reset();
    if (!response) clients[index].reset();
  }
  return responses;
}

// Replaces `responses` with those of the last round.
bool confirm_redundancy(Clients& clients, Duration timeout, ControlResponses& responses) {
  RedundancyCheck check;
  const auto deadline = std::chrono::steady_clock::now() + kQueryTimeout;
  while (std::chrono::steady_clock::now() < deadline) {
    if (const std::optional<bool> is_redundant = check.add_round(responses)) return *is_redundant;
    std::this_thread::sleep_for(kRoundInterval);
    responses = query_all_devices(clients, timeout);
  }
  return check.add_round(responses).value_or(false);
}

void describe_shards(const ControlResponses& responses, const ShardMap& map,
                     DeviceSetStatus& status) {
  status.is_available = is_pool_available(responses, map);
  status.has_running_shard = std::ranges::any_of(map.chains, [&](const ReplicaChain& chain) {
    return is_member_running(responses, chain.head);
  });
  for (std::uint32_t shard = 0; shard < map.get_shard_count(); ++shard) {
    if (map.chains[shard].is_lost) status.lost_shards.push_back(shard);
  }
}

bool is_etcd_complete(const ControlResponses& responses, const ShardMap& map) {
  std::uint32_t device_count = 0;
  std::uint32_t member_count = 0;
  bool is_private = false;
  for (const std::optional<ControlResponse>& response : responses) {
    if (!response || map.get_device_state(response->report.device) == DeviceState::drained)
      continue;
    if (response->report.store_digest == 0) return false;
    ++device_count;
    member_count += response->report.is_etcd_member_current;
    is_private |= response->report.generation.number != 0;
  }
  return !is_private || member_count >= std::min(kEtcdMemberCount, device_count);
}

// Returns nullopt for an external etcd. The lists of the members differ during a change, so the
// result is their union.
std::optional<std::set<std::uint32_t>> list_etcd_voters(const ControlResponses& responses) {
  std::optional<std::set<std::uint32_t>> voter_ids;
  for (const std::optional<ControlResponse>& response : responses) {
    if (!response || response->report.generation.number == 0) continue;
    if (!voter_ids) voter_ids.emplace();
    voter_ids->insert(response->report.etcd_voter_ids.begin(),
                      response->report.etcd_voter_ids.end());
  }
  return voter_ids;
}

// With a fourth voter, or one on a drained device, a removal is still to come.
bool is_etcd_redundant(const std::set<std::uint32_t>& voter_ids, const ControlResponses& responses,
                       const ShardMap& map) {
  const std::set<std::uint32_t> voting_ids = list_voting_devices(responses, map);
  return voter_ids.size() == kEtcdMemberCount &&
         std::ranges::all_of(voter_ids, [&](std::uint32_t id) {
           if (!voting_ids.contains(id)) return false;
           const DeviceReport& report = get_checked(responses[id]).report;
           return report.is_etcd_member_current && !report.is_etcd_disk_full;
         });
}

// Each surviving copy's device stores the map of a failover in etcd, and then on its disk.
bool can_survivors_store_maps(const ControlResponses& responses, const ShardMap& map) {
  const std::vector<std::size_t> member_counts = count_members(map);
  for (std::uint32_t id = 0; id < map.device_count; ++id) {
    const std::optional<ControlResponse>& response = responses[id];
    if (member_counts[id] != 0 && !(response && response->report.store_digest != 0 &&
                                    response->report.disk_state == DiskState::healthy)) {
      return false;
    }
  }
  return list_voting_devices(responses, map).size() >= kMinReplicatedDeviceCount;
}

// An operator's etcd takes no proposal unless all witnesses but one reach it.
bool do_witnesses_reach_store(const ControlResponses& responses, const ShardMap& map) {
  const DeviceSet witnesses = select_witnesses(map);
  for (std::uint32_t id = 0; id < map.device_count; ++id) {
    const std::optional<ControlResponse>& response = responses[id];
    if (witnesses[id] && !(response && response->report.store_digest != 0)) return false;
  }
  return true;
}

}  // namespace

bool is_device_responding(const std::string& address,
                          const std::filesystem::path& credentials_directory) {
  tcp::ControlClient client(address, credentials_directory);
  return query_device(client, kQueryTimeout).has_value();
}

std::optional<DeviceSetStatus> query_devices(const PoolLocation& location, Duration timeout) {
  const Result<PoolLocation> resolved = resolve_pool_location(location);
  std::vector<std::string> addresses = split_list(resolved ? resolved->address : "");
  if (addresses.size() < 2) return std::nullopt;
  Clients clients;
  ControlResponses responses;
  // A map may name further devices.
  while (clients.size() < addresses.size()) {
    while (clients.size() < addresses.size()) {
      clients.push_back(std::make_unique<tcp::ControlClient>(addresses[clients.size()],
                                                             resolved->credentials_directory));
    }
    responses = query_all_devices(clients, timeout);
    if (const ShardMap* const map = find_newest_map(responses))
      addresses = map->extend_addresses(std::move(addresses));
  }
  DeviceSetStatus status;
  status.has_two_copies = confirm_redundancy(clients, timeout, responses);
  if (const ShardMap* const map = find_newest_map(responses)) {
    status.map = *map;
    addresses = map->extend_addresses(std::move(addresses));
    addresses.resize(map->device_count);
    responses.resize(addresses.size());
  }
  for (std::size_t index = 0; index < addresses.size(); ++index) {
    const std::optional<ControlResponse>& response = responses[index];
    DeviceStatus& device = status.devices.emplace_back(DeviceStatus{addresses[index]});
    if (!response) continue;
    const DeviceReport& report = response->report;
    device = {addresses[index],
              report.has_adopted_map && !report.is_isolated,
              true,
              static_cast<std::uint32_t>(report.replicas.size()),
              report.is_etcd_member_current,
              report.store_digest != 0,
              report.available_bytes,
              report.pool_id != 0};
    device.disk_problem =
        report.is_etcd_disk_full ? "too little space for its etcd member" : report.disk_problem;
    status.address_digest = report.address_digest;
  }
  if (!status.map) return status;
  describe_shards(responses, *status.map, status);
  const std::optional<std::set<std::uint32_t>> voter_ids = list_etcd_voters(responses);
  const std::vector<std::size_t> member_counts = count_members(*status.map);
  for (std::uint32_t id = 0; id < addresses.size(); ++id) {
    DeviceStatus& device = status.devices[id];
    device.state = status.map->devices[id].state;
    if (const std::optional<ControlResponse>& response = responses[id];
        response && response->report.disk_state == DiskState::failed && member_counts[id] == 0) {
      device.is_serving = false;
    }
    device.is_drained = device.state == DeviceState::drained &&
                        (!voter_ids || (!voter_ids->empty() && !voter_ids->contains(id)));
  }
  status.is_redundant = status.has_two_copies && can_survivors_store_maps(responses, *status.map) &&
                        (voter_ids ? is_etcd_redundant(*voter_ids, responses, *status.map)
                                   : do_witnesses_reach_store(responses, *status.map));
  status.is_settled = (addresses.size() < kMinReplicatedDeviceCount ? status.is_available
                                                                    : status.has_two_copies) &&
                      is_etcd_complete(responses, *status.map) &&
                      (!voter_ids || voter_ids->size() <= kEtcdMemberCount);
  return status;
}

}  // namespace rackpool::device
