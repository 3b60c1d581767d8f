// Lets the waiter for a mutex tell slow holders from a stalled one.
#pragma once

#include <atomic>
#include <cstdint>

namespace rackpool {

class ProgressCounter {
 public:
  // Only the holder of the mutex calls it.
  void increment_count() { count_.store(get_count() + 1, std::memory_order_relaxed); }
  [[nodiscard]] std::uint64_t get_count() const { return count_.load(std::memory_order_relaxed); }

 private:
  std::atomic<std::uint64_t> count_{0};
};

}  // namespace rackpool
