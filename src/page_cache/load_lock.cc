// Single-flight loading. Each word of the load lock table has a progress counter beside it.
#include "base/backoff.h"
#include "base/errors.h"
#include "node/access.h"
#include "node/session_state.h"

namespace rackpool {
namespace {

PoolOffset get_progress_offset(const Layout& layout, const LockEntry& entry) {
  return layout.load_progress + (entry.slot - layout.load_locks.offset);
}

}  // namespace

struct detail::LoadLockState {
  LoadLockState(std::shared_ptr<Member> member, std::optional<LockEntry> entry)
      : member(std::move(member)), entry(entry) {}
  LoadLockState(const LoadLockState&) = delete;
  ~LoadLockState() {
    member->port.register_thread();
    if (entry) member->load_locks.erase(*entry);
  }

  std::shared_ptr<Member> member;
  // Empty if the table was full: the load then proceeds without excluding others.
  std::optional<LockEntry> entry;
};

LoadLock detail::Access::make_load_lock(std::unique_ptr<LoadLockState> state) {
  return LoadLock(std::move(state));
}

LoadLock::LoadLock(std::unique_ptr<detail::LoadLockState> state) : state_(std::move(state)) {}
LoadLock::LoadLock(LoadLock&&) noexcept = default;
LoadLock& LoadLock::operator=(LoadLock&&) noexcept = default;
LoadLock::~LoadLock() = default;

void LoadLock::report_progress() {
  if (!state_->entry) return;
  Member& member = *state_->member;
  member.port.register_thread();
  member.port.fetch_add(get_progress_offset(member.layout, *state_->entry), 1);
}

Result<std::optional<LoadLock>> page_cache::acquire_load_lock(Session& session, Key key,
                                                              const LoadLockOptions& options) {
  using Outcome = LockTable::Attempt::Outcome;
  RACKPOOL_TRY(check_key(ObjectKind::page, key));
  detail::SessionState& state = detail::Access::get_state(session);
  if (state.get_sections().is_open()) {
    return make_error(ErrorCode::invalid_argument, "a page cannot be loaded inside a read section");
  }
  Member& member = state.get_member();
  member.port.register_thread();
  const std::uint64_t name_hash = member.load_locks.hash_name(key);
  const Duration tick = member.layout.parameters.tick_interval;
  Backoff backoff(member.runtime, tick / 32, tick / 2);
  TimePoint progress_time = member.runtime.get_time();
  const TimePoint deadline = add_saturating(progress_time, std::max(options.timeout, Duration{}));
  // A takeover needs several polls within both timeouts.
  const Duration max_pause = std::min(options.timeout, options.stall_timeout) / 4;
  const SectionStack::PacedCall call(state.get_sections(), max_pause);
  std::pair<LockEntry, std::uint64_t> seen_progress;
  while (true) {
    const LockTable::Attempt attempt = member.load_locks.try_acquire(name_hash);
    RACKPOOL_TRY(member.check_attached());
    if (attempt.outcome == Outcome::acquired || attempt.outcome == Outcome::table_full ||
        RACKPOOL_MUTANT(skip_load_lock)) {
      if (attempt.outcome == Outcome::table_full) RACKPOOL_EVENT(load_lock_table_full);
      LoadLock lock = detail::Access::make_load_lock(std::make_unique<detail::LoadLockState>(
          state.share_member(),
          attempt.outcome == Outcome::acquired ? std::optional(attempt.entry) : std::nullopt));
      // The previous holder may have finished the load just before it released the lock.
      if (options.is_loaded && options.is_loaded()) return std::nullopt;
      lock.report_progress();
      return lock;
    }
    if (options.is_loaded && options.is_loaded()) return std::nullopt;
    const TimePoint now = member.runtime.get_time();
    if (attempt.outcome == Outcome::held) {
      const std::pair progress(
          attempt.entry, member.port.load_word(get_progress_offset(member.layout, attempt.entry)));
      if (std::exchange(seen_progress, progress) != progress) {
        progress_time = now;
      } else if (now - progress_time >= options.stall_timeout &&
                 !RACKPOOL_MUTANT(skip_load_takeover)) {
        RACKPOOL_EVENT(load_taken_over);
        member.load_locks.erase(attempt.entry);
        continue;
      }
      if (now >= deadline)
        return make_error(ErrorCode::timeout, "another thread holds the load lock");
    }
    backoff.sleep();
    member.membership.get_pacer().yield_to_leases(max_pause);
  }
}

}  // namespace rackpool
