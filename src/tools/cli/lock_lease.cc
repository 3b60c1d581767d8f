#include "tools/cli/lock_lease.h"

#include <poll.h>

#include <csignal>

#include "core/base/checked_optional.h"
#include "core/base/errors.h"

namespace rackpool::cli {
namespace {

// In percent of an extension. By default they are 0.1 s, 1.2 s and 1.29 s of 1.5 s. The last part
// is for the kernel to kill the processes, and for clocks that run at different rates.
constexpr int kRenewalPercent = 7;
constexpr int kExpiryPercent = 80;
constexpr int kKillPercent = 86;
constexpr Duration kPausePollInterval = std::chrono::milliseconds(10);

Duration get_boot_time() {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

Status LockLease::start() {
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGKILL;
  if (::timer_create(CLOCK_BOOTTIME, &event, &timer_) != 0)
    return make_system_error("cannot create a timer");
  // A reply that a busy node sends late would expire before the command has started.
  while (expiry_time_ - get_boot_time() <= (expiry_time_ - next_request_time_) / 2) {
    RACKPOOL_TRY(request_extension());
    while (pending_request_time_) RACKPOOL_TRY(receive_frame());
  }
  set_timer(kill_time_);
  return {};
}

Duration LockLease::get_renewal_delay() const {
  return (pending_request_time_ ? expiry_time_ : next_request_time_) - get_boot_time();
}

Status LockLease::renew(const std::function<bool()>& is_paused) {
  return status_ = exchange_messages(is_paused);
}

Status LockLease::exchange_messages(const std::function<bool()>& is_paused) {
  while (daemon::wait_for_events(get_descriptor(), POLLIN, {})) {
    RACKPOOL_TRY(receive_frame());
    set_timer(kill_time_);
  }
  if (get_renewal_delay() > Duration{}) return {};
  if (pending_request_time_)
    return make_error(ErrorCode::unavailable, "the node did not extend it in time");
  if (!is_paused()) return request_extension();
  const Duration now = get_boot_time();
  if (now >= expiry_time_) return make_error(ErrorCode::unavailable, "this process was paused");
  next_request_time_ = std::min(now + kPausePollInterval, expiry_time_);
  return {};
}

Status LockLease::release() {
  set_timer({});
  if (!status_) {
    // A node that is leaving waits for this.
    std::ignore = client_.start_request({{"operation", "unlock"}});
    return status_;
  }
  while (pending_request_time_) RACKPOOL_TRY(receive_frame());
  RACKPOOL_TRY(client_.send_request({{"operation", "unlock"}}));
  return {};
}

Status LockLease::request_extension() {
  pending_request_time_ = get_boot_time();
  return client_.start_request({{"operation", "extend"}});
}

Status LockLease::receive_frame() {
  RACKPOOL_ASSIGN(reply, client_.receive_result_if_ready());
  if (!reply.has_value() || !pending_request_time_) return {};
  const Duration start = get_checked(std::exchange(pending_request_time_, std::nullopt));
  const Duration extension(reply->at("extension_ns").get<std::int64_t>());
  next_request_time_ = start + extension * kRenewalPercent / 100;
  expiry_time_ = start + extension * kExpiryPercent / 100;
  kill_time_ = start + extension * kKillPercent / 100;
  return {};
}

void LockLease::set_timer(Duration time) {
  const itimerspec setting{
      .it_value = {time.count() / std::nano::den, time.count() % std::nano::den}};
  ::timer_settime(timer_, TIMER_ABSTIME, &setting, nullptr);
}

}  // namespace rackpool::cli
