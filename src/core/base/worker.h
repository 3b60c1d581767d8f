#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "core/base/runtime.h"

namespace rackpool {

// A thread that calls a step function repeatedly. Each step returns how long to sleep before the
// next one; `wake` ends that sleep early. `wake` and `is_stopping` are thread-safe.
class Worker {
 public:
  explicit Worker(Runtime& runtime) : runtime_(runtime), event_(runtime) {}
  ~Worker() { stop(); }

  void start(const char* name, ThreadPriority priority, std::function<Duration()> step) {
    thread_ = runtime_.start_thread(name, priority, [this, step = std::move(step)] {
      for (std::uint32_t ticket = event_.get_ticket(); !is_stopping();
           ticket = event_.get_ticket()) {
        const Duration delay = step();
        if (delay > Duration::zero()) event_.wait(ticket, delay);
      }
    });
  }

  void wake() { event_.notify_all(); }
  [[nodiscard]] bool is_stopping() const { return is_stopping_.load(); }

  // Makes the thread exit after the current step. A step may call it.
  void request_stop() {
    is_stopping_.store(true);
    wake();
  }

  // Waits for the current step to return.
  void stop() {
    request_stop();
    thread_.reset();
  }

  // The delay of a step that has nothing to do until `wake`.
  static constexpr Duration kUntilWoken = std::chrono::hours(1);

 private:
  Runtime& runtime_;
  EventCount event_;
  std::atomic<bool> is_stopping_{false};
  std::unique_ptr<Thread> thread_;
};

}  // namespace rackpool
