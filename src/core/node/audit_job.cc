#include "core/node/audit_job.h"

#include "core/node/member.h"

namespace rackpool {
namespace {

// After each part of an audit, the job pauses for this multiple of the part's duration.
constexpr int kAuditIdleFactor = 3;

}  // namespace

AuditJob::AuditJob(Member& member) : member_(member), worker_(member.runtime) {}

void AuditJob::wake() {
  const std::lock_guard lock(start_mutex_);
  if (std::exchange(may_start_, false))
    worker_.start("pool-auditor", ThreadPriority::normal, [this] { return run_step(); });
  worker_.wake();
}

void AuditJob::stop() {
  {
    const std::lock_guard lock(start_mutex_);
    may_start_ = false;
  }
  worker_.stop();
}

PendingRecoveryWork AuditJob::get_pending_work() const {
  if (needs_audit_ || audit_ || member_.segments.has_unscanned())
    return PendingRecoveryWork::unknown;
  return needs_takeover_ || quarantine_time_ ? PendingRecoveryWork::segments
                                             : PendingRecoveryWork::none;
}

void AuditJob::request_work(PendingRecoveryWork pending_work) {
  if (pending_work == PendingRecoveryWork::none) return;
  needs_takeover_.store(true);
  if (pending_work == PendingRecoveryWork::unknown) needs_audit_.store(true);
  wake();
}

Duration AuditJob::run_step() {
  member_.port.register_thread();
  if (needs_takeover_.exchange(false) ||
      (quarantine_time_ && member_.runtime.get_time() >= *quarantine_time_)) {
    take_over_segments();
  }
  const Duration delay = continue_audit();
  return quarantine_time_ ? std::min(delay, member_.layout.parameters.renew_deadline) : delay;
}

std::vector<Segment> AuditJob::list_orphans(const RecoveryState& state) {
  const Geometry& geometry = member_.layout.geometry;
  std::vector<Segment> segments = member_.segments.load_owned();
  if (!member_.port.confirm_round_trips()) return {};
  std::erase_if(segments, [&](const Segment& segment) {
    const Incarnation owner = segment.permission.owner;
    if (segment.is_malformed(geometry) && !state.is_latest(owner)) {
      member_.damage.report(geometry.get_permission_offset(segment.id), kWordBytes,
                            "permission word");
      return false;
    }
    if (!is_revoked(owner, state.get_ports())) return true;
    // The rollback finds a segment by its owner, so it comes first. None is pending if a stray
    // store has hit the recovery word during a quarantine.
    if (state.is_unrecovered(segment.permission)) {
      member_.recovery.request_recovery();
      return true;
    }
    if (state.get_ports()[to_integer(get_node_id(owner))].allows_takeover(segment.permission) ||
        RACKPOOL_MUTANT(recover_before_revocation_ends))
      return false;
    quarantine_time_ = member_.runtime.get_time() + member_.layout.parameters.renew_deadline;
    return true;
  });
  return segments;
}

void AuditJob::take_over_segments() {
  SegmentTable& table = member_.segments;
  const bool was_quarantined = std::exchange(quarantine_time_, std::nullopt).has_value();
  RecoveryState state(member_.port, member_.layout);
  const std::vector<Segment> orphans = list_orphans(state);
  // The audit that followed the revocation has skipped a quarantined segment.
  if (was_quarantined && !orphans.empty()) needs_audit_.store(true);
  std::vector<Segment> copies;
  for (const Segment& segment : table.take_over_orphans(orphans)) {
    if (!segment.is_retired()) {
      copies.push_back(segment);
    } else if (RACKPOOL_MUTANT(skip_takeover_grace_period)) {
      table.free_segment(segment);
    } else {
      RACKPOOL_EVENT(retired_segment_taken_over, to_integer(segment.id));
      member_.cleaning.add_retired(segment);
    }
  }
  table.close_segments(copies);
  state.record_progress(PendingRecoveryWork::segments, PendingRecoveryWork::none);

  // An audit ends with the same search.
  if (needs_audit_.load() || audit_) return;
  table.visit_all([this](const SegmentState& segment) {
    if (segment.is_due(member_.layout.geometry.get_segment_bytes()))
      member_.cleaning.enqueue_segments({&segment.id, 1});
  });
}

Duration AuditJob::continue_audit() {
  const PoolParameters& parameters = member_.layout.parameters;
  const TimePoint now = member_.runtime.get_time();
  if (!audit_) {
    if (!needs_audit_.exchange(false) && !member_.segments.has_unscanned())
      return Worker::kUntilWoken;
    audit_.emplace(member_.port, member_.layout, member_.segments, member_.damage);
    sealing_deadline_ = now + 2 * parameters.lease_duration;
  } else if (now < next_audit_time_) {
    return next_audit_time_ - now;
  }
  if (sealing_deadline_ && now < *sealing_deadline_ && !audit_->poll_open_segments())
    return get_sealing_interval(member_.layout);
  sealing_deadline_.reset();

  member_.port.wait_for_admission(parameters.renew_deadline);
  const TimePoint start = member_.runtime.get_time();
  if (audit_->scan_next_part()) {
    member_.cleaning.enqueue_segments(audit_->finish_audit());
    audit_.reset();
  }
  const TimePoint end = member_.runtime.get_time();
  next_audit_time_ = end + std::min(kAuditIdleFactor * (end - start), parameters.renew_deadline);
  return Duration::zero();
}

}  // namespace rackpool
