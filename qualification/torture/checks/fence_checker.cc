#include "qualification/torture/checks/fence_checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace rackpool::torture {
namespace {

constexpr Timestamp kMaxFailoverNs = 2'000'000'000;

// A fence may precede its observation, but not the last sign of life.
Timestamp get_earliest_fence_time(const IncarnationFacts& facts) {
  const Timestamp last_seen = std::max(facts.revoked_after, facts.last_answer.start);
  return last_seen == kMinTimestamp ? facts.attached_by
                                    : std::min(last_seen, facts.get_fence_time());
}

class FenceChecker {
 public:
  FenceChecker(const Timeline& timeline, Duration lease_duration, Report& report)
      : timeline_(timeline), lease_ns_(lease_duration.count()), report_(report) {
    for (const Fault& fault : timeline.get_faults()) {
      if (fault.injection_start == kMaxTimestamp) continue;
      if (fault.kind == FaultKind::whole_rack) {
        outages_.emplace(fault.injection_start, find_outage_end(fault));
      } else if (fault.kind == FaultKind::device) {
        failovers_.emplace(fault.injection_start, fault.injection_end);
      } else if (fault.kind < FaultKind::quarter_rack || fault.kind >= FaultKind::external) {
        faults_by_node_[fault.node].push_back(&fault);
      }
    }
  }

  void check_incarnation(Incarnation incarnation, const IncarnationFacts& facts) {
    const std::string name =
        fmt::format("node {} incarnation {}", facts.node, static_cast<std::uint64_t>(incarnation));
    check_answers(name, facts);
    report_.count_cases(Check::false_fence);
    const Fault* fatal_fault = find_fatal_fault(incarnation, facts);
    if (fatal_fault != nullptr) {
      check_deadlines(fmt::format("{} ({})", name, to_string(fatal_fault->kind)), facts,
                      fatal_fault->injection_end);
      return;
    }
    const Timestamp fence_time = facts.get_fence_time();
    if (fence_time == kMaxTimestamp) return;
    const Fault* cause = find_recent_fault(facts, fence_time);
    if (cause == nullptr &&
        timeline_.has_host_stall(facts.node, get_earliest_fence_time(facts), fence_time)) {
      ++report_.host_stall_fence_count;
    } else if (cause == nullptr) {
      report_.add_violation(Check::false_fence,
                            fmt::format("{} was fenced at {} with no fault in the preceding lease",
                                        name, format_timestamp(fence_time)));
    } else if (cause->kind == FaultKind::external) {
      // Only the node's own calls show when an external fault took effect.
      check_deadlines(name + " (external fault)", facts,
                      std::max({cause->injection_start, facts.last_answer.end, facts.attached_by}));
    } else if (cause->kind != FaultKind::leave) {
      ++report_.fence_count;
    }
  }

 private:
  // An outage lasts until a node has attached again, or has resumed with its lease.
  [[nodiscard]] Timestamp find_outage_end(const Fault& outage) const {
    Timestamp first_join = kMaxTimestamp;
    for (const auto& [incarnation, facts] : timeline_.get_incarnations()) {
      if (facts.attached_by > outage.injection_end) {
        first_join = std::min(first_join, facts.attached_by);
      } else if (facts.last_answer.start > outage.heal_end) {
        first_join = std::min(first_join, outage.heal_end);
      }
    }
    if (outage.heal_start == kMaxTimestamp) return outage.injection_end;
    return std::clamp(first_join, outage.heal_start, outage.heal_end + lease_ns_);
  }

  // The time of a failover counts against no lease.
  [[nodiscard]] Timestamp get_failover_duration(Timestamp start, Timestamp end) const {
    Timestamp duration = 0;
    for (const auto& [failover_start, failover_end] : failovers_) {
      if (failover_start < end && failover_end > start)
        duration += std::min(end, failover_end) - std::max(start, failover_start);
    }
    return duration;
  }

  // Returns for how long `fault` lasted while the whole rack had not failed.
  [[nodiscard]] Timestamp get_duration_outside_outages(const Fault& fault) const {
    Timestamp duration = fault.heal_start - fault.injection_end -
                         get_failover_duration(fault.injection_end, fault.heal_start);
    for (const Fault& outage : timeline_.get_faults()) {
      if (outage.kind != FaultKind::whole_rack) continue;
      duration -= std::max<Timestamp>(std::min(fault.heal_start, outage.heal_end) -
                                          std::max(fault.injection_end, outage.injection_start),
                                      0);
    }
    return duration;
  }

  [[nodiscard]] bool is_fatal(const Fault& fault) const {
    switch (fault.kind) {
      case FaultKind::kill:
      case FaultKind::cut:
        return true;
      // A pause of all nodes counts against no lease.
      case FaultKind::pause:
      case FaultKind::stuck_reader:
        return get_duration_outside_outages(fault) >= lease_ns_;
      case FaultKind::stall:
      case FaultKind::external_outage:
        return fault.heal_start - fault.injection_end -
                   get_failover_duration(fault.injection_end, fault.heal_start) >=
               lease_ns_;
      default:
        return false;
    }
  }

  // Returns the first fault that had to fence the incarnation.
  [[nodiscard]] const Fault* find_fatal_fault(Incarnation incarnation,
                                              const IncarnationFacts& facts) {
    const Fault* first = nullptr;
    for (const Fault* fault : faults_by_node_[facts.node]) {
      const bool is_target = fault->incarnation == Incarnation::none
                                 ? facts.attached_by < fault->injection_start
                                 : fault->incarnation == incarnation;
      if (is_target && is_fatal(*fault) && fault->injection_start < facts.get_fence_time() &&
          (first == nullptr || fault->injection_end < first->injection_end)) {
        first = fault;
      }
    }
    return first;
  }

  // Returns the latest fault that was in effect during the lease before the fence.
  [[nodiscard]] const Fault* find_recent_fault(const IncarnationFacts& facts,
                                               Timestamp fence_time) {
    const Timestamp earliest = get_earliest_fence_time(facts);
    const Fault* latest = nullptr;
    for (const Fault* fault : faults_by_node_[facts.node]) {
      // A fault has no end if the process that injected it was killed.
      const Timestamp end = fault->heal_end != kMaxTimestamp
                                ? fault->heal_end
                                : fault->injection_end + (5 * lease_ns_);
      if (fault->injection_start <= fence_time && end >= earliest - lease_ns_ &&
          (latest == nullptr || fault->injection_start > latest->injection_start)) {
        latest = fault;
      }
    }
    return latest;
  }

  void check_answers(const std::string& name, const IncarnationFacts& facts) {
    report_.count_cases(Check::failure_after_fence, facts.fenced_call_count);
    const Timestamp fence_time = facts.get_fence_time();
    if (facts.last_answer.start <= fence_time) return;
    report_.add_violation(
        Check::failure_after_fence,
        fmt::format("{} answered {}\n  after {}", name, describe_record(facts.last_answer),
                    fence_time == facts.revoked_by
                        ? "its revocation by " + format_timestamp(fence_time)
                        : describe_record(facts.first_fenced_call)));
  }

  void check_deadlines(const std::string& name, const IncarnationFacts& facts,
                       Timestamp failure_time) {
    const std::vector<Record>& samples = timeline_.get_pool_samples();
    if (samples.empty()) return;
    ++report_.fence_count;
    const bool is_revoked = facts.revoked_by != kMaxTimestamp;
    const Timestamp unrevoked_at =
        std::max(is_revoked ? facts.revoked_after : samples.back().start, facts.last_answer.start);
    check_deadline(Check::fence_deadline, name + " was not revoked", failure_time, unrevoked_at,
                   facts.revoked_by, report_.max_fence_time);
    if (!is_revoked) return;

    auto sample = std::ranges::lower_bound(samples, facts.revoked_by, {}, &Record::start);
    Timestamp unrecovered_at = unrevoked_at;
    for (; sample != samples.end() && sample->expected != 0; ++sample) {
      unrecovered_at = sample->start;
    }
    check_deadline(Check::recovery_deadline, name + " was not recovered", failure_time,
                   unrecovered_at, sample == samples.end() ? kMaxTimestamp : sample->end,
                   report_.max_recovery_time);
  }

  void check_deadline(Check check, const std::string& description, Timestamp failure_time,
                      Timestamp unfinished_at, Timestamp finished_by, Duration& max_time) {
    Timestamp start = failure_time;
    for (const auto& [outage_start, outage_end] : outages_) {
      if (outage_start <= std::min(start + lease_ns_, finished_by)) {
        start = std::max(start, outage_end);
      }
    }
    start += get_failover_duration(start, unfinished_at);
    if (finished_by != kMaxTimestamp) {
      report_.count_cases(check);
      max_time = std::max(max_time, Duration(finished_by - start));
    }
    if (unfinished_at <= start + lease_ns_) return;
    report_.add_violation(
        check, fmt::format("{} {} ms after its failure at {}", description,
                           (unfinished_at - start) / 1'000'000, format_timestamp(start)));
  }

  const Timeline& timeline_;
  std::int64_t lease_ns_;
  Report& report_;
  std::unordered_map<std::uint16_t, std::vector<const Fault*>> faults_by_node_;
  // The end of each outage of the whole rack, by its start.
  std::map<Timestamp, Timestamp> outages_;
  // The same for the failovers of devices.
  std::map<Timestamp, Timestamp> failovers_;
};

// A restart of all devices is a second failure, for which no duration is promised.
void check_failover_duration(const Timeline& timeline, const Fault& failover, Report& report) {
  const Timestamp duration = failover.injection_end - failover.injection_start - failover.steal_ns;
  const auto is_concurrent_restart = [&](const Fault& fault) {
    return fault.kind == FaultKind::pool_restart &&
           fault.injection_start <= failover.injection_end &&
           fault.heal_end >= failover.injection_start;
  };
  if (duration <= kMaxFailoverNs ||
      std::ranges::any_of(timeline.get_faults(), is_concurrent_restart))
    return;
  report.add_violation(
      Check::liveness,
      fmt::format("calls waited for {} ms, excluding steal time, after the device fault at {}",
                  duration / 1'000'000, format_timestamp(failover.injection_start)));
}

}  // namespace

void check_fences(const Timeline& timeline, Duration lease_duration, Report& report) {
  for (const Fault& fault : timeline.get_faults()) {
    if (fault.kind == FaultKind::device) check_failover_duration(timeline, fault, report);
  }
  FenceChecker checker(timeline, lease_duration, report);
  for (const auto& [incarnation, facts] : timeline.get_incarnations()) {
    if (facts.has_joined) checker.check_incarnation(incarnation, facts);
  }
}

}  // namespace rackpool::torture
