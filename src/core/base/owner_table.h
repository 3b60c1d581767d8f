// Priority inheritance for a resource that has no mutex, such as a line in write-back or a
// connection. Its owner locks one mutex of this table, and a late real-time waiter blocks on that.
#pragma once

#include <array>
#include <optional>

#include "core/base/priority_inheriting_mutex.h"

namespace rackpool {

// A waiter calls `try_wait_for_owner` once its resource has had no release for this long.
inline constexpr std::chrono::milliseconds kOwnerBoostDelay{20};

// Thread-safe. Owners beyond `kCapacity` have no index, and inherit no priority.
template <std::size_t kCapacity>
class OwnerTable {
 public:
  // It lasts at least as long as the calling thread's ownership, and never blocks.
  class Scope {
   public:
    explicit Scope(OwnerTable& table) : table_(table) {
      const auto first = static_cast<std::size_t>(get_current_thread_id());
      for (std::size_t step = 0; step < kCapacity && !index_; ++step) {
        const std::size_t index = (first + step) % kCapacity;
        if (table.mutexes_[index].try_lock()) index_ = index;
      }
    }
    Scope(const Scope&) = delete;
    ~Scope() {
      if (index_) table_.mutexes_[*index_].unlock();
    }

    [[nodiscard]] std::optional<std::size_t> get_index() const { return index_; }

   private:
    OwnerTable& table_;
    std::optional<std::size_t> index_;
  };

  // Returns false at once unless the caller has real-time priority. Otherwise the owner of
  // `index` has that priority until its Scope ends, or for kTimeout.
  [[nodiscard]] bool try_wait_for_owner(std::size_t index) {
    if (!can_boost_owner()) return false;
    if (mutexes_[index].try_lock_for(kTimeout)) mutexes_[index].unlock();
    return true;
  }

  [[nodiscard]] static bool can_boost_owner() {
#ifdef RACKPOOL_SIMULATION
    return false;
#else
    return has_real_time_priority();
#endif
  }

 private:
  // Another owner may release the resource meanwhile, or have taken the index.
  static constexpr std::chrono::milliseconds kTimeout{5};

  std::array<PriorityInheritingMutex, kCapacity> mutexes_;
};

}  // namespace rackpool
