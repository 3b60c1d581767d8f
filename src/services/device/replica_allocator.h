// Passes the allocation of a replica, whose duration grows with the pool, from the controller's
// thread to another one.
#pragma once

#include <condition_variable>
#include <functional>

#include "core/fabric/shard/shard_server.h"
#include "services/device/map_planner.h"

namespace rackpool::device {

// Thread-safe. It has at most one requested allocation.
class ReplicaAllocator {
 public:
  using MemoryResult = Result<std::unique_ptr<shard::ReplicaMemory>>;
  // It may fail early after a stop request.
  using Allocate = std::function<MemoryResult(const ReplicaPlan&, ReplicaId, std::stop_token)>;
  using Consume = std::function<Status(ReplicaId, std::unique_ptr<shard::ReplicaMemory>)>;

  // Requests the memory of `plan`, and cancels the request for any other plan. Returns whether that
  // allocation has ended within `timeout`.
  [[nodiscard]] bool request_memory(const std::optional<ReplicaPlan>& plan, Duration timeout);
  // Ends a request for which `request_memory` has returned true, on the same thread.
  [[nodiscard]] Result<ReplicaId> take_memory(const Consume& consume);

  // Waits at most `timeout` for a new request, and executes it. One thread calls it.
  void run_request(const Allocate& allocate, Duration timeout, const std::stop_token& stop);
  // Returns the replica whose memory is allocated, until `consume` has returned.
  [[nodiscard]] std::optional<ReplicaReport> find_allocated_replica() const;

 private:
  struct Request {
    const ReplicaPlan plan;
    const ReplicaId replica{get_system_runtime().get_random() | 1};
    std::stop_source cancellation;
    // Set once, under `mutex_`.
    std::optional<MemoryResult> result;
  };

  mutable std::mutex mutex_;
  std::condition_variable_any condition_;
  std::shared_ptr<Request> request_;
};

}  // namespace rackpool::device
