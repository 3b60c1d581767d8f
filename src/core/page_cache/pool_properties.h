// What a user of the page cache needs to know about its pool.
#pragma once

#include "rackpool/session.h"

namespace rackpool::page_cache {

struct PoolProperties {
  std::uint64_t capacity_bytes = 0;
  std::uint64_t tenant_quota_bytes = 0;
  bool has_network_latency = false;
};

// Makes no round trip.
[[nodiscard]] PoolProperties get_pool_properties(Session& session);

// Fails with `unavailable` if the pool has lost every copy of a shard. Makes no round trip.
[[nodiscard]] Status check_no_shard_lost(Session& session);

// Whether each of a few consecutive round trips over a network takes at least `min_round_trip`.
// It stops at the first shorter one, and returns false for a mapped pool or a fenced node.
[[nodiscard]] bool is_link_congested(Session& session, Duration min_round_trip);

}  // namespace rackpool::page_cache
