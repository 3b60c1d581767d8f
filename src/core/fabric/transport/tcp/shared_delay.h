// Separates congestion, which delays a node's round trips to all devices, from one slow device,
// which pacing would not make faster. See journal/decisions/index-batches-over-tcp.md.
#pragma once

#include <array>

#include "core/base/runtime.h"
#include "core/fabric/shard/shard_map.h"

namespace rackpool::tcp {

// Thread-safe. Concurrent updates may overwrite each other.
class SharedDelay {
 public:
  // A device's sample counts for this long, which exceeds a tick.
  static constexpr Duration kMaxSampleAge = std::chrono::milliseconds(250);
  // Beyond this delay, a dozen round trips to one device endanger a section's deadline.
  static constexpr Duration kMaxDeviceDelay = std::chrono::milliseconds(50);

  // Records a small read that `device` has answered alone, at `now`. Returns the queueing delay for
  // the Pacer: the smallest among the recent devices, or what this one has beyond kMaxDeviceDelay.
  [[nodiscard]] Duration record_round_trip(DeviceId device, Duration duration, TimePoint now);

 private:
  struct Samples {
    std::atomic<Duration> shortest_duration{Duration::max()};
    // Of the latest sample.
    std::atomic<Duration> delay{};
    std::atomic<TimePoint> expiry_time{TimePoint::min()};
  };

  std::array<Samples, kMaxDeviceCount> devices_;
};

}  // namespace rackpool::tcp
