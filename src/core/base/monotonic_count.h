#pragma once

#include <atomic>
#include <cstdint>

namespace rackpool {

// The highest known value of a count that never falls. It caches a word of the pool, so an object
// that is otherwise constant may raise it. Thread-safe, except for the assignment.
class MonotonicCount {
 public:
  MonotonicCount() = default;
  explicit MonotonicCount(std::uint64_t value) : value_(value) {}
  MonotonicCount(const MonotonicCount& other) : value_(other.get_value()) {}
  MonotonicCount& operator=(const MonotonicCount& other) {
    value_.store(other.get_value());
    return *this;
  }

  [[nodiscard]] std::uint64_t get_value() const { return value_.load(std::memory_order_relaxed); }
  void raise_to(std::uint64_t value) const {
    for (std::uint64_t current = get_value(); current < value;) {
      if (value_.compare_exchange_weak(current, value)) return;
    }
  }

 private:
  mutable std::atomic<std::uint64_t> value_{0};
};

}  // namespace rackpool
