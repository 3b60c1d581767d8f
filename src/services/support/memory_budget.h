// Memory whose size an image chooses, such as a table or a zstd window.
#pragma once

#include <algorithm>
#include <mutex>
#include <utility>

#include "core/base/errors.h"
#include "services/support/memory_reserve.h"

namespace rackpool::image {

// Each user has kGuaranteedBytes, and all share the budget for the rest. Thread-safe. It must
// outlive its charges.
class MemoryBudget {
 public:
  static constexpr std::uint64_t kGuaranteedBytes = 16 << 20;

  explicit MemoryBudget(std::uint64_t budget_bytes) : budget_bytes_(budget_bytes) {}

  // The memory of one load or refetch.
  class Charge {
   public:
    explicit Charge(MemoryBudget& budget) : budget_(budget) {}
    Charge(const Charge&) = delete;
    ~Charge() { std::ignore = set_charge(0); }

    // Sets the memory to `size`, or fails with `full` if the budget does not allow that. Also
    // fails while the process is at its memory limit.
    [[nodiscard]] Status charge_memory(std::uint64_t size) {
      if (!refill_memory_reserve()) return make_system_error("the node is at its memory limit");
      return set_charge(size);
    }

   private:
    Status set_charge(std::uint64_t size) {
      const std::uint64_t excess_bytes = size - std::min(size, kGuaranteedBytes);
      const std::lock_guard lock(budget_.mutex_);
      // A refused user is about to free its memory, and must not get another one refused.
      budget_.charged_bytes_ -= std::exchange(charged_bytes_, 0);
      if (budget_.charged_bytes_ + excess_bytes > budget_.budget_bytes_) {
        return make_error(
            ErrorCode::full,
            concatenate("the layer needs ", size, " bytes of memory, but other layers use ",
                        budget_.charged_bytes_, " of the node's budget of ",
                        budget_.budget_bytes_));
      }
      budget_.charged_bytes_ += charged_bytes_ = excess_bytes;
      return {};
    }

    MemoryBudget& budget_;
    std::uint64_t charged_bytes_ = 0;
  };

 private:
  const std::uint64_t budget_bytes_;
  std::mutex mutex_;
  std::uint64_t charged_bytes_ = 0;
};

}  // namespace rackpool::image
