#include "base/backoff.h"
#include "base/errors.h"
#include "node/session_state.h"
#include "rackpool/session.h"

namespace rackpool {

struct detail::LockState {
  LockState(std::shared_ptr<Member> member, std::uint64_t name_hash, const LockEntry& entry)
      : member(std::move(member)), name_hash(name_hash), entry(entry) {}
  LockState(const LockState&) = delete;
  ~LockState() {
    if (entry) release();
  }

  // Returns whether the lock was still held.
  bool release() {
    member->port.register_thread();
    const bool was_held = member->locks.erase(*std::exchange(entry, std::nullopt));
    member->lock_queue.notify_release(name_hash);
    return was_held;
  }

  std::shared_ptr<Member> member;
  std::uint64_t name_hash;
  std::optional<LockEntry> entry;
  std::uint64_t fencing_token = 0;
};

namespace {

using namespace std::chrono_literals;
using Outcome = LockTable::Attempt::Outcome;

// Sleeps until the first waiter's next attempt. Until it starves, only one release wakes it: under
// contention the releasing thread has the lock again by then, and has paid for the wake-up.
class Poller {
 public:
  Poller(Runtime& runtime, Duration tick, LockQueue::Waiter& waiter)
      : runtime_(runtime),
        waiter_(waiter),
        starvation_timeout_(tick / 4),
        backoff_(runtime, std::min<Duration>(20us, tick), tick) {}

  void sleep(std::uint32_t ticket, Duration limit) {
    const Duration delay = std::min(limit, backoff_.get_next_delay());
    if (sleep_duration_ >= starvation_timeout_) waiter_.mark_starving();
    sleep_duration_ += delay;
    if (was_woken_ && !waiter_.is_starving()) return runtime_.sleep_for(delay);
    waiter_.get_event().wait(ticket, delay);
    was_woken_ = waiter_.get_event().get_ticket() != ticket;
  }
  void back_off() { backoff_.sleep(); }

 private:
  Runtime& runtime_;
  LockQueue::Waiter& waiter_;
  Duration starvation_timeout_;
  Backoff backoff_;
  Duration sleep_duration_{};
  bool was_woken_ = false;
};

Result<LockEntry> wait_for_lock(Member& member, std::uint64_t name_hash, Duration timeout) {
  if (!member.lock_queue.has_starving_waiter(name_hash)) {
    const LockTable::Attempt attempt = member.locks.try_acquire(name_hash);
    if (attempt.outcome == Outcome::acquired) return attempt.entry;
  }
  const TimePoint deadline = add_saturating(member.runtime.get_time(), timeout);
  LockQueue::Waiter waiter(member.lock_queue, name_hash);
  Poller poller(member.runtime, member.layout.parameters.tick_interval, waiter);
  while (true) {
    const std::uint32_t ticket = waiter.get_event().get_ticket();
    const bool is_first = waiter.is_first();
    const Duration remaining = deadline - member.runtime.get_time();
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

Status check_not_released(const detail::LockState* state) {
  if (state != nullptr && state->entry) return {};
  return make_error(ErrorCode::invalid_argument, "the lock has been released");
}

}  // namespace

Result<Lock> Session::acquire_lock(Key name, Duration timeout) {
  RACKPOOL_TRY(check_key(ObjectKind::value, name));
  Member& member = state_->get_member();
  member.port.register_thread();
  // A wait inside a read section would get the node fenced.
  if (state_->get_sections().is_open() || timeout < Duration{}) timeout = {};
  const std::uint64_t name_hash = member.locks.hash_name(name);
  const PoolOffset counter = member.layout.lock_tokens + name_hash % kTokenStripeCount * kLineBytes;
  const std::uint64_t early_token =
      RACKPOOL_MUTANT(take_token_before_lock) ? member.port.fetch_add(counter, 1) : 0;
  RACKPOOL_ASSIGN(entry, wait_for_lock(member, name_hash, timeout));

  auto state = std::make_unique<detail::LockState>(state_->share_member(), name_hash, entry);
  // Taken under the lock, so the next holder's token is greater.
  const std::uint64_t previous = member.port.fetch_add(counter, 1);
  if (previous == kAllOnes) return member.make_fenced_error();
  state->fencing_token = (RACKPOOL_MUTANT(take_token_before_lock) ? early_token : previous) + 1;
  return Lock(std::move(state));
}

Lock::Lock(std::unique_ptr<detail::LockState> state) : state_(std::move(state)) {}
Lock::Lock(Lock&&) noexcept = default;
Lock& Lock::operator=(Lock&&) noexcept = default;
Lock::~Lock() = default;

std::uint64_t Lock::get_fencing_token() const { return state_->fencing_token; }

Status Lock::check_held() const {
  if (state_) {
    state_->member->port.register_thread();
    RACKPOOL_TRY(state_->member->check_attached());
  }
  return check_not_released(state_.get());
}

Status Lock::unlock() {
  if (!state_ || !state_->entry) return check_held();
  if (!state_->release()) return state_->member->make_fenced_error();
  return {};
}

}  // namespace rackpool
