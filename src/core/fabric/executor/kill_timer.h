// Ends a paused executor, so that a successor can take its locks. No other process may replace an
// executor that still exists, because that one would resume its stores.
//
// A thread that never accesses the pool renews a kernel timer whose expiry sends SIGKILL. That also
// ends a stopped or frozen process. An executor that waits for a disk is not killed, since its
// successor would wait as long. Linux drops the signal for the init process of a pid namespace.
#pragma once

#include <ctime>
#include <memory>

#include "core/base/worker.h"
#include "rackpool/result.h"

namespace rackpool {

class KillTimer {
 public:
  static constexpr Duration kMinTimeout = std::chrono::milliseconds(250);

  // Kills the calling process once it, or one of its threads, has been paused for `timeout`. Throws
  // if it cannot start its thread.
  [[nodiscard]] static Result<std::unique_ptr<KillTimer>> start(Duration timeout = kMinTimeout);
  KillTimer(const KillTimer&) = delete;
  KillTimer& operator=(const KillTimer&) = delete;
  ~KillTimer();

 private:
  KillTimer(timer_t timer, Duration timeout) : timer_(timer), timeout_(timeout) {}

  void renew_timer() const;

  timer_t timer_;
  Duration timeout_;
  Worker renewer_{get_system_runtime()};
};

}  // namespace rackpool
