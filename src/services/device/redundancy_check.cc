#include "services/device/redundancy_check.h"

#include <algorithm>

#include "services/device/failure_detector.h"

namespace rackpool::device {
namespace {

bool reports_silence(const DeviceReport& observer, const DeviceReport& peer) {
  const std::size_t index = to_integer(peer.device);
  return index >= observer.silence_ms.size() ||
         std::chrono::milliseconds(observer.silence_ms[index]) >= kFailureTimeout;
}

}  // namespace

const ShardMap* find_newest_map(const ControlResponses& responses) {
  const ShardMap* newest_map = nullptr;
  for (const std::optional<ControlResponse>& response : responses) {
    if (response && response->map &&
        (newest_map == nullptr || response->map->version > newest_map->version)) {
      newest_map = &*response->map;
    }
  }
  return newest_map;
}

bool is_member_running(const ControlResponses& responses, const ChainMember& member) {
  if (to_integer(member.device) >= responses.size()) return false;
  const std::optional<ControlResponse>& response = responses[to_integer(member.device)];
  return response && response->report.find_replica(member.replica) != nullptr;
}

bool is_pool_available(const ControlResponses& responses, const ShardMap& map) {
  return std::ranges::all_of(map.chains, [&](const ReplicaChain& chain) {
    return is_member_running(responses, chain.head) &&
           (!chain.tail.exists() || is_member_running(responses, chain.tail));
  });
}

std::set<std::uint32_t> list_voting_devices(const ControlResponses& responses,
                                            const ShardMap& map) {
  const std::vector<std::size_t> member_counts = count_members(map);
  std::vector<const DeviceReport*> reports;
  for (const std::optional<ControlResponse>& response : responses) {
    if (response && to_integer(response->report.device) < map.device_count &&
        response->report.has_adopted_map && !response->report.is_isolated &&
        map.get_device_state(response->report.device) != DeviceState::drained) {
      reports.push_back(&response->report);
    }
  }
  std::set<std::uint32_t> device_ids;
  for (const DeviceReport* const report : reports) {
    const auto has_failed_link = [&](const DeviceReport* peer) {
      return reports_silence(*report, *peer) || reports_silence(*peer, *report);
    };
    const std::uint32_t id = to_integer(report->device);
    if (member_counts[id] != 0 || std::ranges::none_of(reports, has_failed_link))
      device_ids.insert(id);
  }
  return device_ids;
}

std::optional<bool> RedundancyCheck::add_round(const ControlResponses& responses) {
  const ShardMap* const map = find_newest_map(responses);
  if (map == nullptr || !map->is_redundant() || !is_pool_available(responses, *map)) return false;
  std::vector<const DeviceReport*> reports;
  std::vector<DeviceId> member_devices;
  const std::vector<std::size_t> member_counts = count_members(*map);
  for (std::size_t device = 0; device < std::min(responses.size(), member_counts.size());
       ++device) {
    if (member_counts[device] != 0 && responses[device])
      member_devices.push_back(
          reports.emplace_back(&get_checked(responses[device]).report)->device);
  }
  // One period also follows the last polls of any wait.
  const auto may_be_isolated = [](const DeviceReport* report) {
    return report->is_isolated || report->unreached_period_count > 1;
  };
  if (std::exchange(member_devices_, member_devices) != member_devices ||
      std::ranges::any_of(reports, may_be_isolated)) {
    is_second_phase_ = false;
    heartbeat_counts_.clear();
  }
  if (heartbeat_counts_.empty()) {
    heartbeat_counts_.resize(responses.size());
    for (const DeviceReport* const report : reports)
      heartbeat_counts_[to_integer(report->device)] = report->heartbeat_count;
  }
  for (const DeviceReport* const report : reports) {
    if (report->map_version != map->version || report->proposal_base_version == map->version)
      return std::nullopt;
    for (const DeviceReport* const peer : reports) {
      const std::size_t index = to_integer(peer->device);
      if (peer != report &&
          (index >= report->answered_heartbeats.size() ||
           report->answered_heartbeats[index] <= heartbeat_counts_[to_integer(report->device)])) {
        return std::nullopt;
      }
    }
  }
  heartbeat_counts_.clear();
  return std::exchange(is_second_phase_, true) ? std::optional(true) : std::nullopt;
}

}  // namespace rackpool::device
