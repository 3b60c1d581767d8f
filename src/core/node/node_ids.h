// Gives node ids to hosts; see core/membership/node_claims.h. Not part of the public library.
#pragma once

#include "rackpool/node.h"

namespace rackpool {

// Returns the lowest id that `token` has claimed, or else claims the lowest free one. Fails with
// `full` if there is none.
[[nodiscard]] Result<NodeId> claim_node_id(const PoolLocation& location, std::uint64_t token);

// Makes `node_id` free. Fails with `conflict` while a node other than that of `session` is attached
// with it.
[[nodiscard]] Status release_node_id(Session& session, NodeId node_id);

}  // namespace rackpool
