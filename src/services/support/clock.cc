#include "services/support/clock.h"

namespace rackpool {
namespace {

class SystemClock final : public Clock {
 public:
  TimePoint get_time() override { return std::chrono::steady_clock::now(); }
  WallTime get_wall_time() override { return std::chrono::system_clock::now(); }

  bool wait_until(std::condition_variable_any& condition, std::unique_lock<std::mutex>& lock,
                  const std::stop_token& stop_token, TimePoint deadline,
                  const std::function<bool()>& is_ready) override {
    return condition.wait_until(lock, stop_token, deadline, std::cref(is_ready));
  }
};

}  // namespace

bool Clock::sleep_until(TimePoint deadline, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::condition_variable_any condition;
  std::unique_lock lock(mutex);
  wait_until(condition, lock, stop_token, deadline, [] { return false; });
  return !stop_token.stop_requested();
}

Clock& get_system_clock() {
  // Never destroyed, because a detached thread can read it while the process exits.
  static auto* const clock = new SystemClock;
  return *clock;
}

}  // namespace rackpool
