#pragma once

#include "services/daemon/metrics.h"
#include "services/gateway/server.h"

namespace rackpool::daemon {

// Writes nothing if `server` is null.
void write_gateway_metrics(const gateway::Server* server, MetricWriter& writer);

}  // namespace rackpool::daemon
