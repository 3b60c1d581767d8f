#include "services/device/move_planner.h"

#include <algorithm>

namespace rackpool::device {
namespace {

// By device id, the number of replicas once the current moves have finished.
std::vector<std::size_t> count_final_members(const ShardMap& map) {
  std::vector<std::size_t> counts(map.device_count);
  for (const ReplicaChain& chain : map.chains) {
    std::array members{chain.head, chain.tail};
    if (chain.joiner.exists()) members[chain.replaces_head ? 0 : 1] = chain.joiner;
    for (const ChainMember& member : members) counts[to_integer(member.device)] += member.exists();
  }
  return counts;
}

}  // namespace

std::optional<Move> select_move(const ShardMap& map, DeviceId target,
                                const std::vector<bool>& has_space) {
  const auto is_serving = [&](DeviceId device) {
    return map.get_device_state(device) == DeviceState::serving;
  };
  const auto is_eligible = [&](DeviceId device, const ReplicaChain& chain) {
    return has_space[to_integer(device)] && is_serving(device) && !chain.has_member_on(device);
  };
  if (!map.is_redundant() || std::ranges::any_of(map.chains, [&](const ReplicaChain& chain) {
        return chain.joiner.exists() && chain.joiner.device == target;
      })) {
    return std::nullopt;
  }
  const std::vector<std::size_t> counts = count_final_members(map);
  const auto has_better_target = [&](const ReplicaChain& chain) {
    for (std::uint32_t id = 0; id < map.device_count; ++id) {
      if (is_eligible(DeviceId{id}, chain) && counts[id] < counts[to_integer(target)]) return true;
    }
    return false;
  };
  std::optional<Move> best_move;
  std::size_t best_count = counts[to_integer(target)] + 1;
  // The root comes last, because its move delays the leases and frees little memory.
  for (std::uint32_t index = map.get_shard_count(); index-- > 0;) {
    const ReplicaChain& chain = map.chains[index];
    if (chain.joiner.exists() || !is_eligible(target, chain) || has_better_target(chain)) continue;
    for (const ChainMember& member : {chain.tail, chain.head}) {
      const std::size_t count =
          is_serving(member.device) ? counts[to_integer(member.device)] : SIZE_MAX;
      if (count <= best_count) continue;
      best_count = count;
      best_move = {ShardId{index}, member.replica};
    }
  }
  return best_move;
}

bool is_balanced(const ShardMap& map, const std::vector<bool>& has_space) {
  for (std::uint32_t id = 0; id < map.device_count; ++id) {
    if (select_move(map, DeviceId{id}, has_space)) return false;
  }
  return map.is_redundant() &&
         std::ranges::none_of(map.chains, &ChainMember::exists, &ReplicaChain::joiner);
}

}  // namespace rackpool::device
