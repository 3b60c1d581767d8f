// The endpoint of one device, whose name can move to another IP address. A waiting node connects to
// a failed device again and again, so it must not wait for a slow name server each time.
#pragma once

#include <future>

#include "core/base/runtime.h"
#include "core/fabric/transport/tcp/endpoint.h"

namespace rackpool::tcp {

// Thread-safe.
class EndpointCache {
 public:
  // Waits for the resolution of `address`, unless the previous call had the same one and succeeded.
  // In that case, an old result is refreshed on another thread. It stays valid if that fails.
  [[nodiscard]] Result<Endpoint> find_endpoint(const std::string& address);

 private:
  Mutex mutex_;
  // Empty until a resolution has succeeded.
  std::string address_;
  Endpoint endpoint_;
  TimePoint refresh_time_;
  std::shared_future<Result<Endpoint>> refresh_;
};

}  // namespace rackpool::tcp
