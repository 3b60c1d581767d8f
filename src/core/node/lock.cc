#include "core/base/backoff.h"
#include "core/base/checked_optional.h"
#include "core/base/errors.h"
#include "core/locks/lock_grants.h"
#include "core/locks/lock_reservation.h"
#include "core/node/access.h"
#include "core/node/retry_limit.h"
#include "core/node/session_state.h"
#include "core/pool/creation/extension_record.h"
#include "rackpool/session.h"

namespace rackpool {

struct detail::LockState : ProcessLocalState<LockState> {
  LockState(std::shared_ptr<Member> member, std::uint64_t name_hash)
      : member(std::move(member)), name_hash(name_hash) {}
  LockState(const LockState&) = delete;
  ~LockState() {
    if (grant) release();
  }

  // Returns whether the lock was still held.
  bool release() {
    member->port.register_thread();
    member->lock_recovery.remove_lock(name_hash);
    const bool was_held = get_checked(grant).release();
    grant.reset();
    member->lock_queue.notify_release(name_hash);
    if (was_held && !recorded_pool_path.empty())
      remove_extension_record(recorded_pool_path, fencing_token);
    return was_held;
  }

  std::shared_ptr<Member> member;
  std::uint64_t name_hash;
  // Empty unless the lock is held.
  std::optional<LockGrant> grant;
  std::uint64_t fencing_token = 0;
  // Empty until the first extension.
  std::filesystem::path recorded_pool_path;
};

namespace {

using namespace std::chrono_literals;
using Outcome = LockTable::Attempt::Outcome;

// A waiter tries to reserve the lock once in this time, and a node that retakes the lock looks for
// a reservation as often.
Duration get_reservation_period(const Member& member) {
  return member.layout.parameters.renew_deadline / 16;
}

// Sleeps until the first waiter's next attempt. Until it starves, only one release wakes it: under
// contention the releasing thread has the lock again by then, and has paid for the wake-up.
class Poller {
 public:
  Poller(Member& member, LockQueue::Waiter& waiter, LockReservation& reservation)
      : member_(member),
        waiter_(waiter),
        reservation_(reservation),
        tick_(member.layout.parameters.tick_interval),
        backoff_(member.runtime, std::min<Duration>(20us, tick_), tick_) {}

  void sleep(std::uint32_t ticket, Duration limit) {
    // Both terms are random, and the order of two draws in one expression depends on the compiler.
    const Duration backoff_delay = backoff_.get_next_delay();
    const Duration delay = std::min(limit, backoff_delay + get_rate_limit_delay());
    if (sleep_duration_ >= tick_ / 4) waiter_.mark_starving();
    const Duration period = get_reservation_period(member_);
    if ((sleep_duration_ + delay) / period != sleep_duration_ / period &&
        member_.lock_queue.count_polled_locks() <= kMaxReservationCount) {
      reservation_.try_acquire();
    }
    sleep_duration_ += delay;
    if (was_woken_ && !waiter_.is_starving()) return member_.runtime.sleep_for(delay);
    waiter_.get_event().wait(ticket, delay);
    was_woken_ = waiter_.get_event().get_ticket() != ticket;
  }
  void back_off() { backoff_.sleep(); }

 private:
  // Of one node, so that reservations leave entries for the load locks.
  static constexpr std::size_t kMaxReservationCount = 64;

  // Limits the node to about kPollsPerTick, but notices a release well within the lease.
  [[nodiscard]] Duration get_rate_limit_delay() const {
    constexpr std::int64_t kPollsPerTick = 16;
    const auto lock_count = static_cast<std::int64_t>(member_.lock_queue.count_polled_locks());
    return std::min(tick_ * (lock_count / kPollsPerTick),
                    member_.layout.parameters.renew_deadline / 8);
  }

  Member& member_;
  LockQueue::Waiter& waiter_;
  LockReservation& reservation_;
  Duration tick_;
  Backoff backoff_;
  Duration sleep_duration_{};
  bool was_woken_ = false;
};

// Takes one lock word, its grant and its fencing token.
class Acquisition {
 public:
  explicit Acquisition(detail::LockState& state)
      : state_(state),
        member_(*state.member),
        tokens_(make_token_counter(member_.layout, state.name_hash)) {}

  // A fenced holder's extension ends within the lease, so only `stop_token` ends the wait for that.
  Status wait_for_lock(SectionStack& sections, Duration timeout,
                       const std::stop_token& stop_token) {
    const TimePoint deadline = add_saturating(member_.runtime.get_time(), timeout);
    // A wait inside a read section would get the node fenced.
    bool may_wait = !sections.is_open();
    LockReservation reservation(member_.load_locks, state_.name_hash);
    const auto try_acquire_in_turn = [&] {
      if (may_wait && !reservation.is_held())
        wait_for_reservation(reservation, deadline, stop_token);
      return try_acquire();
    };
    if (!member_.lock_queue.has_starving_waiter(state_.name_hash) &&
        try_acquire_in_turn() == Outcome::acquired)
      return {};
    LockQueue::Waiter waiter(member_.lock_queue, state_.name_hash);
    Poller poller(member_, waiter, reservation);
    const std::stop_callback on_stop(stop_token, [&] { waiter.get_event().notify_all(); });
    RetryLimit limit(member_.runtime, member_.layout, sections);
    ContentionLimit contention_limit(member_.runtime, member_.layout);
    while (true) {
      const std::uint32_t ticket = waiter.get_event().get_ticket();
      const bool is_first = waiter.is_first();
      may_wait = may_wait && !stop_token.stop_requested();
      const Duration remaining = may_wait ? deadline - member_.runtime.get_time() : Duration{};
      // A waiter never times out without an attempt of its own.
      const Outcome outcome =
          is_first || remaining <= Duration{} ? try_acquire_in_turn() : Outcome::held;
      if (outcome == Outcome::acquired) return {};
      // An attempt on a detached port finds the lock held or contended.
      if (!member_.port.confirm_round_trips()) return member_.make_fenced_error();
      if (outcome == Outcome::table_full) {
        return make_error(ErrorCode::full,
                          concatenate("the lock table is full (lock_capacity is ",
                                      member_.layout.parameters.lock_capacity, ")"));
      }
      if (outcome == Outcome::contended && limit.allows_retry() &&
          (remaining > Duration{} || contention_limit.allows_retry())) {
        poller.back_off();
      } else if (is_extended_ && may_wait) {
        member_.runtime.sleep_for(member_.layout.parameters.tick_interval);
      } else if (remaining <= Duration{}) {
        return make_error(ErrorCode::timeout, "the lock is held by another thread");
      } else if (is_first) {
        poller.sleep(ticket, remaining);
        member_.port.wait_for_admission(remaining);
      } else {
        waiter.get_event().wait(ticket, remaining);
      }
    }
  }

  // Taken under the lock, so the next holder's token is greater.
  Result<std::uint64_t> take_token() {
    const WordExecutor execute = make_executor(member_.port);
    const auto on_damage = [this](PoolOffset offset) {
      member_.membership.report_damage(ControlWord::token_counter, offset);
    };
    const std::optional<ReplicaValues> last =
        tokens_.load_and_repair(execute, on_damage, loaded_tokens_);
    const bool is_valid = last && last->is_consistent() && last->get_minimum() != 0;
    if (is_valid) tokens_.increment_from(execute, last->get_minimum(), last->get_median());
    if (!member_.port.confirm_round_trips()) return member_.make_fenced_error();
    if (is_valid) return last->get_median() + 1;
    on_damage(tokens_.get_offset(0));
    return make_error(ErrorCode::corrupt,
                      "the lock's fencing token counter is lost; 'rackpool restore' replaces it");
  }

 private:
  // The wait covers the longest poll interval of the reservation's holder, which may be paused.
  void wait_for_reservation(LockReservation& reservation, TimePoint deadline,
                            const std::stop_token& stop_token) {
    const Duration period = get_reservation_period(member_);
    if (!member_.lock_queue.is_reservation_check_due(state_.name_hash, period)) return;
    deadline = std::min(deadline, member_.runtime.get_time() + 3 * period);
    const Duration tick = member_.layout.parameters.tick_interval;
    if (member_.runtime.get_time() + tick > deadline) return;
    while (member_.runtime.get_time() + tick <= deadline && !stop_token.stop_requested() &&
           reservation.is_held_by_another_thread()) {
      member_.runtime.sleep_for(tick);
    }
    member_.lock_queue.record_reservation_check(state_.name_hash);
  }

  Outcome try_acquire() {
    is_extended_ = false;
    const std::optional<std::uint64_t> loss_signal =
        member_.lock_recovery.begin_attempt(state_.name_hash);
    if (!loss_signal) return member_.port.is_attached() ? Outcome::held : Outcome::detached;
    // Each repetition excludes another slot of the two buckets.
    for (std::vector<PoolOffset> occupied_slots;;) {
      const LockTable::Attempt attempt =
          member_.locks.try_acquire(state_.name_hash, occupied_slots);
      if (attempt.outcome == Outcome::table_full && !occupied_slots.empty()) return Outcome::held;
      if (attempt.outcome != Outcome::acquired) return attempt.outcome;
      LockGrant grant(member_.port, member_.layout, member_.membership, attempt.entry);
      ReplicatedCounter::Operations token_loads = tokens_.make_loads();
      const LockGrant::Outcome outcome = grant.try_grant(state_.name_hash, token_loads);
      if (outcome == LockGrant::Outcome::granted) {
        state_.grant.emplace(grant);
        loaded_tokens_ = ReplicatedCounter::decode(token_loads);
        if (member_.lock_recovery.add_lock(state_.name_hash, attempt.entry, *loss_signal))
          return Outcome::acquired;
        state_.release();
        return Outcome::contended;
      }
      member_.locks.erase(attempt.entry);
      if (outcome == LockGrant::Outcome::occupied) {
        occupied_slots.push_back(attempt.entry.slot);
        continue;
      }
      if (outcome == LockGrant::Outcome::canary_missing) member_.lock_recovery.advance_recovery();
      is_extended_ = outcome != LockGrant::Outcome::held;
      return Outcome::held;
    }
  }

  detail::LockState& state_;
  Member& member_;
  const ReplicatedCounter tokens_;
  // The token counter, as loaded under the lock.
  std::optional<ReplicaValues> loaded_tokens_;
  // Whether the last attempt failed only because of a fenced holder's extension, or of a
  // LockRecovery, which lasts as long.
  bool is_extended_ = false;
};

tl::unexpected<Error> make_lost_lock_error(Member& member) {
  if (!member.port.is_attached()) return member.make_fenced_error();
  return make_error(ErrorCode::corrupt, "the lock was lost: both of its words are damaged");
}

tl::unexpected<Error> make_released_error() {
  return make_error(ErrorCode::invalid_argument, "the lock has been released");
}

}  // namespace

Result<Lock> Session::acquire_lock(Key name, Duration timeout) {
  return acquire_lock(name, timeout, {});
}

Result<Lock> Session::acquire_lock(Key name, Duration timeout, const std::stop_token& stop_token) {
  RACKPOOL_TRY(state_->check_process());
  RACKPOOL_TRY(check_key(ObjectKind::value, name));
  Member& member = state_->get_member();
  member.port.register_thread();
  auto state =
      std::make_unique<detail::LockState>(state_->share_member(), member.locks.hash_name(name));
  Acquisition acquisition(*state);
  if (RACKPOOL_MUTANT(take_token_before_lock))
    state->fencing_token = acquisition.take_token().value_or(0);
  RACKPOOL_TRY(
      acquisition.wait_for_lock(state_->get_sections(), std::max(timeout, Duration{}), stop_token));
  RACKPOOL_ASSIGN(token, acquisition.take_token());
  if (!RACKPOOL_MUTANT(take_token_before_lock)) state->fencing_token = token;
  return Lock(std::move(state));
}

Status detail::Access::wait_for_orphaned_extensions(Session& session, Key name,
                                                    const std::stop_token& stop_token) {
  Member& member = get_state(session).get_member();
  while (true) {
    const bool must_wait = has_orphaned_extension(member.port, member.layout, member.membership,
                                                  member.locks.hash_name(name));
    if (!member.port.confirm_round_trips()) return member.make_fenced_error();
    if (!must_wait) return {};
    if (stop_token.stop_requested())
      return make_error(ErrorCode::timeout, "an earlier holder's extension has not ended");
    member.runtime.sleep_for(member.layout.parameters.tick_interval);
  }
}

Lock::Lock(std::unique_ptr<detail::LockState> state) : state_(std::move(state)) {}
Lock::Lock(Lock&&) noexcept = default;
Lock& Lock::operator=(Lock&&) noexcept = default;
Lock::~Lock() = default;

std::uint64_t Lock::get_fencing_token() const { return state_->fencing_token; }

Status Lock::check_held() const {
  if (!state_) return make_released_error();
  RACKPOOL_TRY(state_->check_process());
  Member& member = *state_->member;
  member.port.register_thread();
  if (!state_->grant) {
    RACKPOOL_TRY(member.check_attached());
    return make_released_error();
  }
  if (get_checked(state_->grant).verify() && member.port.confirm_round_trips()) return {};
  return make_lost_lock_error(member);
}

Result<Duration> Lock::extend() {
  RACKPOOL_TRY(check_held());
  const Duration extension = state_->member->membership.get_timing().lock_extension;
  if (const std::filesystem::path& directory = state_->member->rack_directory; !directory.empty()) {
    state_->recorded_pool_path = directory / "pool";
    record_lock_extension(state_->recorded_pool_path, state_->fencing_token, extension);
  }
  if (!get_checked(state_->grant).extend()) return state_->member->make_fenced_error();
  return extension;
}

Status Lock::unlock() {
  if (!state_ || state_->is_inherited() || !state_->grant) return check_held();
  if (!state_->release()) return make_lost_lock_error(*state_->member);
  return {};
}

}  // namespace rackpool
