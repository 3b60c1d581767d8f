#pragma once

#include <algorithm>
#include <array>
#include <cstddef>

namespace rackpool {

// Divides time into steps. Each has lookups, updates and erases in the proportions of their rates,
// so that overload reduces all three alike. Times are in seconds.
struct RateSchedule {
  struct Step {
    std::size_t lookup_count = 0;
    std::size_t update_count = 0;
    std::size_t erase_count = 0;
    bool has_backlog = false;
  };

  void drop_until(double time) { cursor = std::max(cursor, time); }

  // Takes up to about `max_count` of the operations that are due before `time`.
  [[nodiscard]] Step take_step(double time, double max_count) {
    const double backlog = time - cursor;
    const double total_rate = rates[0] + rates[1] + rates[2];
    if (backlog <= 0 || total_rate == 0) return {};
    const double duration = std::min(backlog, max_count / total_rate);
    cursor += duration;
    const auto take_count = [&](std::size_t kind) {
      fractions[kind] += rates[kind] * duration;
      const auto count = static_cast<std::size_t>(fractions[kind]);
      fractions[kind] -= static_cast<double>(count);
      return count;
    };
    return {take_count(0), take_count(1), take_count(2), duration < backlog};
  }

  // Lookups, updates and erases a second.
  std::array<double, 3> rates;
  // Operations that are due before this time have been taken or dropped.
  double cursor = 0;
  // The due part of each kind's next operation. Random initial values spread low rates evenly.
  std::array<double, 3> fractions{};
};

}  // namespace rackpool
