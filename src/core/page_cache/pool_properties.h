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

}  // namespace rackpool::page_cache
