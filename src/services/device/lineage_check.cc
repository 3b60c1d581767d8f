#include "services/device/lineage_check.h"

#include <algorithm>

#include "core/base/errors.h"

namespace rackpool::device {
namespace {

// A device that is only starting may have announced a replica that no other device knows of.
constexpr Duration kSeedDelay = std::chrono::seconds(2);

bool has_lost_replica(const DeviceReport& successor, const DeviceReport& report) {
  return !RACKPOOL_MUTANT(accept_loss_of_own_replica) &&
         std::ranges::any_of(successor.lost_replicas, [&](ReplicaId replica) {
           return report.find_replica(replica) != nullptr ||
                  report.find_saved_replica(replica) != nullptr;
         });
}

bool has_all_responses(const RackView& view) {
  RackView merged_view = view;
  for (const DeviceReport& report : view.conflicting_reports) {
    if (to_integer(report.device) < view.get_device_count())
      merged_view.reports[to_integer(report.device)] = report;
  }
  return merged_view.has_all_reports();
}

// Of two devices without replicas, the one with the higher rank forgets its map.
std::pair<bool, DeviceId> get_yield_rank(const DeviceReport& report) {
  const std::size_t index = to_integer(report.device);
  return {
      index < report.device_states.size() && report.device_states[index] == DeviceState::drained,
      report.device};
}

// Release 0.3.0 cannot decode a map with a branch, so the pool that it joins descends from no map.
bool needs_pool_without_lineage(const RackView& whole_view) {
  const RackView view = whole_view.omit_drained_peers();
  bool has_previous_release = false;
  for (const std::optional<DeviceReport>& report : view.reports) {
    if (report && report->has_adopted_map) return false;
    has_previous_release |= report && report->is_from_previous_release();
  }
  return has_previous_release && view.has_all_reports();
}

// A device's map is part of its memory, and a device reports no memory that it knows to be old.
bool has_kept_memory(const RackView& view, const ReplicaChain& chain, const ChainMember& member) {
  if (to_integer(member.device) >= view.get_device_count()) return false;
  const std::optional<DeviceReport>& report = view.get_report(member.device);
  if (!report) return false;
  // A device discards a saved replica that is incomplete.
  return report->find_replica(member.replica) != nullptr ||
         report->find_saved_replica(member.replica) != nullptr ||
         (!chain.is_complete_member(member.replica) && !report->saved_replicas.empty()) ||
         RACKPOOL_MUTANT(seed_without_memory_of_members);
}

}  // namespace

bool may_succeed(const DeviceReport& successor, const DeviceReport& report) {
  if (!report.has_map()) return true;
  const bool is_descendant =
      RACKPOOL_MUTANT(order_maps_by_version)
          ? successor.map_version >= report.map_version
          : successor.get_map_position().descends_from(report.get_map_position());
  return is_descendant && !has_lost_replica(successor, report);
}

bool may_succeed(const ShardMap& successor, const DeviceReport& report) {
  DeviceReport successor_report;
  successor_report.set_map(successor);
  return may_succeed(successor_report, report);
}

Status check_compatible(const DeviceReport& first, const DeviceReport& second) {
  if (may_succeed(first, second) || may_succeed(second, first)) return {};
  const bool has_loss = has_lost_replica(first, second) || has_lost_replica(second, first);
  return make_error(
      ErrorCode::conflict,
      concatenate("device ", to_integer(first.device), " has ", describe_map(first),
                  ", and device ", to_integer(second.device), " has ", describe_map(second),
                  ", but ",
                  has_loss ? "one map calls a replica of the other device lost"
                           : "neither map descends from the other",
                  ". Both keep their memory; run 'rackpool down' for the device whose memory is "
                  "obsolete, and start it again"));
}

bool should_forget_map(const RackView& view) {
  const DeviceReport& own_report = view.get_own_report();
  if (!own_report.has_map() ||
      std::ranges::any_of(view.reports, [](const std::optional<DeviceReport>& report) {
        return report && report->has_replicas();
      })) {
    return false;
  }
  if (needs_pool_without_lineage(view)) return true;
  return std::ranges::any_of(view.conflicting_reports, [&](const DeviceReport& report) {
    if (check_compatible(own_report, report)) return false;
    if (report.has_adopted_map && report.has_replicas()) return true;
    return !own_report.get_map_position().has_common_branch(report.get_map_position()) &&
           has_all_responses(view) &&
           (report.has_replicas() || get_yield_rank(report) < get_yield_rank(own_report));
  });
}

Status check_not_second_pool(const RackView& view) {
  const DeviceReport& own_report = view.get_own_report();
  for (const DeviceReport& report : view.conflicting_reports) {
    if (own_report.has_replicas() && report.has_replicas() &&
        report.retired_device_count >= own_report.device_states.size() &&
        !check_compatible(own_report, report)) {
      return make_error(
          ErrorCode::conflict,
          concatenate("device ", to_integer(own_report.device), " has ", describe_map(own_report),
                      ", which is a second pool: device ", to_integer(report.device), " has ",
                      describe_map(report), ", which has moved from the first ",
                      report.retired_device_count, " of these addresses to later devices"));
    }
  }
  return {};
}

bool has_reports_for_seed(const RackView& view, const ShardMap* map) {
  if (view.has_all_reports()) return true;
  if (map == nullptr || !view.conflicting_reports.empty()) return false;
  for (std::uint32_t id = 0; id < view.get_device_count(); ++id) {
    if (view.is_drained(DeviceId{id})) continue;
    // Without a new branch, which release 0.3.0 cannot decode, a later map could replace the seed.
    const std::optional<DeviceReport>& report = view.reports[id];
    if (report ? report->is_from_previous_release() || !may_succeed(*map, *report)
               : std::chrono::milliseconds(view.get_own_report().silence_ms.at(id)) < kSeedDelay) {
      return false;
    }
  }
  return std::ranges::all_of(map->chains, [&](const ReplicaChain& chain) {
    return chain.term != 0 && !chain.is_lost &&
           std::ranges::all_of(chain.list_members(), [&](const ChainMember& member) {
             return !member.exists() || has_kept_memory(view, chain, member);
           });
  });
}

bool has_all_own_members(const ShardMap& map, const DeviceReport& report) {
  return std::ranges::all_of(map.chains, [&](const ReplicaChain& chain) {
    return chain.is_lost ||
           std::ranges::all_of(chain.list_members(), [&](const ChainMember& member) {
             return member.device != report.device || !chain.is_complete_member(member.replica) ||
                    report.find_replica(member.replica) != nullptr ||
                    report.find_saved_replica(member.replica) != nullptr;
           });
  });
}

bool may_exclude_member(const ReplicaChain& before, const ReplicaChain& after) {
  const bool has_only_gained_member =
      after.term == before.term + 1 &&
      (after.joiner.exists() ||
       (!before.tail.exists() && (before.term == 0 || before.head == after.head)));
  return after.term != before.term && !has_only_gained_member;
}

std::string describe_map(const DeviceReport& report) {
  return concatenate("the map of pool ", std::hex, report.pool_id, ", branch ",
                     report.get_map_position().get_branches().back().id);
}

}  // namespace rackpool::device
