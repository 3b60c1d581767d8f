// Whether a released program may still use a pool. Its stores would corrupt the migrated pool, and
// a container that maps its pages would read other bytes after they have moved.
#pragma once

#include "core/pool/migration/released_pool.h"

namespace rackpool::migration {

// The hashes by which a native pool names a host.
struct HostIdentity {
  // The same for all boots of one machine.
  std::uint64_t machine;
  std::uint64_t boot;
};

[[nodiscard]] HostIdentity identify_this_host();

// Keeps this host's nodes and pool processes out until `storage` is closed. Fails with `conflict`
// if one is running.
[[nodiscard]] Status exclude_local_users(const Storage& storage);

// For a DAX device, after `exclude_local_users`. Fails with `conflict`, and names the host, unless
// the pool records the end of each pool process, node and pin on every host.
[[nodiscard]] Status check_hosts_have_stopped(const ReleasedPool& pool, const HostIdentity& self);

}  // namespace rackpool::migration
