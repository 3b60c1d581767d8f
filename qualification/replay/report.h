#pragma once

#include <nlohmann/json_fwd.hpp>

#include "qualification/replay/context.h"
#include "qualification/replay/fault_tracker.h"

namespace rackpool::replay {

// What the coordinator measured, apart from faults.
struct Observations {
  struct Sample {
    Duration time;
    std::uint64_t pending_reclaim_bytes;
    std::uint64_t free_bytes;
  };
  Duration join_time{};
  Duration insert_time{};
  // CPU time of all node processes while the clock ran.
  Duration cpu_time{};
  std::uint64_t peak_pending_reclaim_bytes = 0;
  // Absent if the replay ended before the measurement did.
  std::optional<std::uint64_t> leaked_bytes;
  std::vector<Sample> timeline;
};

// Every node process must have ended.
[[nodiscard]] nlohmann::ordered_json build_report(const Context& context,
                                                  const FaultTracker& tracker,
                                                  const Observations& observations);

}  // namespace rackpool::replay
