#include "services/device/replica_allocator.h"

#include "core/base/checked_optional.h"
#include "core/base/errors.h"

namespace rackpool::device {

bool ReplicaAllocator::request_memory(const std::optional<ReplicaPlan>& plan, Duration timeout) {
  std::unique_lock lock(mutex_);
  if (request_ && request_->plan != plan)
    std::exchange(request_, nullptr)->cancellation.request_stop();
  if (!plan) return false;
  if (request_) return request_->result.has_value();
  request_ = std::make_shared<Request>(Request{*plan});
  condition_.notify_all();
  return condition_.wait_for(lock, timeout, [this] { return request_->result.has_value(); });
}

Result<ReplicaId> ReplicaAllocator::take_memory(const Consume& consume) {
  const std::lock_guard lock(mutex_);
  const std::shared_ptr<Request> request = std::exchange(request_, nullptr);
  RACKPOOL_ASSERT(request != nullptr);
  RACKPOOL_ASSIGN(memory, std::move(get_checked(request->result)));
  RACKPOOL_TRY(consume(request->replica, std::move(memory)));
  return request->replica;
}

void ReplicaAllocator::run_request(const Allocate& allocate, Duration timeout,
                                   const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  if (!condition_.wait_for(lock, stop, timeout, [this] { return request_ && !request_->result; }))
    return;
  const std::shared_ptr<Request> request = request_;
  lock.unlock();
  const std::stop_callback cancel_on_stop(stop, [&] { request->cancellation.request_stop(); });
  MemoryResult result =
      allocate(request->plan, request->replica, request->cancellation.get_token());
  if (request->cancellation.stop_requested()) return;
  lock.lock();
  request->result = std::move(result);
  condition_.notify_all();
}

std::optional<ReplicaReport> ReplicaAllocator::find_allocated_replica() const {
  const std::lock_guard lock(mutex_);
  if (!request_ || !request_->result || !get_checked(request_->result)) return std::nullopt;
  return ReplicaReport{request_->plan.shard, request_->replica};
}

}  // namespace rackpool::device
