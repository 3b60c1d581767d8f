// The ancestry of a shard map. A version orders only the maps of one branch, which one store has
// linearized. Each seeding of a store begins a branch, so two sets of devices that continue the
// same map have different branches, and neither's maps descend from the other's.
#pragma once

#include <cstdint>
#include <vector>

namespace rackpool {

// Random, and drawn anew for each ShardServer::add_replica.
enum class ReplicaId : std::uint64_t { none };

// A map that is more seedings behind another one no longer counts as its ancestor.
inline constexpr std::size_t kMaxBranchCount = 32;

struct LineageBranch {
  // Random. The first branch of a lineage has the id of its first pool.
  std::uint64_t id = 0;
  std::uint64_t first_version = 0;

  friend bool operator==(const LineageBranch&, const LineageBranch&) = default;
};

struct Lineage {
  // Oldest first. It is empty while the map is on the first branch.
  std::vector<LineageBranch> branches;
  // The complete members of the pool that this one has replaced.
  std::vector<ReplicaId> replaced_replicas;

  friend bool operator==(const Lineage&, const Lineage&) = default;
};

// Identifies one map among those of all lineages.
class MapPosition {
 public:
  MapPosition(std::uint64_t pool_id, std::uint64_t version, const Lineage& lineage);

  // Oldest first, and never empty.
  [[nodiscard]] const std::vector<LineageBranch>& get_branches() const { return branches_; }
  // A map descends from itself.
  [[nodiscard]] bool descends_from(const MapPosition& ancestor) const;
  [[nodiscard]] bool has_common_branch(const MapPosition& other) const;

 private:
  std::uint64_t version_;
  std::vector<LineageBranch> branches_;
};

}  // namespace rackpool
