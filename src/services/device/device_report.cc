#include "services/device/device_report.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "core/base/errors.h"
#include "core/base/hash.h"

namespace rackpool {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LineageBranch, id, first_version)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Lineage, branches, replaced_replicas)

}  // namespace rackpool

namespace rackpool::device {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HeartbeatSender, device, address_digest, address)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReplicaReport, shard, replica, term, is_copy_complete,
                                   record_number)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DeviceChange, device, entry.address, entry.state)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EtcdGeneration, number, founder_ids)
// A field that the sender's release lacks has its default value.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    DeviceReport, device, address_digest, process_id, pool_id, map_version, has_adopted_map,
    replicas, saved_replicas, device_states, available_bytes, has_space, silence_ms,
    heartbeat_count, answered_heartbeats, poll_count, unreached_period_count, is_isolated,
    proposal_base_version, store_digest, generation, has_etcd_member, is_etcd_member_current,
    etcd_voter_ids, lineage, lost_replicas, peer_process_ids, store_key_number, disk_state,
    disk_problem, attached_poll_count, is_etcd_disk_full, etcd_failure_count, retired_device_count,
    proposed_version)

namespace {

using nlohmann::json;

const ReplicaReport* find_in(const std::vector<ReplicaReport>& replicas, ReplicaId replica) {
  const auto found = std::ranges::find(replicas, replica, &ReplicaReport::replica);
  return found == replicas.end() ? nullptr : &*found;
}

template <typename Byte, typename Range>
std::vector<Byte> copy_bytes(const Range& range) {
  const auto* const data = reinterpret_cast<const Byte*>(range.data());
  return {data, data + range.size()};
}

}  // namespace

void DeviceReport::set_map(const ShardMap& map) {
  pool_id = map.geometry.pool_id;
  map_version = map.version;
  device_states = map.list_device_states();
  lineage = map.lineage;
  lost_replicas = map.list_lost_replicas();
  retired_device_count = count_retired_devices(map);
}

bool DeviceReport::names_process(const DeviceReport& report) const {
  return is_from_previous_release() ||
         peer_process_ids.at(to_integer(report.device)) == report.process_id;
}

const ReplicaReport* DeviceReport::find_replica(ReplicaId replica) const {
  return find_in(replicas, replica);
}

const ReplicaReport* DeviceReport::find_saved_replica(ReplicaId replica) const {
  return find_in(saved_replicas, replica);
}

std::vector<std::byte> encode_request(const ControlRequest& request) {
  json document{{"pool_id", request.pool_id}, {"map_version", request.map_version}};
  if (request.change) document["change"] = *request.change;
  if (request.sender) document["sender"] = *request.sender;
  return copy_bytes<std::byte>(json::to_cbor(document));
}

Result<ControlRequest> decode_request(Bytes bytes) try {
  // The parser recurses for each level of nesting.
  if (bytes.size() > 2 * kMaxDeviceAddressBytes)
    return make_error(ErrorCode::corrupt,
                      concatenate("a control request has ", bytes.size(), " bytes"));
  const json document = json::from_cbor(copy_bytes<std::uint8_t>(bytes));
  ControlRequest request{document.at("pool_id"), document.at("map_version")};
  if (document.contains("change")) request.change = document["change"].get<DeviceChange>();
  if (document.contains("sender")) request.sender = document["sender"].get<HeartbeatSender>();
  return request;
} catch (const json::exception& error) {
  return make_error(ErrorCode::corrupt, concatenate("malformed control request: ", error.what()));
}

std::vector<std::byte> encode_response(const ControlResponse& response) {
  json document{{"report", response.report}, {"addresses", response.addresses}};
  if (response.map)
    document["map"] = json::binary(copy_bytes<std::uint8_t>(response.map->encode()));
  return copy_bytes<std::byte>(json::to_cbor(document));
}

Result<ControlResponse> decode_response(Bytes bytes) try {
  const json document = json::from_cbor(copy_bytes<std::uint8_t>(bytes));
  ControlResponse response{document.at("report")};
  if (document.contains("map")) {
    RACKPOOL_ASSIGN(map, ShardMap::decode(std::as_bytes(std::span(document["map"].get_binary()))));
    map.lineage = response.report.lineage;
    response.map = std::move(map);
  }
  response.addresses = document.value("addresses", response.addresses);
  return response;
} catch (const json::exception& error) {
  return make_error(ErrorCode::corrupt, concatenate("malformed device report: ", error.what()));
}

std::uint32_t count_retired_devices(const ShardMap& map) {
  std::uint32_t lowest_id = map.device_count;
  for (const ReplicaChain& chain : map.chains) {
    if (!chain.head.exists()) return 0;
    for (const ChainMember& member : chain.list_members()) {
      if (member.exists() && !chain.is_lost)
        lowest_id = std::min(lowest_id, to_integer(member.device));
    }
  }
  return lowest_id == map.device_count ? 0 : lowest_id;
}

std::uint64_t compute_address_digest(const std::vector<std::string>& addresses) {
  return hash_text(addresses.at(1), hash_text(addresses.at(0), 0));
}

}  // namespace rackpool::device
