// The thread that takes saved objects out of the node's fault box. It sleeps while the node neither
// writes nor unlinks.
#pragma once

#include "core/base/worker.h"
#include "core/layout/layout.h"

namespace rackpool {

struct Member;

// An object is sealed by the first sealing that begins after its flush. The promise is 100 ms, so
// this leaves twice as long again for the sealing itself.
[[nodiscard]] inline Duration get_sealing_interval(const Layout& layout) {
  return std::min<Duration>(layout.parameters.renew_deadline / 10, std::chrono::milliseconds(32));
}

class SealingJob {
 public:
  explicit SealingJob(Member& member);

  void start();
  void stop() { worker_.stop(); }
  // Thread-safe. The heap needs sealing.
  void wake() { worker_.wake(); }
  // Thread-safe. Seals without waiting for the end of the interval, which reports the garbage.
  void request_sealing();
  // For the job's thread, or after `stop`.
  void seal_heap(bool closes_all);

 private:
  Duration run_step();

  Member& member_;
  std::atomic<bool> is_requested_{false};
  std::optional<TimePoint> next_time_;
  Worker worker_;
};

}  // namespace rackpool
