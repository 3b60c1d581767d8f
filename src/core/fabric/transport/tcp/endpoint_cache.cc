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

}  // namespace

Result<Endpoint> EndpointCache::find_endpoint(const std::string& address) {
  std::unique_lock lock(mutex_);
  const TimePoint now = get_system_runtime().get_time();
  if (address != address_) {
    lock.unlock();
    RACKPOOL_ASSIGN(endpoint, resolve_endpoint(address));
    lock.lock();
    address_ = address;
    endpoint_ = endpoint;
    refresh_ = {};
    const bool is_numeric = concatenate(endpoint) == address;
    refresh_time_ = is_numeric ? TimePoint::max() : now + kRefreshInterval;
    return endpoint;
  }
  const auto take_result = [&] {
    if (!refresh_.valid() || refresh_.wait_for(Duration()) != std::future_status::ready) return;
    endpoint_ = std::exchange(refresh_, {}).get().value_or(endpoint_);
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
