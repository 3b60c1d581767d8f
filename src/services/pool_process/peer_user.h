#pragma once

#include <sys/types.h>

#include <optional>

#include "core/fabric/tcp/endpoint.h"

namespace rackpool::tcp {

// Returns the user who owns the other end of a loopback connection, as the kernel's socket
// diagnostics report it, or nullopt if that end is closed.
[[nodiscard]] std::optional<uid_t> find_peer_user(const Socket& socket);

}  // namespace rackpool::tcp
