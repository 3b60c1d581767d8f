// Bounds how long a silent link blocks the users of pages, whatever the lease is.
//
// A blocked access returns only when the port detaches, which it does by itself after a lease.
// Pages have another source, so a node that waits for any detaches sooner, and rejoins later. That
// is always safe, but ends the node's locks. A node that waits for no page keeps its whole lease.
#pragma once

#include <atomic>
#include <thread>

#include "rackpool/node.h"

namespace rackpool::page_cache {

// Thread-safe. `node` must outlive it.
class LinkWatchdog {
 public:
  // Exists while a thread accesses the pool for a caller that waits.
  class Scope {
   public:
    explicit Scope(LinkWatchdog& watchdog) : count_(watchdog.scope_count_) { ++count_; }
    Scope(const Scope&) = delete;
    ~Scope() { --count_; }

   private:
    std::atomic<std::uint32_t>& count_;
  };

  // Throws std::system_error at the thread limit.
  explicit LinkWatchdog(Node& node);

 private:
  void watch_link(const std::stop_token& stop_token);

  Node& node_;
  std::atomic<std::uint32_t> scope_count_{0};
  std::jthread thread_;
};

}  // namespace rackpool::page_cache
