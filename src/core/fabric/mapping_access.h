// Hazard pointers for the mappings of a link, so that they can be unmapped while sessions still own
// the link. A scope costs two plain stores; `is_mapping_in_use` pays for the memory barrier.
#pragma once

#include <atomic>

#include "core/fabric/geometry.h"

namespace rackpool {

class Link;

// A thread opens a scope, then checks that `link` still has its mappings, and only then uses them.
// Nested scopes name the same link.
class MappingAccessScope {
 public:
  MappingAccessScope(const MappingAccessScope&) = delete;
#ifdef RACKPOOL_SIMULATION
  // Simulated threads share one system thread, and simulated links have no mappings.
  explicit MappingAccessScope(const Link& /*link*/) {}
#else
  explicit MappingAccessScope(const Link& link)
      : slot_(get_thread_slot()), outer_link_(slot_.link.load(std::memory_order_relaxed)) {
    slot_.link.store(&link, std::memory_order_release);
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }
  ~MappingAccessScope() { slot_.link.store(outer_link_, std::memory_order_release); }
#endif

  // Allocates what the calling thread's first scope would.
  static void register_thread() { get_thread_slot(); }
  // If it returns false, every later scope of `link` sees the caller's earlier stores.
  [[nodiscard]] static bool is_mapping_in_use(const Link& link);

 private:
  // Never freed. A later thread reuses the slot of one that has exited.
  struct alignas(kLineBytes) Slot {
    std::atomic<const Link*> link{nullptr};
    std::atomic<bool> is_claimed{true};
    Slot* next = nullptr;
  };

  static Slot& get_thread_slot() { return thread_slot != nullptr ? *thread_slot : claim_slot(); }
  [[gnu::cold]] static Slot& claim_slot();

  static inline constinit std::atomic<Slot*> first_slot{nullptr};
  static inline constinit thread_local Slot* thread_slot = nullptr;
#ifndef RACKPOOL_SIMULATION
  Slot& slot_;
  const Link* outer_link_;
#endif
};

}  // namespace rackpool
