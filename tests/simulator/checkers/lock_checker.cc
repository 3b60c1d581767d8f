#include "simulator/checkers/lock_checker.h"

namespace rackpool::simulation {

LockChecker::Request LockChecker::begin_acquire(const Call& call, std::uint32_t lock_index) {
  RACKPOOL_TRACE(recorder_, call.name, " lock ", lock_index);
  locks_.resize(std::max<std::size_t>(locks_.size(), lock_index + 1));
  locks_[lock_index].push_back({call.incarnation, call.invoked});
  return {lock_index, locks_[lock_index].size() - 1};
}

void LockChecker::finish_acquire(const Call& call, const Request& request,
                                 const Result<std::uint64_t>& token) {
  fences_.check_result(call, token, {ErrorCode::timeout, ErrorCode::full});
  Interval& interval = get_interval(request);
  if (token) {
    interval.acquired = fences_.advance_time();
    interval.token = *token;
    check_acquisition(request);
    return;
  }
  if (token.error().code == ErrorCode::timeout) check_refusal(request);
  // An operation of a fenced request may still land until the revocation.
  if (fences_.is_attached(call.incarnation)) interval.ended = fences_.advance_time();
}

void LockChecker::begin_unlock(const Request& request) {
  RACKPOOL_TRACE(recorder_, "unlock lock ", request.lock_index);
  get_interval(request).unlock_invoked = fences_.advance_time();
}

void LockChecker::finish_unlock(const Request& request) {
  Interval& interval = get_interval(request);
  if (fences_.is_attached(interval.incarnation)) interval.ended = fences_.advance_time();
}

void LockChecker::check_acquisition(const Request& request) {
  const Interval& current = get_interval(request);
  // A holder that was revoked before its call returned may already have a successor.
  const bool is_holder = !fences_.is_revoked(current.incarnation);
  RACKPOOL_COUNT_CASE("locks.acquisition");
  for (const Interval& other : locks_[request.lock_index]) {
    if (&other == &current || other.acquired == kNever) continue;
    if (is_holder && other.unlock_invoked == kNever && !fences_.is_revoked(other.incarnation)) {
      recorder_.report_violation("locks", format_incarnation(current.incarnation),
                                 " acquired lock ", request.lock_index, " while ",
                                 format_incarnation(other.incarnation), " held it");
    }
    const bool is_earlier = is_holder || other.acquired < current.invoked;
    if (other.token == current.token || (is_earlier && other.token > current.token)) {
      recorder_.report_violation("locks", "lock ", request.lock_index, " has token ", current.token,
                                 " after token ", other.token);
    }
  }
}

void LockChecker::check_refusal(const Request& request) {
  const Interval& current = get_interval(request);
  RACKPOOL_COUNT_CASE("locks.timeout");
  for (const Interval& other : locks_[request.lock_index]) {
    const LogicalTime end = std::min(other.ended, fences_.get_revocation_time(other.incarnation));
    if (&other != &current && end > current.invoked) return;
  }
  recorder_.report_violation("locks", format_incarnation(current.incarnation),
                             " timed out on lock ", request.lock_index,
                             ", which no unrevoked incarnation held or requested");
}

}  // namespace rackpool::simulation
