#include "qualification/torture/checks/lock_checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

namespace rackpool::torture {

void LockChecker::add_call(const Record& call, const Timeline& timeline, Report& report) {
  const bool is_ok = call.outcome == Outcome::ok;
  if (is_ok) check_token(call, report);
  if (call.kind == RecordKind::lock_acquire) {
    // An attempt that a fence interrupted may hold the lock until the revocation.
    const bool has_ended = call.outcome == Outcome::timeout || call.outcome == Outcome::full;
    claims_.push_back({call, has_ended ? call.end : kMaxTimestamp});
    if (call.outcome == Outcome::timeout) timeouts_.push_back(call);
    if (!is_ok) return;
    if (timeline.get_revocation_time(unreleased_holder_) <= call.end) {
      report.count_cases(Check::lock_availability);
    }
    unreleased_holder_ = call.incarnation;
  } else if (call.kind == RecordKind::lock_release && is_ok) {
    const auto claim = std::find_if(claims_.rbegin(), claims_.rend(), [&](const Claim& other) {
      return other.acquisition.outcome == Outcome::ok && other.acquisition.value == call.value;
    });
    if (claim != claims_.rend()) claim->released_by = call.end;
    if (unreleased_holder_ == call.incarnation) unreleased_holder_ = Incarnation::none;
  }
}

void LockChecker::check_token(const Record& call, Report& report) {
  report.count_cases(Check::lock_exclusion);
  const auto first_running = running_calls_.lower_bound(call.start);
  for (const auto& [end, ended] : std::ranges::subrange(running_calls_.begin(), first_running)) {
    if (!greatest_ended_call_ || ended.value > greatest_ended_call_->value) {
      greatest_ended_call_ = ended;
    }
  }
  running_calls_.erase(running_calls_.begin(), first_running);

  const auto check_against = [&](const Record& other, bool has_ended) {
    const bool is_repeated = call.kind == RecordKind::lock_acquire && other.value == call.value;
    if (!is_repeated && (!has_ended || other.value <= call.value)) return;
    report.add_violation(
        Check::lock_exclusion,
        fmt::format("a holder's token is not above all earlier ones: {}\n  after {}",
                    describe_record(call), describe_record(other)));
  };
  if (greatest_ended_call_) check_against(*greatest_ended_call_, true);
  for (const auto& [end, running] : running_calls_) {
    // Clock uncertainty can reorder the calls of one holder, but it has only one acquisition.
    if (running.kind == RecordKind::lock_acquire) check_against(running, false);
  }
  running_calls_.emplace(call.end, call);
}

void LockChecker::advance(Timestamp watermark, const Timeline& timeline, Report& report) {
  // Claims are in the order of their starts. For each prefix, keep the two that end last, because
  // an attempt does not explain its own timeout.
  struct LatestClaims {
    const Record* acquisition = nullptr;
    Timestamp end = kMinTimestamp;
    Timestamp second_end = kMinTimestamp;
  };
  std::vector<LatestClaims> prefixes(1);
  for (const Claim& claim : claims_) {
    const LatestClaims latest = prefixes.back();
    const Timestamp end = get_claim_end(claim, timeline);
    prefixes.push_back(end > latest.end ? LatestClaims{&claim.acquisition, end, latest.end}
                                        : LatestClaims{latest.acquisition, latest.end,
                                                       std::max(end, latest.second_end)});
  }

  Timestamp earliest_undecided = watermark;
  std::erase_if(timeouts_, [&](const Record& attempt) {
    if (attempt.end >= watermark) {
      earliest_undecided = std::min(earliest_undecided, attempt.start);
      return false;
    }
    const auto next = std::ranges::upper_bound(
        claims_, attempt.end, {}, [](const Claim& claim) { return claim.acquisition.start; });
    const LatestClaims& latest = prefixes[next - claims_.begin()];
    const bool is_own = latest.acquisition->start == attempt.start &&
                        latest.acquisition->node == attempt.node &&
                        latest.acquisition->client == attempt.client;
    if ((is_own ? latest.second_end : latest.end) < attempt.start) {
      report.add_violation(
          Check::lock_availability,
          "a lock that no unrevoked node claimed was refused: " + describe_record(attempt));
    }
    return true;
  });
  std::erase_if(claims_, [&](const Claim& claim) {
    return get_claim_end(claim, timeline) < earliest_undecided;
  });
}

Timestamp LockChecker::get_claim_end(const Claim& claim, const Timeline& timeline) {
  // An attempt that timed out is its own claim, whenever its incarnation was revoked.
  if (claim.acquisition.outcome == Outcome::timeout) return claim.released_by;
  return std::min(claim.released_by, timeline.get_revocation_time(claim.acquisition.incarnation));
}

}  // namespace rackpool::torture
