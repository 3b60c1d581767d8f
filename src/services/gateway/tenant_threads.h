// Gives each tenant that has connections event loops of its own. A command that waits, such as for
// space or for a contended key, thus delays no other tenant, and the kernel shares the cores.
#pragma once

#include <future>
#include <thread>

#include "rackpool/node.h"
#include "services/gateway/connection.h"

namespace rackpool::gateway {

using Connections = std::vector<std::unique_ptr<Connection>>;

// A stop waits this long for the loops to release their watches, since the pool may be unreachable.
inline constexpr Duration kStopTimeout = std::chrono::seconds(1);

// What other threads know of an event loop.
struct LoopHandle {
  std::shared_ptr<Tenant> tenant;
  // An eventfd, for new connections and for a stop request.
  FileDescriptor wake_event;
  // With those in `inbox`.
  std::atomic<std::size_t> connection_count{0};
  // Guarded by the mutex of TenantThreads.
  Connections inbox;
  // Set after a stop request, once the loop has released its watches.
  std::promise<void> stop_promise;
  std::jthread thread;
};

// Thread-safe.
class TenantThreads {
 public:
  TenantThreads(Node& node, TenantDirectory& directory, std::size_t max_tenant_thread_count)
      : node_(node), directory_(directory), max_tenant_thread_count_(max_tenant_thread_count) {}
  TenantThreads(const TenantThreads&) = delete;
  // Closes all connections.
  ~TenantThreads();

  [[nodiscard]] Node& get_node() const { return node_; }
  [[nodiscard]] TenantDirectory& get_directory() const { return directory_; }
  [[nodiscard]] std::size_t get_thread_count() const;

  // Passes `connection` to its tenant's loop with the fewest, or closes it for lack of resources.
  void add_connection(std::unique_ptr<Connection> connection);
  // Starts another loop, without connections, unless the tenant is at its limit.
  [[nodiscard]] bool try_add_loop(const std::shared_ptr<Tenant>& tenant);
  [[nodiscard]] Connections take_inbox(LoopHandle& loop);
  // Succeeds if the inbox is empty. The calling loop must then end.
  [[nodiscard]] bool try_retire_loop(LoopHandle& loop);
  // Ends all loops, and waits up to kStopTimeout for them. Call it at most once.
  void stop_loops();

 private:
  using Loops = std::multimap<const Tenant*, std::unique_ptr<LoopHandle>>;

  // The caller holds `mutex_`.
  Result<LoopHandle*> start_loop(const std::shared_ptr<Tenant>& tenant);

  Node& node_;
  TenantDirectory& directory_;
  const std::size_t max_tenant_thread_count_;
  mutable std::mutex mutex_;
  Loops loops_;
  // The next loop that retires joins its thread.
  std::unique_ptr<LoopHandle> retired_loop_;
  bool is_stopping_ = false;
};

}  // namespace rackpool::gateway
