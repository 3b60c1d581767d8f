#include "core/membership/pool_clock.h"

#include "core/base/errors.h"
#include "core/membership/membership.h"

namespace rackpool {
namespace {

using namespace std::chrono_literals;
using std::chrono::milliseconds;

constexpr Duration kSignalInterval = 1s;

ExpiryTime to_expiry_time(milliseconds time) {
  return ExpiryTime{static_cast<std::uint64_t>(time.count())};
}
ExpiryTime round_time_up(Duration time) {
  return to_expiry_time(std::chrono::ceil<milliseconds>(time));
}
}  // namespace

ExpiryTime round_time_down(Duration time) {
  return to_expiry_time(std::chrono::floor<milliseconds>(time));
}

tl::unexpected<Error> PoolClock::make_missing_clock_error() {
  return make_error(ErrorCode::unavailable,
                    "expiry needs the pool's time, but the serving pool process is of release "
                    "0.3.0; upgrade and restart rackpool-pool on every machine");
}

Result<Duration> PoolClock::request_time() {
  const Duration start_time = runtime_.get_uptime();
  WordOperation operation = make_time_advance(layout_.pool_time);
  port_.execute({&operation, 1});
  if (operation.result == kAllOnes || !port_.confirm_round_trips()) return make_fenced_error(port_);
  if (operation.result == 0) return make_missing_clock_error();
  const Duration time(static_cast<std::int64_t>(operation.result));
  confirmed_time_.raise_to(to_integer(round_time_down(time)));
  lower_offset_.store(time - runtime_.get_uptime(), std::memory_order_relaxed);
  upper_offset_.store(time - start_time, std::memory_order_relaxed);
  sample_deadline_.store(start_time + kMaxSampleAge, std::memory_order_release);
  // A restore by 0.3.0 has cleared the signal.
  if (signals_.get_value(Signal::expiry) == 0) signals_.raise_with_next_poll(Signal::expiry);
  return time;
}

ExpiryTime PoolClock::add_time_to_live(Duration time, Duration time_to_live) {
  if (time >= next_signal_time_.load()) {
    next_signal_time_.store(time + kSignalInterval);
    signals_.raise_with_next_poll(Signal::expiry);
  }
  return ExpiryTime{to_integer(round_time_up(time + time_to_live % 1ms)) +
                    static_cast<std::uint64_t>(time_to_live / 1ms)};
}

Result<ExpiryTime> PoolClock::compute_expiry(Duration time_to_live) {
  if (RACKPOOL_MUTANT(compute_expiry_from_estimate)) return estimate_expiry(time_to_live);
  RACKPOOL_ASSIGN(time, request_time());
  return add_time_to_live(time, time_to_live);
}

Result<ExpiryTime> PoolClock::estimate_expiry(Duration time_to_live) {
  RACKPOOL_ASSIGN(bounds, estimate_time());
  return add_time_to_live(bounds.upper, time_to_live);
}

PoolClock::Bounds PoolClock::get_bounds() const {
  const Duration now = runtime_.get_uptime();
  return {now + lower_offset_.load(), now + upper_offset_.load()};
}

Result<PoolClock::Bounds> PoolClock::estimate_time() {
  if (runtime_.get_uptime() >= sample_deadline_.load()) RACKPOOL_TRY(request_time());
  return get_bounds();
}

Duration PoolClock::get_time_to_live(ExpiryTime expiry) {
  if (expiry == ExpiryTime::never) return Duration::max();
  if (!estimate_time() && sample_deadline_.load() == Duration{}) return Duration::zero();
  const std::uint64_t now = to_integer(round_time_up(get_bounds().upper));
  return milliseconds(
      std::min<std::uint64_t>(std::max(to_integer(expiry), now) - now, Duration::max() / 1ms));
}

ExpiryTime PoolClock::get_upper_bound() const {
  const Duration now = runtime_.get_uptime();
  if (now >= sample_deadline_.load()) return ExpiryTime{UINT64_MAX};
  return round_time_down(now + upper_offset_.load());
}

Result<ExpiryTime> PoolClock::confirm_time(ExpiryTime time) {
  if (RACKPOOL_MUTANT(expire_by_estimate) && to_integer(get_upper_bound()) != UINT64_MAX)
    return std::max(get_upper_bound(), ExpiryTime{confirmed_time_.get_value()});
  if (confirmed_time_.get_value() < to_integer(time)) RACKPOOL_TRY(request_time());
  return ExpiryTime{confirmed_time_.get_value()};
}

std::optional<bool> PoolClock::has_expired(ExpiryTime expiry) {
  if (expiry == ExpiryTime::never) return false;
  const Result<ExpiryTime> time = confirm_expiries(std::array{expiry}, std::identity{});
  if (has_error(time, ErrorCode::unavailable)) return std::nullopt;
  if (!time) port_.detach();
  return time && expiry <= *time;
}

}  // namespace rackpool
