#pragma once

#include "daemon/control_server.h"
#include "rackpool/node.h"

namespace rackpool::daemon {

// Adds the operations put, get, erase, lock and scribble.
void add_value_handlers(HandlerTable& handlers, Node& node);

}  // namespace rackpool::daemon
