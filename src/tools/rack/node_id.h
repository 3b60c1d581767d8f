// The ids of a rack directory's nodes, and the one that a node without `node.id` gets.
#pragma once

#include <optional>

#include "rackpool/pool.h"
#include "services/daemon/layout.h"

namespace rackpool::rack {

// Returns the id that a node without `node.id` has had before. It does not access the pool.
[[nodiscard]] std::optional<NodeId> find_automatic_id(const daemon::RackLayout& rack);

// The caller of the next three holds the rack's lock. A full disk must not prevent a restart, so
// the first two report no error.
void record_automatic_id(const daemon::RackLayout& rack, NodeId node_id);
// The operator has chosen `node_id`.
void record_explicit_id(const daemon::RackLayout& rack, NodeId node_id);
// If the pool is unreachable and `may_guess`, the result is 0, which the node claims when it joins.
[[nodiscard]] Result<NodeId> claim_automatic_id(const daemon::RackLayout& rack,
                                                const PoolLocation& location, bool may_guess);

// Gives the node without `node.id` its earlier directory under `node_id`, or else that of
// `previous_id`. The caller holds the rack's lock. Fails with `conflict` if the directory of a
// running node would change.
[[nodiscard]] Status assign_automatic_directory(const daemon::RackLayout& rack, NodeId node_id,
                                                NodeId previous_id);
// Lets a node with the explicit `node_id` have the directory of that name, unless that is in use.
void release_automatic_directory(const daemon::RackLayout& rack, NodeId node_id);

// A symbolic link to the directory of the node without `node.id`. Its path survives the change of
// that directory after `down`.
[[nodiscard]] std::filesystem::path get_stable_node_link(const daemon::RackLayout& rack);
// Returns the node's paths for containerd's settings: through that link, if it names the node.
[[nodiscard]] daemon::ProcessLayout get_stable_node_layout(const daemon::RackLayout& rack,
                                                           NodeId node_id);

// Undoes `claim_automatic_id` for a node that has failed to start, if the pool can be reached.
void release_own_id(const PoolLocation& location, NodeId node_id);

}  // namespace rackpool::rack
