#include "services/device/map_planner.h"

#include <algorithm>

#include "services/device/device_status.h"
#include "services/device/lineage_check.h"
#include "services/device/move_planner.h"

namespace rackpool::device {

const DeviceReport* MapPlanner::find_current_report(DeviceId device) const {
  const std::optional<DeviceReport>& report = view_.get_report(device);
  const bool is_current = report && report->has_adopted_map &&
                          report->pool_id == map_.geometry.pool_id &&
                          report->map_version == map_.version;
  return is_current ? &*report : nullptr;
}

bool MapPlanner::is_running(const ChainMember& member) const {
  const std::optional<DeviceReport>& report = view_.get_report(member.device);
  return member.exists() && is_live_[to_integer(member.device)] && report &&
         report->find_replica(member.replica) != nullptr;
}

bool MapPlanner::has_ended(const ChainMember& member) const {
  const DeviceReport* const report = find_current_report(member.device);
  return report != nullptr && report->find_replica(member.replica) == nullptr;
}

bool MapPlanner::is_only_process(DeviceId device) const {
  for (std::uint32_t id = 0; id < is_live_.size(); ++id) {
    const std::optional<DeviceReport>& observer = view_.reports[id];
    if (is_live_[id] && DeviceId{id} != device &&
        !(observer && observer->names_process(get_checked(view_.get_report(device))))) {
      return false;
    }
  }
  return !view_.is_identity_disputed(device);
}

// Only the survivor knows that it has outlived `member`. If both fail at about the same time,
// neither is removed, so that the memory of either can restore the shard. RedundancyCheck relies on
// it too. A survivor that cannot save the map would refuse it, and all later ones.
bool MapPlanner::should_remove(const ChainMember& member, const ChainMember& survivor) const {
  return member.exists() && survivor.device == view_.own_device && is_running(survivor) &&
         !view_.has_disk_state(survivor.device, DiskState::failed) &&
         (!is_live_[to_integer(member.device)] || has_ended(member));
}

// The head has the only copy, so it stays even as the excluded end of a failed link. It then
// proposes nothing.
bool MapPlanner::should_abandon_copy(const ReplicaChain& chain) const {
  const std::uint32_t head = to_integer(chain.head.device);
  return !chain.is_tail_complete && chain.tail.device == view_.own_device &&
         is_running(chain.tail) && !is_live_[head] &&
         std::chrono::milliseconds(view_.get_own_report().silence_ms.at(head)) >= kFailureTimeout &&
         std::ranges::any_of(view_.reports, [&](const std::optional<DeviceReport>& report) {
           return report &&
                  std::chrono::milliseconds(report->silence_ms.at(head)) < kFailureTimeout / 2;
         });
}

bool MapPlanner::should_take_only_copy(ShardId shard) const {
  return map_.device_count < kMinReplicatedDeviceCount &&
         map_.get_preferred_devices(shard)[0] == view_.own_device &&
         map_.get_chain(shard).head.device != view_.own_device &&
         view_.has_disk_state(view_.own_device, DiskState::healthy);
}

bool MapPlanner::can_take_replica(DeviceId device) const {
  const std::optional<DeviceReport>& report = view_.get_report(device);
  return is_live_[to_integer(device)] && report && report->has_space &&
         map_.get_device_state(device) == DeviceState::serving;
}

bool MapPlanner::have_complete_members_ended(const ReplicaChain& chain) const {
  // A process proves nothing about the replicas of another one that has the same device id.
  const auto has_ended_everywhere = [&](const ChainMember& member) {
    return has_ended(member) &&
           (is_only_process(member.device) || RACKPOOL_MUTANT(trust_disputed_process));
  };
  return chain.term != 0 && has_ended_everywhere(chain.head) &&
         (!chain.is_tail_complete || has_ended_everywhere(chain.tail));
}

// A device reports no memory that it knows to be old. If its records were rolled back too, the
// other member's position exceeds that of the old memory.
std::optional<ChainMember> MapPlanner::find_restorable_member(const ReplicaChain& chain) const {
  std::optional<ChainMember> best_member;
  std::pair<std::uint64_t, std::uint64_t> best_position;
  // At the same position, the tail also has the pages.
  for (const ChainMember& member : {chain.tail, chain.head}) {
    if (!chain.is_complete_member(member.replica)) continue;
    const ReplicaReport* const saved =
        find_current_report(member.device)->find_saved_replica(member.replica);
    if (saved == nullptr) continue;
    if (const std::pair position(saved->term, saved->record_number);
        !best_member || position > best_position) {
      best_member = member;
      best_position = position;
    }
  }
  return best_member;
}

ShardMap MapPlanner::apply_observations() const {
  ShardMap next = map_;
  for (std::uint32_t index = 0; index < map_.get_shard_count(); ++index) {
    const ShardId shard{index};
    const ReplicaChain& chain = map_.get_chain(shard);
    if (chain.term == 0 || chain.is_lost) continue;
    const auto reports_copy = [&](const ChainMember& member) {
      if (!is_running(member)) return false;
      const ReplicaReport& replica = *view_.get_report(member.device)->find_replica(member.replica);
      return replica.term == chain.term && replica.is_copy_complete;
    };
    const ChainMember& staying = chain.replaces_head ? chain.tail : chain.head;
    if (chain.tail.exists() && !chain.is_tail_complete &&
        (reports_copy(chain.head) || reports_copy(chain.tail))) {
      std::ignore = next.complete_tail(shard, chain.term);
    } else if (staying.device == view_.own_device && is_running(staying) &&
               view_.has_disk_state(staying.device, DiskState::healthy) &&
               reports_copy(chain.joiner)) {
      std::ignore = next.finish_move(shard, chain.term);
    } else if (should_remove(chain.tail, chain.head) || should_abandon_copy(chain)) {
      std::ignore = next.remove_member(shard, chain.tail.replica);
    } else if (chain.is_tail_complete &&
               (should_remove(chain.head, chain.tail) ||
                (should_take_only_copy(shard) && is_running(chain.tail)))) {
      std::ignore = next.remove_member(shard, chain.head.replica);
    } else if (should_remove(chain.joiner, chain.tail)) {
      std::ignore = next.remove_member(shard, chain.joiner.replica);
    } else if (have_complete_members_ended(chain) && !find_restorable_member(chain)) {
      std::ignore = next.mark_lost(shard);
    }
  }
  for (std::uint32_t id = 0; id < map_.device_count; ++id) {
    if (const auto& [address, state] = map_.devices[id]; state == DeviceState::draining)
      std::ignore = next.change_device(DeviceId{id}, {address, DeviceState::drained});
  }
  return next;
}

std::optional<DeviceId> MapPlanner::select_tail_device(
    ShardId shard, const std::vector<std::size_t>& member_counts, bool uses_any_device) const {
  const DeviceId head_device = map_.get_chain(shard).head.device;
  const auto is_eligible = [&](DeviceId device) {
    return device != head_device && can_take_replica(device);
  };
  for (const DeviceId device : map_.get_preferred_devices(shard)) {
    if (is_eligible(device)) return device;
  }
  std::optional<DeviceId> best_device;
  for (std::uint32_t step = 1; uses_any_device && step < map_.device_count; ++step) {
    const DeviceId device{(to_integer(head_device) + step) % map_.device_count};
    if (is_eligible(device) && (!best_device || member_counts[to_integer(device)] <
                                                    member_counts[to_integer(*best_device)])) {
      best_device = device;
    }
  }
  return best_device;
}

std::vector<ReplicaPlan> MapPlanner::plan_replicas(bool uses_any_device) const {
  std::vector<ReplicaPlan> plans;
  std::vector<std::size_t> member_counts = count_members(map_);
  for (std::uint32_t index = 0; index < map_.get_shard_count(); ++index) {
    const ShardId shard{index};
    const ReplicaChain& chain = map_.get_chain(shard);
    if (chain.is_lost) continue;
    if (chain.term == 0) {
      if (map_.get_preferred_devices(shard)[0] == view_.own_device)
        plans.push_back({shard, ReplicaPlan::Role::first_head});
    } else if (have_complete_members_ended(chain)) {
      if (const auto member = find_restorable_member(chain);
          member && member->device == view_.own_device) {
        plans.push_back({shard, ReplicaPlan::Role::restored_head, member->replica});
      }
    } else if (chain.tail.exists() || !is_running(chain.head)) {
      continue;
    } else if (should_take_only_copy(shard)) {
      plans.push_back({shard, ReplicaPlan::Role::tail});
    } else if (map_.device_count >= kMinReplicatedDeviceCount) {
      const std::optional<DeviceId> device =
          select_tail_device(shard, member_counts, uses_any_device);
      if (device) ++member_counts[to_integer(*device)];
      if (device == view_.own_device) plans.push_back({shard, ReplicaPlan::Role::tail});
    }
  }
  return plans;
}

std::optional<ReplicaPlan> MapPlanner::plan_move() const {
  std::vector<bool> has_space(map_.device_count);
  for (std::uint32_t id = 0; id < map_.device_count; ++id)
    has_space[id] = can_take_replica(DeviceId{id});
  const std::optional<Move> move = select_move(map_, view_.own_device, has_space);
  if (!move) return std::nullopt;
  const ReplicaChain& chain = map_.get_chain(move->shard);
  if (!is_running(chain.head) || !is_running(chain.tail)) return std::nullopt;
  for (const DeviceId device : {chain.head.device, chain.tail.device, view_.own_device}) {
    if (!view_.has_disk_state(device, DiskState::healthy)) return std::nullopt;
  }
  return ReplicaPlan{move->shard, ReplicaPlan::Role::joiner, move->leaving};
}

std::optional<DeviceId> select_newest_map(const RackView& view) {
  for (const std::optional<DeviceReport>& report : view.reports) {
    if (report && std::ranges::all_of(view.reports, [&](const std::optional<DeviceReport>& other) {
          return !other || may_succeed(*report, *other);
        })) {
      return report->device;
    }
  }
  return std::nullopt;
}

}  // namespace rackpool::device
