// The client's side of a lock that a daemon holds for it.
//
// The client asks for extensions. Each keeps other holders out for a known time from the moment of
// the request, whatever happens to the node. A kernel timer sends SIGKILL to this process before
// that time ends, which works even if the process is stopped.
#pragma once

#include <ctime>
#include <functional>
#include <optional>

#include "services/daemon/client.h"

namespace rackpool::cli {

class LockLease {
 public:
  // `client` has just acquired the lock.
  explicit LockLease(daemon::Client& client) : client_(client) {}

  // Waits for the first extension and starts the timer.
  [[nodiscard]] Status start();
  // Call `renew` when the descriptor is readable, or after the delay. It fails if the lock is lost
  // or is about to be. It asks for no extension while `is_paused` returns true.
  [[nodiscard]] int get_descriptor() const { return client_.get_descriptor(); }
  [[nodiscard]] Duration get_renewal_delay() const;
  [[nodiscard]] Status renew(const std::function<bool()>& is_paused);
  // Stops the timer and unlocks. After a failure of `renew`, it returns that error.
  [[nodiscard]] Status release();

 private:
  [[nodiscard]] Status exchange_messages(const std::function<bool()>& is_paused);
  [[nodiscard]] Status request_extension();
  [[nodiscard]] Status receive_frame();
  // Zero stops the timer.
  void set_timer(Duration time);

  daemon::Client& client_;
  timer_t timer_{};
  Status status_;
  // Times are on CLOCK_BOOTTIME, which also counts a suspension of the machine.
  std::optional<Duration> pending_request_time_;
  Duration next_request_time_{};
  Duration expiry_time_{};
  Duration kill_time_{};
};

}  // namespace rackpool::cli
