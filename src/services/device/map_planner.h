// The policy of a device's controller: which transitions of the shard map it proposes. Every device
// plans by itself, and a compare-and-swap decides between them. A device proposes a new replica
// only for itself, so devices send each other no commands.
#pragma once

#include "services/device/failure_detector.h"

namespace rackpool::device {

// A replica that the planning device should add.
struct ReplicaPlan {
  enum class Role { first_head, restored_head, tail, joiner };

  ShardId shard{};
  Role role{};
  // The saved replica of a restored head, or the one that a joiner replaces.
  ReplicaId previous = ReplicaId::none;

  friend bool operator==(const ReplicaPlan&, const ReplicaPlan&) = default;
};

// It refers to its arguments. `map` is the device's adopted map, and `is_live` is the result of
// select_live_devices.
class MapPlanner {
 public:
  MapPlanner(const RackView& view, const ShardMap& map, const std::vector<bool>& is_live)
      : view_(view), map_(map), is_live_(is_live) {}

  // Returns the map after each transition that needs no new replica: failovers, completed copies
  // and drains, and lost shards.
  [[nodiscard]] ShardMap apply_observations() const;
  // Without `uses_any_device`, a shard's second copy goes only to one of its preferred devices.
  [[nodiscard]] std::vector<ReplicaPlan> plan_replicas(bool uses_any_device) const;
  [[nodiscard]] std::optional<ReplicaPlan> plan_move() const;

 private:
  // The report of a device that has adopted exactly `map_`, or null.
  [[nodiscard]] const DeviceReport* find_current_report(DeviceId device) const;
  [[nodiscard]] bool is_running(const ChainMember& member) const;
  // A proof, unlike a silence.
  [[nodiscard]] bool has_ended(const ChainMember& member) const;
  // Whether every live device reaches the process whose report the view has for `device`.
  [[nodiscard]] bool is_only_process(DeviceId device) const;
  [[nodiscard]] bool should_remove(const ChainMember& member, const ChainMember& survivor) const;
  // Whether this device has the incomplete tail, and only other devices reach the head.
  [[nodiscard]] bool should_abandon_copy(const ReplicaChain& chain) const;
  // Whether a pool without second copies should move `shard` to this device, as after a conversion.
  // The device becomes its tail, and removes the head once the copy is complete.
  [[nodiscard]] bool should_take_only_copy(ShardId shard) const;
  [[nodiscard]] bool can_take_replica(DeviceId device) const;
  [[nodiscard]] bool have_complete_members_ended(const ReplicaChain& chain) const;
  // Returns the complete member whose saved memory is the most recent.
  [[nodiscard]] std::optional<ChainMember> find_restorable_member(const ReplicaChain& chain) const;
  [[nodiscard]] std::optional<DeviceId> select_tail_device(
      ShardId shard, const std::vector<std::size_t>& member_counts, bool uses_any_device) const;

  const RackView& view_;
  const ShardMap& map_;
  const std::vector<bool>& is_live_;
};

// Returns the device that must seed an empty or outdated store: the first whose map may replace
// those of all others. Returns nullopt if the maps contradict each other.
[[nodiscard]] std::optional<DeviceId> select_newest_map(const RackView& view);

}  // namespace rackpool::device
