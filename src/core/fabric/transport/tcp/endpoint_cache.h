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
  // Resolves `address` on the calling thread, which must hold no lease, and stores the result.
  [[nodiscard]] Result<Endpoint> load_endpoint(const std::string& address);
  // Resolves a name on another thread, and fails until one resolution of `address` has succeeded.
  // An old result stays valid if its refresh fails.
  [[nodiscard]] Result<Endpoint> find_endpoint(const std::string& address);

 private:
  Mutex mutex_;
  std::string address_;
  Result<Endpoint> endpoint_;
  TimePoint refresh_time_;
  std::shared_future<Result<Endpoint>> refresh_;
};

}  // namespace rackpool::tcp
