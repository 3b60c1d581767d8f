// Which replicas move, so that the serving devices hold equal shares and the draining ones none.
#pragma once

#include "core/fabric/shard/shard_map.h"

namespace rackpool::device {

struct Move {
  ShardId shard{};
  ReplicaId leaving = ReplicaId::none;
};

// Returns the replica that should move to `target` now. `has_space` says by device id which devices
// run and can allocate a replica. A device takes one at a time, and none before repairs have ended.
[[nodiscard]] std::optional<Move> select_move(const ShardMap& map, DeviceId target,
                                              const std::vector<bool>& has_space);
// Whether `map` is redundant, and no move is in progress or due.
[[nodiscard]] bool is_balanced(const ShardMap& map, const std::vector<bool>& has_space);

}  // namespace rackpool::device
