#include "services/device/move_planner.h"

#include <algorithm>

namespace rackpool::device {
namespace {

// By device id, once the current moves have finished. A tail holds its shard's pages and serves its
// reads, and a head executes its changes. The root is small, and counts only in `replicas`.
struct RoleCounts {
  explicit RoleCounts(const ShardMap& map)
      : heads(map.device_count), tails(map.device_count), replicas(map.device_count) {
    for (const ReplicaChain& chain : map.chains) {
      const bool is_moving = chain.joiner.exists();
      const DeviceId head = (is_moving && chain.replaces_head ? chain.tail : chain.head).device;
      const DeviceId tail = (is_moving ? chain.joiner : chain.tail).device;
      ++replicas[to_integer(head)];
      ++replicas[to_integer(tail)];
      if (&chain == &map.get_chain(kRootShard)) continue;
      ++heads[to_integer(head)];
      ++tails[to_integer(tail)];
    }
  }

  std::vector<int> heads;
  std::vector<int> tails;
  std::vector<int> replicas;
};

}  // namespace

// The target always becomes the tail. Replacing a head makes the tail the head, and replacing a
// tail changes no head. So the sums of squares of `heads`, then of `tails`, and then of `replicas`
// fall, and the moves end.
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
  const auto [heads, tails, replicas] = RoleCounts(map);
  std::optional<Move> best_move;
  // The priority of the reason, and then the number of heads on the chain's head device.
  std::pair<int, int> best_rank;
  for (std::uint32_t index = 0; index < map.get_shard_count(); ++index) {
    const ReplicaChain& chain = map.chains[index];
    bool is_best_target = !chain.joiner.exists() && is_eligible(target, chain);
    for (std::uint32_t id = 0; is_best_target && id < map.device_count; ++id)
      is_best_target = !is_eligible(DeviceId{id}, chain) || tails[id] >= tails[to_integer(target)];
    if (!is_best_target) continue;
    const std::uint32_t head = to_integer(chain.head.device);
    const std::uint32_t tail = to_integer(chain.tail.device);
    const auto consider_move = [&](int priority, bool is_due, const ChainMember& leaving) {
      if (const std::pair rank(priority, heads[head]); is_due && rank > best_rank) {
        best_rank = rank;
        best_move = {ShardId{index}, leaving.replica};
      }
    };
    consider_move(4, !is_serving(chain.tail.device), chain.tail);
    consider_move(4, !is_serving(chain.head.device), chain.head);
    consider_move(3, index != 0 && heads[head] > heads[tail] + 1, chain.head);
    consider_move(2, index != 0 && tails[tail] > tails[to_integer(target)] + 1, chain.tail);
    const int max_replica_count = replicas[to_integer(target)] + 1;
    const bool keeps_tails_balanced = index == 0 || tails[tail] > tails[to_integer(target)];
    consider_move(1, keeps_tails_balanced && replicas[tail] > max_replica_count, chain.tail);
    consider_move(1, index == 0 && replicas[head] > max_replica_count, chain.head);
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
