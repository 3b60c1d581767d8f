// The definitions of the daemon's metrics. docs/monitoring.md lists them.
#pragma once

#include "rackpool/node.h"
#include "services/daemon/image_services.h"
#include "services/daemon/metrics.h"
#include "services/snapshotter/counters.h"

namespace rackpool::daemon {

// The node's own metrics, and those of the whole pool, which every node reports.
void write_core_metrics(Node& node, const PoolLocation& location, MetricWriter& writer);
// All zero until the services are open.
void write_image_metrics(const LazyImageServices& services, MetricWriter& writer);
void write_snapshotter_metrics(const snapshotter::Counters& counters, MetricWriter& writer);

}  // namespace rackpool::daemon
