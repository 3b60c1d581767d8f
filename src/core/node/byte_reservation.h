// A share of the node's SectionByteBudget, for calls whose number of threads has no bound. The
// budget was measured with the threads of a moment ago, and many more may begin a section at once.
#pragma once

#include <algorithm>

#include "core/node/section_byte_budget.h"

namespace rackpool {

// For local variables only.
class ByteReservation {
 public:
  // Adds up to `max_bytes` to the node's `total_bytes`, which stays within twice the budget.
  ByteReservation(SectionByteBudget& budget, std::atomic<std::size_t>& total_bytes,
                  std::size_t max_bytes, TimePoint now)
      : budget_(budget), total_bytes_(total_bytes), other_bytes_(total_bytes.load()) {
    const std::size_t budget_bytes = budget.get_bytes(now);
    const std::size_t max_total_bytes = kBudgetsPerNode * budget_bytes;
    do {
      bytes_ = std::min(
          {max_bytes, budget_bytes, max_total_bytes - std::min(other_bytes_, max_total_bytes)});
    } while (!total_bytes.compare_exchange_weak(other_bytes_, other_bytes_ + bytes_));
  }
  ByteReservation(const ByteReservation&) = delete;
  ~ByteReservation() { total_bytes_ -= bytes_; }

  // It may be zero, so the caller needs a minimum of its own.
  [[nodiscard]] std::size_t get_bytes() const { return bytes_; }
  // As in SectionByteBudget, but the section also counts as full if the node's total was.
  void record_section(std::size_t byte_count, TimePoint start_time, TimePoint end_time) const {
    budget_.record_section(std::max(byte_count, (other_bytes_ + byte_count) / kBudgetsPerNode),
                           start_time, end_time);
  }

 private:
  static constexpr std::size_t kBudgetsPerNode = 2;

  SectionByteBudget& budget_;
  std::atomic<std::size_t>& total_bytes_;
  // Of the earlier reservations.
  std::size_t other_bytes_;
  std::size_t bytes_ = 0;
};

}  // namespace rackpool
