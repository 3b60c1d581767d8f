#include "core/fabric/transport/tcp/shared_delay.h"

#include <algorithm>

namespace rackpool::tcp {

Duration SharedDelay::record_round_trip(DeviceId device, Duration duration, TimePoint now) {
  Samples& own = devices_.at(to_integer(device));
  const Duration shortest_duration = std::min(own.shortest_duration.load(), duration);
  const Duration delay = duration - shortest_duration;
  own.shortest_duration.store(shortest_duration);
  own.delay.store(delay);
  own.expiry_time.store(now + kMaxSampleAge);
  Duration shared_delay = delay;
  for (const Samples& samples : devices_) {
    if (now < samples.expiry_time.load())
      shared_delay = std::min(shared_delay, samples.delay.load());
  }
  return std::max(shared_delay, delay - kMaxDeviceDelay);
}

}  // namespace rackpool::tcp
