#include "qualification/torture/checks/history_checker.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include <algorithm>

#include "qualification/torture/checks/fence_checker.h"
#include "rackpool/page_cache.h"

namespace rackpool::torture {
namespace {

// Whether the public headers allow the call to end with its outcome.
bool is_documented(const Record& call) {
  const RecordKind kind = call.kind;
  const bool is_publish =
      kind == RecordKind::put || kind == RecordKind::insert || kind == RecordKind::replace;
  const bool is_write = is_publish || kind == RecordKind::erase;
  switch (call.outcome) {
    case Outcome::not_found:
      return kind == RecordKind::read || kind == RecordKind::erase ||
             kind == RecordKind::single_page;
    case Outcome::conflict:
      return kind == RecordKind::insert || has_expected_value(call);
    case Outcome::corrupt:
      return kind <= RecordKind::erase;
    case Outcome::unknown:
      return is_write || kind == RecordKind::single_page;
    case Outcome::full:
      return is_publish || kind == RecordKind::single_page;
    case Outcome::timeout:
      return kind == RecordKind::lock_acquire;
    case Outcome::undocumented_error:
      return false;
    default:
      return true;
  }
}

Check get_content_check(RecordKind kind) {
  if (kind >= RecordKind::page_read) return Check::page_bytes;
  return kind == RecordKind::view_load ? Check::view_stability : Check::value_bytes;
}

std::string describe_wait_status(int status) {
  return WIFSIGNALED(status) ? fmt::format("signal {}", WTERMSIG(status))
                             : fmt::format("exit code {}", WEXITSTATUS(status));
}

}  // namespace

void HistoryChecker::add_slice(const HistorySlice& slice) {
  report_.max_clock_uncertainty = std::max(report_.max_clock_uncertainty, slice.clock_uncertainty);
  for (const Record& record : slice.records) {
    timeline_.add_record(record);
    if (record.kind > RecordKind::attachment_check) {
      add_event(record);
    } else {
      if (record.kind != RecordKind::page_load) check_outcome(record);
      count_call(record);
      early_calls_.push_back(record);
    }
  }
  const auto ready = std::ranges::partition(
      early_calls_, [&](const Record& call) { return call.start >= slice.watermark; });
  std::ranges::sort(ready, {}, &Record::start);
  for (const Record& call : ready) dispatch_call(call);
  early_calls_.erase(ready.begin(), ready.end());
  advance_registers(slice.watermark);
  advance_locks(slice.watermark);
  mismatches_.advance(slice.watermark, damage_, report_);
  damage_.advance(slice.watermark, timeline_);
}

void HistoryChecker::add_external_fault(const Fault& fault) {
  timeline_.add_fault(fault);
  if (fault.kind == FaultKind::external) ++report_.external_fault_count;
}

Report HistoryChecker::finish() {
  for (const auto& [key, checker] : registers_) changed_keys_.insert(key);
  add_slice({.watermark = kMaxTimestamp});
  check_fences(timeline_, lease_duration_, report_);
  damage_.finish(timeline_, lease_duration_, report_);
  if (first_progress_ < last_progress_) {
    report_.load_duration = Duration(last_progress_ - first_progress_);
  }
  return report_;
}

void HistoryChecker::add_event(const Record& event) {
  switch (event.kind) {
    case RecordKind::header:
      report_.node_count = event.subject;
      lease_duration_ = Duration(event.value);
      break;
    case RecordKind::progress:
      report_.lookup_count += event.value;
      report_.update_count += event.expected;
      report_.count_cases(Check::value_bytes, event.subject);
      report_.count_cases(Check::tenant_isolation, event.subject);
      if (event.node >= report_.node_count) break;
      first_progress_ = std::min(first_progress_, event.start);
      last_progress_ = std::max(last_progress_, event.end);
      break;
    case RecordKind::fault_began:
      if (event.outcome != Outcome::ok) break;
      ++report_.fault_counts.at(event.variant);
      if (static_cast<FaultKind>(event.variant) == FaultKind::scribble) {
        report_.count_cases(Check::damage_containment);
        last_scribble_time_ = std::max(last_scribble_time_, event.end);
      }
      break;
    case RecordKind::process_exited:
      if (event.outcome == Outcome::ok) break;
      report_.add_violation(
          Check::liveness,
          fmt::format("node {} ended by itself with {} at {}; see its log", event.node,
                      describe_wait_status(static_cast<int>(event.value)),
                      format_timestamp(event.end)));
      break;
    case RecordKind::wild_store:
      mismatches_.add_wild_store(event);
      break;
    case RecordKind::checksum_mismatch:
      mismatches_.add_mismatch(event);
      break;
    case RecordKind::unrecorded_write:
      // The record follows the start of its wild stores, and they have ended by this time.
      damage_.add_unrecorded_write(event, last_scribble_time_ + kMaxCallDuration.count());
      break;
    case RecordKind::unrecorded_corrupt_read:
      damage_.add_damage(event);
      break;
    case RecordKind::audit:
      if (event.variant >= kCheckCount) break;
      if (static_cast<Check>(event.variant) == Check::damage_containment &&
          event.outcome == Outcome::corrupt) {
        damage_.add_damage(event);
        break;
      }
      report_.count_cases(static_cast<Check>(event.variant), event.value);
      if (event.outcome == Outcome::ok) break;
      report_.add_violation(
          static_cast<Check>(event.variant),
          fmt::format("the audit at {} failed; the output above or a node's log has the reason",
                      format_timestamp(event.end)));
      break;
    default:
      break;
  }
}

void HistoryChecker::check_outcome(const Record& call) {
  const auto report = [&](Check check, std::string_view description) {
    report_.add_violation(check, fmt::format("{}: {}", description, describe_record(call)));
  };
  if (call.outcome == Outcome::wrong_bytes) report(get_content_check(call.kind), "wrong bytes");
  if (call.outcome == Outcome::wrong_tenant) report(Check::tenant_isolation, "foreign bytes");
  if (call.outcome == Outcome::output_not_zeroed) {
    report(Check::failure_after_fence, "a failed read left bytes in its output");
  }
  if (call.is_invocation != 0) return;
  report_.count_cases(Check::liveness);
  if (!is_documented(call)) report(Check::liveness, "an undocumented result");
  if (Duration(call.end - call.start) > kMaxCallDuration) report(Check::liveness, "a call blocked");
}

void HistoryChecker::count_call(const Record& call) {
  const bool is_read = call.kind == RecordKind::read || call.kind == RecordKind::view_load ||
                       call.kind == RecordKind::page_read;
  if (is_read && call.outcome == Outcome::ok) {
    report_.count_cases(get_content_check(call.kind));
    report_.count_cases(Check::tenant_isolation);
    report_.count_cases(Check::checksum_mismatch);
  }
  if (call.kind > RecordKind::erase || call.node >= report_.node_count) return;
  if (call.kind == RecordKind::read && is_answer(call.outcome)) ++report_.lookup_count;
  if (is_read) return;
  if (is_answer(call.outcome)) ++report_.update_count;
  if (call.outcome == Outcome::full) ++report_.refused_count;
  if (call.outcome == Outcome::unknown) ++report_.interrupted_write_count;
}

void HistoryChecker::dispatch_call(const Record& call) {
  if (call.kind == RecordKind::page_load) {
    if (call.outcome == Outcome::ok) check_load(call);
  } else if (call.kind == RecordKind::view_load) {
    // A view names the writer of its value, but not the time of the write.
    const Record write{kMinTimestamp, call.end, static_cast<Incarnation>(call.expected)};
    if (call.outcome == Outcome::corrupt && !timeline_.is_damage_possible(write, call.end)) {
      report_.add_violation(Check::view_stability,
                            "an open view became corrupt: " + describe_record(call));
    }
  } else if (call.kind <= RecordKind::erase) {
    const bool has_effect = is_answer(call.outcome) || call.outcome == Outcome::unknown;
    if (!has_effect || !is_documented(call) || failed_keys_.contains(call.subject)) {
      return;
    }
    registers_[call.subject].add_call(call);
    changed_keys_.insert(call.subject);
    report_.count_cases(Check::linearizability);
  } else if (call.kind <= RecordKind::lock_release) {
    const LockName name{call.variant, call.subject};
    locks_[name].add_call(call, timeline_, report_);
    changed_locks_.insert(name);
  }
}

// Neither loader was fenced while it ran.
void HistoryChecker::check_load(const Record& load) {
  report_.count_cases(Check::single_flight);
  std::vector<Record>& loads = running_loads_[load.subject];
  // A waiter may take over a load that has stalled.
  const Timestamp stall_start = load.start - LoadLockOptions{}.stall_timeout.count();
  std::erase_if(loads, [&](const Record& other) {
    return other.end <= load.start || other.start <= stall_start;
  });
  for (const Record& other : loads) {
    // With uncertain clocks, only an overlap beyond the uncertainty of both intervals is certain.
    const Timestamp overlap = std::min(other.end, load.end) - load.start;
    if (other.value < load.value + load.expected && load.value < other.value + other.expected &&
        Duration(overlap) > 2 * report_.max_clock_uncertainty &&
        !timeline_.is_takeover_possible(other, load) &&
        !timeline_.is_takeover_possible(load, other)) {
      report_.add_violation(Check::single_flight,
                            fmt::format("two loads overlap: {}\n  and {}", describe_record(other),
                                        describe_record(load)));
    }
  }
  loads.push_back(load);
}

void HistoryChecker::advance_registers(Timestamp watermark) {
  std::erase_if(changed_keys_, [&](std::uint64_t key) {
    RegisterChecker& checker = registers_[key];
    const auto violation = checker.advance(watermark, timeline_);
    for (const ExposedValue& value : checker.take_exposed_values())
      damage_.add_exposed_value(value);
    if (!violation) return !checker.has_undecided_calls();
    report_.add_violation(violation->check, fmt::format("key {}: {}", key, violation->description));
    failed_keys_.insert(key);
    registers_.erase(key);
    return true;
  });
}

void HistoryChecker::advance_locks(Timestamp watermark) {
  std::erase_if(changed_locks_, [&](const LockName& name) {
    LockChecker& checker = locks_[name];
    checker.advance(watermark, timeline_, report_);
    return !checker.has_undecided_calls();
  });
}

}  // namespace rackpool::torture
