#include "services/gateway/tenant_threads.h"

#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include "core/base/parallel.h"
#include "services/gateway/event_loop.h"

namespace rackpool::gateway {

TenantThreads::~TenantThreads() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  const Loops loops = std::exchange(loops_, {});
  const std::unique_ptr<LoopHandle> retired_loop = std::move(retired_loop_);
  lock.unlock();
}

void TenantThreads::stop_loops() {
  const TimePoint deadline = std::chrono::steady_clock::now() + kStopTimeout;
  std::vector<std::future<void>> stop_futures;
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
    for (const auto& [tenant, loop] : loops_) {
      stop_futures.push_back(loop->stop_promise.get_future());
      loop->thread.request_stop();
    }
  }
  for (const std::future<void>& stop_future : stop_futures) stop_future.wait_until(deadline);
}

std::size_t TenantThreads::get_thread_count() const {
  const std::scoped_lock lock(mutex_);
  return loops_.size();
}

Result<LoopHandle*> TenantThreads::start_loop(const std::shared_ptr<Tenant>& tenant) {
  if (is_stopping_) return make_error(ErrorCode::unavailable, "the gateway is stopping");
  auto handle = std::make_unique<LoopHandle>();
  handle->tenant = tenant;
  RACKPOOL_TRY(EventLoop::start_loop(*this, *handle));
  return loops_.emplace(tenant.get(), std::move(handle))->second.get();
}

void TenantThreads::add_connection(std::unique_ptr<Connection> connection) {
  const std::shared_ptr<Tenant>& tenant = connection->get_client().tenant;
  const std::scoped_lock lock(mutex_);
  const auto [begin, end] = loops_.equal_range(tenant.get());
  const auto least_loaded = std::ranges::min_element(
      begin, end, {}, [](const auto& entry) { return entry.second->connection_count.load(); });
  const Result<LoopHandle*> loop = begin != end ? least_loaded->second.get() : start_loop(tenant);
  if (!loop) {
    ++directory_.get_counters().refused_connection_count;
    return spdlog::warn("the gateway closes a connection: {}", loop.error().describe());
  }
  (*loop)->inbox.push_back(std::move(connection));
  ++(*loop)->connection_count;
  ::eventfd_write((*loop)->wake_event.get(), 1);
}

bool TenantThreads::try_add_loop(const std::shared_ptr<Tenant>& tenant) {
  const std::scoped_lock lock(mutex_);
  return loops_.count(tenant.get()) < max_tenant_thread_count_ && start_loop(tenant);
}

Connections TenantThreads::take_inbox(LoopHandle& loop) {
  const std::scoped_lock lock(mutex_);
  return std::exchange(loop.inbox, {});
}

bool TenantThreads::try_retire_loop(LoopHandle& loop) {
  // It is destroyed after the unlock.
  std::unique_ptr<LoopHandle> previous_loop;
  const std::scoped_lock lock(mutex_);
  if (is_stopping_ || !loop.inbox.empty()) return false;
  const auto entry = std::find_if(loops_.lower_bound(loop.tenant.get()), loops_.end(),
                                  [&](const auto& other) { return other.second.get() == &loop; });
  previous_loop = std::exchange(retired_loop_, std::move(loops_.extract(entry).mapped()));
  return true;
}

}  // namespace rackpool::gateway
