#include "core/node/audit_job.h"

#include "core/heap/heap.h"

namespace rackpool {
namespace {

// After each part of an audit, the job pauses for this multiple of the part's duration.
constexpr int kAuditIdleFactor = 3;
// A healthy node has sealed twice, and so reported its garbage, after this many sealing intervals.
// An audit waits no longer, because allocations may need its unscanned segments.
constexpr int kSealingWaitCount = 4;

}  // namespace

AuditJob::AuditJob(Port& port, const Layout& layout, Runtime& runtime, SegmentTable& table,
                   SectionTable& sections, const SignalBoard& signals, const DamageReporter& damage)
    : port_(port),
      layout_(layout),
      runtime_(runtime),
      table_(table),
      sections_(sections),
      signals_(signals),
      damage_(damage),
      worker_(runtime, "pool-auditor", [this] { return run_step(); }) {}

PendingRecoveryWork AuditJob::get_pending_work() const {
  if (needs_audit_ || audit_ || table_.has_unscanned()) return PendingRecoveryWork::unknown;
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
  port_.register_thread();
  if (needs_takeover_.exchange(false) ||
      (quarantine_time_ && runtime_.get_time() >= *quarantine_time_)) {
    take_over_segments();
  }
  const Duration audit_delay = continue_audit();
  const Duration delay = std::min(audit_delay, callbacks_.continue_recount());
  return quarantine_time_ ? std::min(delay, layout_.parameters.renew_deadline) : delay;
}

std::vector<Segment> AuditJob::list_orphans(const RecoveryState& state) {
  const Geometry& geometry = layout_.geometry;
  std::vector<Segment> segments = table_.load_owned();
  if (!port_.confirm_round_trips()) return {};
  std::erase_if(segments, [&](const Segment& segment) {
    const Incarnation owner = segment.permission.owner;
    if (segment.is_malformed(geometry) && !state.is_latest(owner)) {
      damage_.report(geometry.get_permission_offset(segment.id), kWordBytes, "permission word");
      return false;
    }
    if (!is_revoked(owner, state.get_ports())) return true;
    // The rollback finds a segment by its owner, so it comes first. None is pending if a stray
    // store has hit the recovery word during a quarantine.
    if (state.is_unrecovered(segment.permission)) {
      if (!RACKPOOL_MUTANT(skip_repeated_rollback)) callbacks_.on_rollback_needed();
      return true;
    }
    if (state.get_ports()[to_integer(get_node_id(owner))].allows_takeover(segment.permission))
      return false;
    quarantine_time_ = runtime_.get_time() + layout_.parameters.renew_deadline;
    return true;
  });
  return segments;
}

void AuditJob::take_over_segments() {
  const bool was_quarantined = std::exchange(quarantine_time_, std::nullopt).has_value();
  RecoveryState state(port_, layout_);
  const std::vector<Segment> orphans = list_orphans(state);
  // The audit that followed the revocation has skipped a quarantined segment.
  if (was_quarantined && !orphans.empty()) needs_audit_.store(true);
  std::vector<Segment> copies;
  for (const Segment& segment : table_.take_over_orphans(orphans)) {
    if (RACKPOOL_MUTANT(skip_takeover_grace_period) && segment.is_retired()) {
      table_.free_segment(segment);
      continue;
    }
    if (!segment.is_retired()) {
      copies.push_back(segment);
    } else {
      RACKPOOL_EVENT(retired_segment_taken_over, to_integer(segment.id));
      callbacks_.on_segment_retired(segment);
    }
  }
  table_.close_segments(copies);
  state.record_progress(PendingRecoveryWork::segments, PendingRecoveryWork::none);

  // An audit ends with the same search.
  if (needs_audit_.load() || audit_) return;
  table_.visit_all([this](const SegmentState& segment) {
    if (segment.is_due(layout_.geometry.get_segment_bytes()))
      callbacks_.on_segments_due({&segment.id, 1});
  });
}

// It never blocks, so that takeovers keep their deadline. A congested fabric lengthens each part,
// and with it the pause that follows.
Duration AuditJob::continue_audit() {
  const Duration sealing_interval = get_sealing_interval(layout_);
  if (!audit_) {
    if (!needs_audit_.exchange(false) && !table_.has_unscanned()) return Worker::kUntilWoken;
    holds_segments_ = table_.has_unscanned();
    audit_.emplace(port_, layout_, table_, sections_, damage_);
    sealing_deadline_ = runtime_.get_time() + kSealingWaitCount * sealing_interval;
  }
  const TimePoint start = runtime_.get_time();
  // Unscanned segments would pile up behind the last wait, and allocations would evict pages.
  if (is_scan_complete_ && table_.has_unscanned()) next_audit_time_ = start;
  // A pause between two parts would use up the timeout of values that wait for those segments.
  if (!is_scan_complete_ && (holds_segments_ || table_.has_unscanned()) &&
      signals_.is_active(Signal::value_priority)) {
    next_audit_time_ = start;
  }
  if (start < next_audit_time_) return next_audit_time_ - start;
  if (sealing_deadline_ && !audit_->poll_open_segments() && start < *sealing_deadline_)
    return sealing_interval;
  sealing_deadline_.reset();

  if (std::exchange(is_scan_complete_, false)) {
    const IndexAudit::Findings findings = audit_->finish_audit();
    callbacks_.on_segments_due(findings.due);
    std::ranges::for_each(findings.bound_destinations, callbacks_.on_cleaning_interrupted);
    audit_.reset();
    return Duration::zero();
  }
  is_scan_complete_ = audit_->scan_next_part();
  const TimePoint end = runtime_.get_time();
  // The correction would include the garbage that healthy nodes have yet to report.
  next_audit_time_ = end + (is_scan_complete_ ? kSealingWaitCount * sealing_interval
                                              : std::min(kAuditIdleFactor * (end - start),
                                                         layout_.parameters.renew_deadline));
  return Duration::zero();
}

}  // namespace rackpool
