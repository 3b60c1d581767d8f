// Ends the process with SIGVTALRM if it uses processor time without taking steps. A run that keeps
// taking steps is bounded by ScheduleOptions::max_step_count instead, on any machine.
#pragma once

#include <sys/time.h>

#include <cstdint>

namespace rackpool::simulation {

inline void start_spin_timer(time_t timeout_seconds) {
  const timeval timeout{.tv_sec = timeout_seconds};
  const itimerval timer{.it_interval = timeout, .it_value = timeout};
  setitimer(ITIMER_VIRTUAL, &timer, nullptr);
}

// Restarts the timer at every 65,536th call, if it has been started.
inline void record_step_for_spin_timer() {
  static std::uint16_t call_count = 0;
  if (++call_count != 0) return;
  itimerval timer{};
  getitimer(ITIMER_VIRTUAL, &timer);
  start_spin_timer(timer.it_interval.tv_sec);
}

}  // namespace rackpool::simulation
