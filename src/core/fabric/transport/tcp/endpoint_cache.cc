#include "core/fabric/transport/tcp/endpoint_cache.h"

#include <thread>

#include "core/base/errors.h"
#include "core/fabric/transport/tcp/message_stream.h"

namespace rackpool::tcp {
namespace {

constexpr Duration kRefreshInterval = std::chrono::milliseconds(250);
// A prompt answer thus applies to the connection that has caused the refresh.
constexpr Duration kMaxRefreshWait = std::chrono::milliseconds(10);

// The thread is detached, because a resolution cannot be cancelled, and must not delay a `leave`.
std::shared_future<Result<Endpoint>> start_resolution(const std::string& address) {
  std::packaged_task<Result<Endpoint>()> task([address] { return resolve_endpoint(address); });
  std::shared_future<Result<Endpoint>> future = task.get_future();
  try {
    std::thread(std::move(task)).detach();
  } catch (const std::system_error&) {
    return {};
  }
  return future;
}

bool is_numeric_address(const std::string& address) {
  return address.starts_with('[') || address.find_first_not_of("0123456789.:") == std::string::npos;
}

}  // namespace

Result<Endpoint> EndpointCache::load_endpoint(const std::string& address) {
  Result<Endpoint> endpoint = resolve_endpoint(address);
  const std::scoped_lock lock(mutex_);
  address_ = address;
  endpoint_ = endpoint;
  refresh_ = {};
  refresh_time_ = endpoint && is_numeric_address(address)
                      ? TimePoint::max()
                      : get_system_runtime().get_time() + kRefreshInterval;
  return endpoint;
}

Result<Endpoint> EndpointCache::find_endpoint(const std::string& address) {
  std::unique_lock lock(mutex_);
  const TimePoint now = get_system_runtime().get_time();
  if (address != address_) {
    if (is_numeric_address(address)) {
      lock.unlock();
      return load_endpoint(address);
    }
    address_ = address;
    endpoint_ = make_error(ErrorCode::io_error, concatenate(address, " has not been resolved yet"));
    refresh_ = {};
    refresh_time_ = now;
  }
  const auto take_result = [&] {
    if (!refresh_.valid() || refresh_.wait_for(Duration()) != std::future_status::ready) return;
    Result<Endpoint> endpoint = std::exchange(refresh_, {}).get();
    if (endpoint || !endpoint_) endpoint_ = std::move(endpoint);
  };
  take_result();
  if (refresh_.valid() || now < refresh_time_) return endpoint_;
  refresh_time_ = now + kRefreshInterval;
  const std::shared_future<Result<Endpoint>> refresh = refresh_ = start_resolution(address);
  lock.unlock();
  if (refresh.valid()) refresh.wait_for(kMaxRefreshWait);
  lock.lock();
  take_result();
  return endpoint_;
}

}  // namespace rackpool::tcp
