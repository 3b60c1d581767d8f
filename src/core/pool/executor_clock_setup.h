#pragma once

#include "core/fabric/executor/executor_clock.h"
#include "core/layout/layout.h"

namespace rackpool {

// The clock has no line if `geometry` has no valid layout, since no node can then join.
[[nodiscard]] inline ExecutorClock create_executor_clock(Runtime& runtime,
                                                         const Geometry& geometry) {
  const Result<Layout> layout = Layout::parse(geometry);
  return ExecutorClock(runtime, layout ? std::optional(layout->pool_time) : std::nullopt);
}

}  // namespace rackpool
