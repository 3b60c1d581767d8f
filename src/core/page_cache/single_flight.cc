#include "core/page_cache/single_flight.h"

#include "core/base/backoff.h"
#include "core/base/errors.h"
#include "core/node/access.h"
#include "core/node/retry_limit.h"
#include "core/node/session_state.h"

namespace rackpool {
namespace {

using namespace std::chrono_literals;
using detail::Access;
using Outcome = LockTable::Attempt::Outcome;

// The monitor reports a release, so polls only find a stall, and the pages that a load stores
// before its end. For those, the interval is a share of the wait so far.
constexpr Duration kStallPollInterval = 1s;
constexpr int kPollIntervalDivisor = 8;
constexpr Duration kMinPollInterval = 200us;
constexpr Duration kMaxPollInterval = 250ms;
// Bounds a node to about 500 polls a second, however many loads it waits for.
constexpr Duration kPollIntervalPerWatch = 2ms;
// An acquisition changes the lock entry, and then the report count once.
constexpr std::uint64_t kChangeCountPerAcquisition = 2;

// The outcome is `acquired`, `held`, `table_full`, or `contended` after several attempts. In a full
// table, the holder of one word that the name could use stands in for a holder of the name, so that
// stalled holders cannot keep the table full.
Result<LockTable::Attempt> attempt_lock(Session& session, Key key) {
  RACKPOOL_TRY(Access::get_state(session).check_process());
  RACKPOOL_TRY(check_key(ObjectKind::page, key));
  if (Access::get_state(session).get_sections().is_open()) {
    return make_error(ErrorCode::invalid_argument, "a page cannot be loaded inside a read section");
  }
  Member& member = Access::get_state(session).get_member();
  member.port.register_thread();
  const std::uint64_t name_hash = member.load_locks.hash_name(key);
  const Duration tick = member.layout.parameters.tick_interval;
  ContentionLimit limit(member.runtime, member.layout);
  for (Backoff backoff(member.runtime, tick / 32, tick / 2);; backoff.sleep()) {
    LockTable::Attempt attempt = member.load_locks.try_acquire(name_hash);
    RACKPOOL_TRY(member.check_attached());
    if (attempt.outcome == Outcome::acquired || attempt.outcome == Outcome::held) return attempt;
    if (attempt.outcome == Outcome::contended && !limit.allows_retry()) return attempt;
    if (attempt.outcome != Outcome::table_full) continue;
    RACKPOOL_EVENT(load_lock_table_full);
    attempt.entry.slot = BucketPair::select(member.layout.load_locks, name_hash)
                             .get_slot_offset(name_hash % kPairSlotCount);
    attempt.entry.word = member.port.load_word(attempt.entry.slot);
    return attempt;
  }
}

}  // namespace

struct detail::LoadLockState : ProcessLocalState<LoadLockState> {
  LoadLockState(Session& session, LockEntry entry, std::shared_ptr<LoadMonitor::Watch> watch)
      : member(Access::get_state(session).share_member()), entry(entry), watch(std::move(watch)) {}
  LoadLockState(const LoadLockState&) = delete;
  ~LoadLockState() {
    // After a takeover, an equal word would be another thread's of this node.
    if (watch && watch->has_ended != 0) return;
    member->port.register_thread();
    member->load_locks.erase(entry);
  }

  const std::shared_ptr<Member> member;
  const LockEntry entry;
  // Null for a marker.
  const std::shared_ptr<LoadMonitor::Watch> watch;
};

LoadLock detail::Access::make_load_lock(std::unique_ptr<LoadLockState> state) {
  return LoadLock(std::move(state));
}

LoadLock::LoadLock(std::unique_ptr<detail::LoadLockState> state) : state_(std::move(state)) {}
LoadLock::LoadLock(LoadLock&&) noexcept = default;
LoadLock& LoadLock::operator=(LoadLock&&) noexcept = default;
LoadLock::~LoadLock() = default;

void LoadLock::report_progress() {
  if (state_->watch) state_->watch->has_progress = true;
}

struct detail::LoadWaiterState {
  Result<std::optional<LoadLock>> try_acquire(Session& session) {
    Member& member = Access::get_state(session).get_member();
    while (true) {
      RACKPOOL_ASSIGN(attempt, attempt_lock(session, key));
      if (attempt.outcome == Outcome::acquired) {
        watch.reset();
        if (RACKPOOL_MUTANT(skip_load_lock)) member.load_locks.erase(attempt.entry);
        return Access::make_load_lock(std::make_unique<LoadLockState>(
            session, attempt.entry,
            member.load_monitor.watch_lock(attempt.entry, LoadMonitor::Role::holder)));
      }
      if (attempt.outcome == Outcome::contended || !should_take_over(member, attempt))
        return std::nullopt;
      RACKPOOL_EVENT(load_taken_over);
      member.load_locks.erase(attempt.entry);
      watch.reset();
    }
  }

  bool should_take_over(Member& member, const LockTable::Attempt& attempt) {
    const LockEntry& entry = attempt.entry;
    const Incarnation incarnation = member.port.get_incarnation();
    if (std::exchange(own_incarnation, incarnation) != incarnation) watch.reset();
    if (watch && watch->entry == entry && watch->is_holder_slow && replaces_slow_loader) {
      RACKPOOL_EVENT(slow_loader_found);
      return true;
    }
    if (watch && (watch->entry != entry || watch->has_ended != 0)) watch.reset();
    if (!watch) progress_change_count = 0;
    other_watch_count = member.load_monitor.get_watch_count();
    if (watch && other_watch_count != 0) --other_watch_count;
    if (!watch && attempt.outcome == Outcome::held) {
      watch = member.load_monitor.watch_lock(entry, LoadMonitor::Role::waiter);
    }
    const TimePoint now = member.runtime.get_time();
    const std::uint64_t word = member.port.load_word(get_progress_offset(member.layout, entry));
    const std::pair current(entry, std::bit_cast<LoadProgress>(word).report_count);
    if (std::exchange(progress, current) != current) {
      progress_time = now;
      has_new_report = ++progress_change_count > kChangeCountPerAcquisition;
    }
    stall_duration = now - progress_time;
    if (RACKPOOL_MUTANT(skip_load_takeover)) return false;
    return stall_duration >= stall_timeout;
  }

  void sleep_until_poll(Runtime& runtime, Duration wait_duration,
                        const page_cache::SingleFlight& flight) const {
    const Duration preferred_interval =
        watch && !flight.has_partial_results
            ? kStallPollInterval
            : std::min(wait_duration / kPollIntervalDivisor, kMaxPollInterval);
    const Duration interval =
        std::max({std::min(preferred_interval, stall_timeout / 4), kMinPollInterval,
                  other_watch_count * kPollIntervalPerWatch});
    const Duration delay = std::min(interval, flight.timeout - wait_duration);
    watch ? runtime.wait(watch->has_ended, 0, delay) : runtime.sleep_for(delay);
  }

  Key key;
  Duration stall_timeout{};
  bool replaces_slow_loader = true;
  // The holder's entry and report count, and when either was last seen to change.
  std::pair<LockEntry, std::uint16_t> progress;
  TimePoint progress_time;
  Duration stall_duration{};
  // Of `progress`, since `watch` was created.
  std::uint64_t progress_change_count = 0;
  bool has_new_report = false;
  // Of the monitor of `own_incarnation`. Null while the lock table is full.
  std::shared_ptr<LoadMonitor::Watch> watch;
  Incarnation own_incarnation = Incarnation::none;
  std::int64_t other_watch_count = 0;
};

LoadLockWaiter::LoadLockWaiter(Key key, Duration stall_timeout)
    : state_(new detail::LoadWaiterState{key, stall_timeout}) {}

Result<std::optional<LoadLock>> LoadLockWaiter::try_acquire(Session& session) {
  return state_->try_acquire(session);
}

Duration LoadLockWaiter::get_stall_duration() const { return state_->stall_duration; }

namespace page_cache {

Status run_single_flight(const SessionRunner& run_in_session, const SingleFlight& flight) {
  detail::LoadWaiterState waiter{flight.key, flight.stall_timeout, flight.replaces_slow_loader};
  std::optional<LoadLock> lock;
  Runtime* runtime = nullptr;
  const auto try_acquire = [&](Session& session) {
    runtime = &Access::get_state(session).get_member().runtime;
    return waiter.try_acquire(session).map([&](auto acquired) { lock = std::move(acquired); });
  };
  RACKPOOL_TRY(run_in_session(try_acquire));
  RACKPOOL_ASSERT(runtime != nullptr);
  const TimePoint start_time = runtime->get_time();
  while (!lock) {
    if (std::exchange(waiter.has_new_report, false) && flight.on_holder_progress)
      flight.on_holder_progress();
    if (flight.on_wait) RACKPOOL_TRY(flight.on_wait(waiter.stall_duration));
    const Duration wait_duration = runtime->get_time() - start_time;
    if (wait_duration >= flight.timeout) break;
    waiter.sleep_until_poll(*runtime, wait_duration, flight);
    // First, so that the waiters of a finished load do not take its lock one after another.
    RACKPOOL_ASSIGN(is_loaded, flight.is_loaded());
    if (is_loaded) return {};
    RACKPOOL_TRY(run_in_session(try_acquire));
  }
  // The previous holder may have finished the load just before it released the lock.
  RACKPOOL_ASSIGN(is_loaded, flight.is_loaded());
  if (is_loaded) return {};
  if (lock) return flight.load(std::move(*lock));
  return make_error(ErrorCode::timeout,
                    "another thread holds the load lock, or the load lock table is full");
}

Result<std::optional<LoadLock>> acquire_load_lock(Session& session, Key key,
                                                  const LoadLockOptions& options) {
  RACKPOOL_TRY(Access::get_state(session).check_process());
  detail::SessionState& state = Access::get_state(session);
  // A takeover needs several polls within both timeouts.
  const Duration max_pause = std::min(options.timeout, options.stall_timeout) / 4;
  const SectionStack::PacedCall call(state.get_sections(), max_pause);
  std::optional<LoadLock> lock;
  const auto keep_lock = [&](LoadLock acquired) {
    lock = std::move(acquired);
    return Status{};
  };
  // A read may wait for a short load of each of its extents, so the first pauses are short too.
  Duration poll_pause = state.get_member().layout.parameters.renew_deadline / 8;
  const auto wait_for_admission = [&](Duration /*stall_duration*/) {
    poll_pause = std::min(2 * poll_pause, max_pause);
    if (RACKPOOL_MUTANT(pause_fully_at_each_poll)) poll_pause = max_pause;
    state.get_member().port.wait_for_admission(poll_pause);
    return Status{};
  };
  RACKPOOL_TRY(
      run_single_flight([&](const auto& operation) { return operation(session); },
                        {.key = key,
                         .is_loaded = [&] { return options.is_loaded && options.is_loaded(); },
                         .load = keep_lock,
                         .timeout = options.timeout,
                         .stall_timeout = options.stall_timeout,
                         .on_wait = wait_for_admission}));
  return lock;
}

Result<std::optional<LoadLock>> try_acquire_marker(Session& session, Key key) {
  RACKPOOL_ASSIGN(attempt, attempt_lock(session, key));
  if (attempt.outcome != Outcome::acquired) return std::nullopt;
  return Access::make_load_lock(
      std::make_unique<detail::LoadLockState>(session, attempt.entry, nullptr));
}

Status run_with_pause_limit(Session& session, Duration max_pause,
                            const std::function<Status(Session&)>& operation) {
  const SectionStack::PacedCall call(Access::get_state(session).get_sections(), max_pause);
  return operation(session);
}

}  // namespace page_cache
}  // namespace rackpool
