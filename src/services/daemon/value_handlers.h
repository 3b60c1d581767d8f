#pragma once

#include "rackpool/node.h"
#include "services/daemon/control_server.h"

namespace rackpool::daemon {

// Adds the operations put, get, erase, lock and scribble.
void add_value_handlers(HandlerTable& handlers, Node& node);

}  // namespace rackpool::daemon
