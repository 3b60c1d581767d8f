// Memory whose size an image chooses, such as a table or a zstd window.
#pragma once

#include <algorithm>
#include <map>
#include <mutex>
#include <string>
#include <utility>

#include "core/base/errors.h"
#include "services/support/memory_reserve.h"

namespace rackpool::image {

// Each user has kGuaranteedBytes, and a tenant's users share `budget_bytes` for the rest. All
// tenants together have `headroom_bytes` more, which no single one can take. Thread-safe. It must
// outlive its charges.
class MemoryBudget {
 public:
  static constexpr std::uint64_t kGuaranteedBytes = 16 << 20;

  explicit MemoryBudget(std::uint64_t budget_bytes, std::uint64_t headroom_bytes = 0)
      : budget_bytes_(budget_bytes), total_budget_bytes_(budget_bytes + headroom_bytes) {}

  // The memory of one load, merge or refetch.
  class Charge {
   public:
    Charge(MemoryBudget& budget, std::string tenant)
        : budget_(budget), tenant_(std::move(tenant)) {}
    Charge(const Charge&) = delete;
    ~Charge() { std::ignore = set_charge(0); }

    // Sets the memory to `size`, or fails with `full` if the budget does not allow that. Also
    // fails while the process is at its memory limit.
    [[nodiscard]] Status charge_memory(std::uint64_t size) {
      if (!refill_memory_reserve()) return make_system_error("the node is at its memory limit");
      return set_charge(size);
    }

    // As charge_memory, but only the budget can refuse.
    [[nodiscard]] Status set_charge(std::uint64_t size) {
      const std::uint64_t excess_bytes = size - std::min(size, kGuaranteedBytes);
      const std::lock_guard lock(budget_.mutex_);
      // A refused user is about to free its memory, and must not get another one refused.
      budget_.charges_.erase(this);
      if (excess_bytes == 0) return {};
      std::uint64_t tenant_bytes = 0;
      std::uint64_t total_bytes = 0;
      for (const auto& [charge, charged_bytes] : budget_.charges_) {
        total_bytes += charged_bytes;
        if (charge->tenant_ == tenant_) tenant_bytes += charged_bytes;
      }
      const std::uint64_t free_bytes =
          std::min(budget_.budget_bytes_ - tenant_bytes, budget_.total_budget_bytes_ - total_bytes);
      if (excess_bytes > free_bytes) {
        return make_error(
            ErrorCode::full,
            concatenate("the layer needs ", size, " bytes of memory, but other layers leave ",
                        free_bytes, " of the tenant's budget of ", budget_.budget_bytes_));
      }
      budget_.charges_[this] = excess_bytes;
      return {};
    }

    [[nodiscard]] const std::string& get_tenant() const { return tenant_; }

   private:
    MemoryBudget& budget_;
    const std::string tenant_;
  };

 private:
  const std::uint64_t budget_bytes_;
  const std::uint64_t total_budget_bytes_;
  std::mutex mutex_;
  // The bytes above the guarantee. No value is zero.
  std::map<const Charge*, std::uint64_t> charges_;
};

}  // namespace rackpool::image
