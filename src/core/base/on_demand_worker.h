#pragma once

#include "core/base/parallel.h"
#include "core/base/worker.h"

namespace rackpool {

// A Worker of normal priority whose thread starts at the first `wake`. Thread-safe.
class OnDemandWorker {
 public:
  OnDemandWorker(Runtime& runtime, const char* name, std::function<Duration()> step)
      : name_(name), step_(std::move(step)), worker_(runtime) {}

  void wake() {
    const std::lock_guard lock(start_mutex_);
    const auto start_worker = [this] { worker_.start(name_, ThreadPriority::normal, step_); };
    may_start_ = may_start_ && !catch_exceptions(start_worker);
    state_.store(may_start_ ? State::failed : State::started);
    worker_.wake();
  }
  [[nodiscard]] bool has_thread() const { return state_.load() == State::started; }
  // Whether the last `wake` could not create the thread, and so should be repeated.
  [[nodiscard]] bool lacks_thread() const { return state_.load() == State::failed; }

  void stop() {
    {
      const std::lock_guard lock(start_mutex_);
      may_start_ = false;
    }
    worker_.stop();
  }

 private:
  enum class State { initial, failed, started };

  const char* name_;
  std::function<Duration()> step_;
  Mutex start_mutex_;
  bool may_start_ = true;
  std::atomic<State> state_{State::initial};
  Worker worker_;
};

}  // namespace rackpool
