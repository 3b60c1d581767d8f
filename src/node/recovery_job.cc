#include "node/recovery_job.h"

#include "base/errors.h"
#include "node/member.h"

namespace rackpool {
namespace {

// After each part of an audit, the job pauses for this multiple of the part's duration.
constexpr int kAuditIdleFactor = 3;

}  // namespace

RecoveryJob::RecoveryJob(Member& member) : member_(member), worker_(member.runtime) {}

void RecoveryJob::start() {
  worker_.start("pool-recovery", ThreadPriority::recovery, [this] { return run_step(); });
}

Leftovers RecoveryJob::get_leftovers() const {
  if (needs_audit_ || audit_ || member_.segments.has_unscanned()) return Leftovers::unknown;
  return quarantine_time_ ? Leftovers::segments : Leftovers::none;
}

void RecoveryJob::request_recovery() {
  is_requested_.store(true);
  worker_.wake();
}

void RecoveryJob::request_repair() {
  is_repair_requested_.store(true);
  request_recovery();
}

Duration RecoveryJob::run_step() {
  member_.port.register_thread();
  if (is_requested_.exchange(false) ||
      (quarantine_time_ && member_.runtime.get_time() >= *quarantine_time_)) {
    recover_incarnations();
  }
  const Duration delay = continue_audit();
  return quarantine_time_ ? std::min(delay, member_.layout.parameters.renew_deadline) : delay;
}

// The order is revocation, rollback, takeover, audit. Only a segment's owner links blocks of it, so
// no reference can appear after the revocation.
void RecoveryJob::recover_incarnations() {
  RecoveryState state(member_.port, member_.layout, member_.segments);
  const Leftovers leftovers = state.get_all_leftovers();
  if (!is_repair_requested_.exchange(false) && leftovers == Leftovers::none && !quarantine_time_)
    return;
  std::vector<Segment> orphans = member_.segments.load_owned();
  if (!member_.port.confirm_round_trips()) return;
  std::erase_if(orphans, [&](const Segment& segment) {
    const Incarnation owner = segment.permission.owner;
    return !is_revoked(owner, state.get_ports()) &&
           (!segment.is_malformed(member_.layout.geometry) || state.is_latest(owner));
  });
  std::vector<Segment> open_segments;
  std::ranges::copy_if(orphans, std::back_inserter(open_segments), [&](const Segment& segment) {
    return has_label(segment.permission, 0) && state.is_unrecovered(segment.permission);
  });
  RACKPOOL_EVENT(rollback_started, open_segments.size());
  clear_tentative_slots(member_.port, member_.layout, open_segments);

  const bool was_quarantined = std::exchange(quarantine_time_, std::nullopt).has_value();
  for (const Segment& segment : orphans) {
    const Incarnation owner = segment.permission.owner;
    if (segment.is_malformed(member_.layout.geometry)) {
      member_.damage.report(member_.layout.geometry.get_permission_offset(segment.id), kWordBytes,
                            "permission word");
    }
    if (!state.is_latest(owner) || RACKPOOL_MUTANT(recover_before_revocation_ends) ||
        state.get_ports()[to_integer(get_node_id(owner))].allows_takeover(segment.permission)) {
      take_over_segment(segment);
      // The audit that followed the revocation has skipped the segment.
      needs_audit_ = needs_audit_ || was_quarantined;
    } else {
      quarantine_time_ = member_.runtime.get_time() + member_.layout.parameters.renew_deadline;
    }
  }
  if (leftovers == Leftovers::none) return;

  // An audit ends with the same search for due segments.
  const Leftovers recorded = state.record_recovery();
  if (recorded == Leftovers::unknown) {
    needs_audit_ = true;
    member_.report_event(NodeEvent::Kind::recovered, member_.port.get_incarnation(),
                         concatenate("rolled back ", open_segments.size(), " open segments"));
  } else if (recorded == Leftovers::segments) {
    member_.segments.visit_all([this](const SegmentState& segment) {
      if (segment.is_due(member_.layout.geometry.get_segment_bytes()))
        member_.cleaning.add_due({&segment.id, 1});
    });
  }
  // Another node may have changed a recovery word first, on behalf of an earlier incarnation.
  request_recovery();
}

void RecoveryJob::take_over_segment(Segment segment) {
  SegmentTable& table = member_.segments;
  const Permission previous = segment.permission;
  const bool is_copy = previous.is_writable && has_label(previous, kCopyLabel);
  if (!is_copy && !segment.is_retired()) return table.request_audit(segment);
  if (!table.change_permission(
          segment, {member_.port.get_incarnation(), false, previous.label, previous.sealed_bytes}))
    return;
  if (is_copy) return table.close_segment(segment, kValueLabel, previous.sealed_bytes);
  RACKPOOL_EVENT(retired_segment_taken_over, to_integer(segment.id));
  if (RACKPOOL_MUTANT(skip_takeover_grace_period)) return table.free_segment(segment);
  member_.cleaning.add_retired(segment);
}

Duration RecoveryJob::continue_audit() {
  const TimePoint start = member_.runtime.get_time();
  if (!audit_) {
    if (!std::exchange(needs_audit_, false) && !member_.segments.has_unscanned())
      return Worker::kUntilWoken;
    audit_.emplace(member_.port, member_.layout, member_.segments, member_.damage);
    sealing_deadline_ = start + 2 * member_.layout.parameters.lease_duration;
  } else if (start < next_audit_time_) {
    return next_audit_time_ - start;
  }
  if (sealing_deadline_ && start < *sealing_deadline_ && !audit_->poll_open_segments())
    return get_sealing_interval(member_.layout);
  sealing_deadline_.reset();
  if (audit_->scan_next_part()) {
    member_.cleaning.add_due(audit_->finish_audit());
    audit_.reset();
  }
  const TimePoint end = member_.runtime.get_time();
  next_audit_time_ = end + kAuditIdleFactor * (end - start);
  return Duration::zero();
}

}  // namespace rackpool
