// Detects that a virtual machine's host stopped a core for long enough to get a healthy node
// fenced. The guest's scheduler does not move a thread off such a core, so no priority helps
// against it.
#pragma once

#include <deque>
#include <istream>
#include <optional>
#include <vector>

#include "rackpool/types.h"

namespace rackpool {

// Returns the steal time of each core since the boot, from the text of /proc/stat.
[[nodiscard]] std::vector<Duration> parse_steal_times(std::istream& statistics);
[[nodiscard]] std::vector<Duration> read_steal_times();

class StealMonitor {
 public:
  // Callers need not sample more often.
  static constexpr Duration kSampleInterval = std::chrono::milliseconds(50);

  explicit StealMonitor(Duration renew_deadline) : renew_deadline_(renew_deadline) {}

  // If one core lost at least 3/4 of `renew_deadline` within the last `renew_deadline`, returns
  // how long before `time` that stall may have begun. `time` never decreases.
  [[nodiscard]] std::optional<Duration> add_sample(Duration time,
                                                   std::vector<Duration> steal_times);

 private:
  struct Sample {
    Duration time;
    std::vector<Duration> steal_times;
  };

  Duration renew_deadline_;
  // Those of the last `renew_deadline_`, and at least one.
  std::deque<Sample> samples_;
};

}  // namespace rackpool
