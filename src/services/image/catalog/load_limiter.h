// Bounds the layer loads or the merges of one node, and with them its memory.
//
// All tenants compete for the shared permits, which a slow registry or a long merge can hold for
// long. So a tenant can also get one reserved permit, for a load with smaller buffers.
#pragma once

#include <condition_variable>
#include <list>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "services/support/memory_budget.h"

namespace rackpool::image {

// Thread-safe. It must outlive its permits.
class LoadLimiter {
 public:
  static constexpr std::size_t kSharedPermitCount = 8;
  static constexpr std::size_t kReservedPermitCount = 56;

  explicit LoadLimiter(std::uint64_t memory_budget_bytes = 0,
                       std::uint64_t memory_headroom_bytes = 0)
      : memory_budget_(memory_budget_bytes, memory_headroom_bytes) {}

  class Permit : public MemoryBudget::Charge {
   public:
    Permit(const Permit&) = delete;
    ~Permit();

    [[nodiscard]] bool is_shared() const { return is_shared_; }

   private:
    friend class LoadLimiter;
    Permit(LoadLimiter& limiter, std::string tenant, bool is_shared)
        : Charge(limiter.memory_budget_, std::move(tenant)),
          limiter_(limiter),
          is_shared_(is_shared) {}

    LoadLimiter& limiter_;
    const bool is_shared_;
  };

  // Returns null if no permit is free for `tenant`, which is not empty.
  [[nodiscard]] std::unique_ptr<Permit> try_acquire(const std::string& tenant);
  // Returns null after a timeout that grows with the number of waiters, so that the caller can look
  // for another node's load.
  [[nodiscard]] std::unique_ptr<Permit> wait_for_permit(const std::string& tenant,
                                                        const std::stop_token& stop_token);
  // Returns how many shared permits are in use.
  [[nodiscard]] std::size_t get_shared_count() {
    const std::lock_guard lock(mutex_);
    return shared_count_;
  }

 private:
  struct Waiter {
    const std::string& tenant;
    std::unique_ptr<Permit> permit;
    std::condition_variable_any granted;
  };

  // Requires `mutex_`.
  [[nodiscard]] std::unique_ptr<Permit> take_permit(const std::string& tenant);

  MemoryBudget memory_budget_;
  std::mutex mutex_;
  std::size_t shared_count_ = 0;
  std::set<std::string> reserving_tenants_;
  std::list<Waiter> waiters_;
};

}  // namespace rackpool::image
