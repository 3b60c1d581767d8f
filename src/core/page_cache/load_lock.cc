// Single-flight loading. Each word of the load lock table has a progress counter beside it.
#include "core/base/backoff.h"
#include "core/base/errors.h"
#include "core/node/access.h"
#include "core/node/session_state.h"

namespace rackpool {
namespace {

PoolOffset get_progress_offset(const Layout& layout, const LockEntry& entry) {
  return layout.load_progress + (entry.slot - layout.load_locks.offset);
}

// Returns one of the words that the name could use. If all are taken, its holder stands in for a
// holder of the name, so that stalled holders cannot keep a full table full.
LockEntry load_blocking_entry(Member& member, std::uint64_t name_hash) {
  const PoolOffset slot = BucketPair::select(member.layout.load_locks, name_hash)
                              .get_slot_offset(name_hash % kPairSlotCount);
  return {slot, member.port.load_word(slot)};
}

}  // namespace

struct detail::LoadLockState {
  LoadLockState(std::shared_ptr<Member> member, LockEntry entry)
      : member(std::move(member)), entry(entry) {}
  LoadLockState(const LoadLockState&) = delete;
  ~LoadLockState() {
    member->port.register_thread();
    member->load_locks.erase(entry);
  }

  std::shared_ptr<Member> member;
  LockEntry entry;
};

LoadLock detail::Access::make_load_lock(std::unique_ptr<LoadLockState> state) {
  return LoadLock(std::move(state));
}

LoadLock::LoadLock(std::unique_ptr<detail::LoadLockState> state) : state_(std::move(state)) {}
LoadLock::LoadLock(LoadLock&&) noexcept = default;
LoadLock& LoadLock::operator=(LoadLock&&) noexcept = default;
LoadLock::~LoadLock() = default;

void LoadLock::report_progress() {
  Member& member = *state_->member;
  member.port.register_thread();
  member.port.fetch_add(get_progress_offset(member.layout, state_->entry), 1);
}

Result<std::optional<LoadLock>> LoadLockWaiter::try_acquire(Session& session) {
  using Outcome = LockTable::Attempt::Outcome;
  RACKPOOL_TRY(check_key(ObjectKind::page, key_));
  detail::SessionState& state = detail::Access::get_state(session);
  if (state.get_sections().is_open()) {
    return make_error(ErrorCode::invalid_argument, "a page cannot be loaded inside a read section");
  }
  Member& member = state.get_member();
  member.port.register_thread();
  const std::uint64_t name_hash = member.load_locks.hash_name(key_);
  const Duration tick = member.layout.parameters.tick_interval;
  for (Backoff backoff(member.runtime, tick / 32, tick / 2);; backoff.sleep()) {
    const LockTable::Attempt attempt = member.load_locks.try_acquire(name_hash);
    RACKPOOL_TRY(member.check_attached());
    if (attempt.outcome == Outcome::acquired) {
      if (RACKPOOL_MUTANT(skip_load_lock)) member.load_locks.erase(attempt.entry);
      LoadLock lock = detail::Access::make_load_lock(
          std::make_unique<detail::LoadLockState>(state.share_member(), attempt.entry));
      lock.report_progress();
      return lock;
    }
    LockEntry entry = attempt.entry;
    if (attempt.outcome == Outcome::table_full) {
      RACKPOOL_EVENT(load_lock_table_full);
      entry = load_blocking_entry(member, name_hash);
    } else if (attempt.outcome != Outcome::held) {
      continue;
    }
    const TimePoint now = member.runtime.get_time();
    const std::array progress{to_integer(entry.slot), entry.word,
                              member.port.load_word(get_progress_offset(member.layout, entry))};
    if (std::exchange(progress_, progress) != progress) progress_time_ = now;
    stall_duration_ = now - progress_time_;
    if (stall_duration_ < stall_timeout_ || RACKPOOL_MUTANT(skip_load_takeover)) {
      return std::nullopt;
    }
    RACKPOOL_EVENT(load_taken_over);
    member.load_locks.erase(entry);
  }
}

Result<std::optional<LoadLock>> page_cache::acquire_load_lock(Session& session, Key key,
                                                              const LoadLockOptions& options) {
  detail::SessionState& state = detail::Access::get_state(session);
  Member& member = state.get_member();
  const Duration tick = member.layout.parameters.tick_interval;
  Backoff backoff(member.runtime, tick / 32, tick / 2);
  const TimePoint deadline =
      add_saturating(member.runtime.get_time(), std::max(options.timeout, Duration{}));
  // A takeover needs several polls within both timeouts.
  const Duration max_pause = std::min(options.timeout, options.stall_timeout) / 4;
  const SectionStack::PacedCall call(state.get_sections(), max_pause);
  LoadLockWaiter waiter(key, options.stall_timeout);
  while (true) {
    RACKPOOL_ASSIGN(lock, waiter.try_acquire(session));
    // Also with the lock: its previous holder may have finished the load just before releasing it.
    if (options.is_loaded && options.is_loaded()) return std::nullopt;
    if (lock) return std::move(lock);
    if (member.runtime.get_time() >= deadline) {
      return make_error(ErrorCode::timeout,
                        "another thread holds the load lock, or the load lock table is full");
    }
    backoff.sleep();
    member.port.wait_for_admission(max_pause);
  }
}

}  // namespace rackpool
