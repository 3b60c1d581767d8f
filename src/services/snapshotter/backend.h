#pragma once

#include <functional>

#include "services/image/store.h"
#include "services/mount/mount_server.h"
#include "services/registry/client.h"

namespace rackpool::snapshotter {

// The parts of the node that the snapshotter uses. They must outlive it.
struct Backend {
  registry::Client* registry_client;
  // Those of `registry_client`.
  const registry::ClientOptions* registry_options;
  image::Store* store;
  mount::MountServer* mount_server;
  // Returns the bytes of the pool that values do not occupy. Thread-safe.
  std::function<Result<std::uint64_t>()> get_page_capacity;
};

}  // namespace rackpool::snapshotter
