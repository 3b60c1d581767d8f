#pragma once

#include <chrono>
#include <functional>
#include <thread>

#include "rackpool/types.h"

namespace rackpool {

// Polls `condition`, and returns false if it is still false after `timeout`.
[[nodiscard]] inline bool wait_until(const std::function<bool()>& condition,
                                     Duration timeout = std::chrono::seconds(20)) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return true;
}

}  // namespace rackpool
