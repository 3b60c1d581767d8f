#pragma once

#include <csignal>

namespace rackpool::tcp {

// Raises the limits and the priority of a pool process or a device, before it has a second thread.
// Blocks the signals that stop it, and returns them.
[[nodiscard]] sigset_t prepare_server_process();

}  // namespace rackpool::tcp
