#include "base/backoff.h"
#include "base/errors.h"
#include "node/access.h"
#include "node/lock_state.h"
#include "node/session_state.h"

namespace rackpool {

namespace {

using namespace std::chrono_literals;
using Outcome = LockTable::Attempt::Outcome;

// Sleeps until the first waiter's next attempt. Until it starves, only one release wakes it: under
// contention the releasing thread has the lock again by then, and has paid for the wake-up.
class Poller {
 public:
  Poller(Member& member, LockQueue::Waiter& waiter)
      : member_(member),
        waiter_(waiter),
        tick_(member.layout.parameters.tick_interval),
        backoff_(member.runtime, std::min<Duration>(20us, tick_), tick_) {}

  void sleep(std::uint32_t ticket, Duration limit) {
    const Duration delay = std::min(limit, backoff_.get_next_delay() + get_rate_limit_delay());
    if (sleep_duration_ >= tick_ / 4) waiter_.mark_starving();
    sleep_duration_ += delay;
    if (was_woken_ && !waiter_.is_starving()) return member_.runtime.sleep_for(delay);
    waiter_.get_event().wait(ticket, delay);
    was_woken_ = waiter_.get_event().get_ticket() != ticket;
  }
  void back_off() { backoff_.sleep(); }

 private:
  // Limits the node to about kPollsPerTick, but notices a release well within the lease.
  [[nodiscard]] Duration get_rate_limit_delay() const {
    constexpr std::int64_t kPollsPerTick = 16;
    const auto lock_count = static_cast<std::int64_t>(member_.lock_queue.count_polled_locks());
    return std::min(tick_ * (lock_count / kPollsPerTick),
                    member_.layout.parameters.renew_deadline / 8);
  }

  Member& member_;
  LockQueue::Waiter& waiter_;
  Duration tick_;
  Backoff backoff_;
  Duration sleep_duration_{};
  bool was_woken_ = false;
};

Result<LockEntry> wait_for_lock(Member& member, std::uint64_t name_hash, Duration timeout,
                                const std::stop_token& stop_token) {
  if (!member.lock_queue.has_starving_waiter(name_hash)) {
    const LockTable::Attempt attempt = member.locks.try_acquire(name_hash);
    if (attempt.outcome == Outcome::acquired) return attempt.entry;
  }
  const TimePoint deadline = add_saturating(member.runtime.get_time(), timeout);
  LockQueue::Waiter waiter(member.lock_queue, name_hash);
  Poller poller(member, waiter);
  const std::stop_callback on_stop(stop_token, [&] { waiter.get_event().notify_all(); });
  while (true) {
    const std::uint32_t ticket = waiter.get_event().get_ticket();
    const bool is_first = waiter.is_first();
    const Duration remaining =
        stop_token.stop_requested() ? Duration{} : deadline - member.runtime.get_time();
    // A waiter never times out without an attempt of its own.
    Outcome outcome = Outcome::held;
    if (is_first || remaining <= Duration{}) {
      const LockTable::Attempt attempt = member.locks.try_acquire(name_hash);
      if (attempt.outcome == Outcome::acquired) return attempt.entry;
      outcome = attempt.outcome;
    }
    RACKPOOL_TRY(member.check_attached());
    if (outcome == Outcome::table_full) {
      return make_error(ErrorCode::full, concatenate("the lock table is full (lock_capacity is ",
                                                     member.layout.parameters.lock_capacity, ")"));
    }
    if (outcome == Outcome::contended) {
      poller.back_off();
    } else if (remaining <= Duration{}) {
      return make_error(ErrorCode::timeout, "the lock is held by another thread");
    } else if (is_first) {
      poller.sleep(ticket, remaining);
      member.membership.get_pacer().yield_to_leases(remaining);
    } else {
      waiter.get_event().wait(ticket, remaining);
    }
  }
}

tl::unexpected<Error> make_released_error() {
  return make_error(ErrorCode::invalid_argument, "the lock has been released");
}

}  // namespace

Result<std::unique_ptr<detail::LockState>> detail::LockState::acquire(
    Session& session, Key name, Duration timeout, const std::stop_token& stop_token) {
  RACKPOOL_TRY(check_key(ObjectKind::value, name));
  SessionState& session_state = Access::get_state(session);
  Member& member = session_state.get_member();
  member.port.register_thread();
  // A wait inside a read section would get the node fenced.
  if (session_state.get_sections().is_open() || timeout < Duration{}) timeout = {};
  const std::uint64_t name_hash = member.locks.hash_name(name);
  const PoolOffset counter = member.layout.lock_tokens + name_hash % kTokenStripeCount * kLineBytes;
  const std::uint64_t early_token =
      RACKPOOL_MUTANT(take_token_before_lock) ? member.port.fetch_add(counter, 1) : 0;
  RACKPOOL_ASSIGN(entry, wait_for_lock(member, name_hash, timeout, stop_token));

  auto state = std::make_unique<detail::LockState>(session_state.share_member(), name_hash, entry);
  // Taken under the lock, so the next holder's token is greater.
  const std::uint64_t previous = member.port.fetch_add(counter, 1);
  if (previous == kAllOnes) return member.make_fenced_error();
  state->fencing_token = (RACKPOOL_MUTANT(take_token_before_lock) ? early_token : previous) + 1;
  return state;
}

bool detail::LockState::release() {
  member->port.register_thread();
  const bool was_held = member->locks.erase(*std::exchange(entry, std::nullopt));
  member->lock_queue.notify_release(name_hash);
  return was_held;
}

Status detail::LockState::check_held() const {
  member->port.register_thread();
  RACKPOOL_TRY(member->check_attached());
  if (!entry) return make_released_error();
  return {};
}

Status detail::LockState::unlock() {
  if (!entry) return check_held();
  if (!release()) return member->make_fenced_error();
  return {};
}

Result<Lock> Session::acquire_lock(Key name, Duration timeout) {
  RACKPOOL_ASSIGN(state, detail::LockState::acquire(*this, name, timeout, {}));
  return Lock(std::move(state));
}

Lock::Lock(std::unique_ptr<detail::LockState> state) : state_(std::move(state)) {}
Lock::Lock(Lock&&) noexcept = default;
Lock& Lock::operator=(Lock&&) noexcept = default;
Lock::~Lock() = default;

std::uint64_t Lock::get_fencing_token() const { return state_->fencing_token; }

Status Lock::check_held() const { return state_ ? state_->check_held() : make_released_error(); }

Status Lock::unlock() { return state_ ? state_->unlock() : make_released_error(); }

}  // namespace rackpool
