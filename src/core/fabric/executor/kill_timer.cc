#include "core/fabric/executor/kill_timer.h"

#include <csignal>
#include <filesystem>
#include <fstream>

#include "core/base/errors.h"

namespace rackpool {
namespace {

constexpr Duration kRenewalInterval = KillTimer::kMinTimeout / 6;

// A tracer can stop one thread while the others run. Returns false if /proc is not mounted.
bool has_thread_in_tracing_stop() {
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/task", error), end; entry != end;
       entry.increment(error)) {
    std::string status;
    std::getline(std::ifstream(entry->path() / "stat"), status);
    // The state follows the thread's name, which ends at the line's last parenthesis.
    if (const std::size_t name_end = status.rfind(')');
        name_end != std::string::npos && status.compare(name_end, 3, ") t") == 0) {
      return true;
    }
  }
  return false;
}

}  // namespace

Result<std::unique_ptr<KillTimer>> KillTimer::start(Duration timeout) {
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGKILL;
  timer_t timer{};
  if (timer_create(CLOCK_MONOTONIC, &event, &timer) != 0)
    return make_system_error("cannot create the executor's kill timer");
  std::unique_ptr<KillTimer> kill_timer(new KillTimer(timer, std::max(timeout, kMinTimeout)));
  kill_timer->renew_timer();
  kill_timer->renewer_.start("kill-timer", ThreadPriority::kill_timer, [&self = *kill_timer] {
    if (!has_thread_in_tracing_stop()) self.renew_timer();
    return kRenewalInterval;
  });
  return kill_timer;
}

KillTimer::~KillTimer() {
  renewer_.stop();
  timer_delete(timer_);
}

void KillTimer::renew_timer() const {
  const itimerspec expiry{.it_value = {.tv_sec = timeout_.count() / std::nano::den,
                                       .tv_nsec = timeout_.count() % std::nano::den}};
  timer_settime(timer_, 0, &expiry, nullptr);
}

}  // namespace rackpool
