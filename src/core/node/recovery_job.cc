#include "core/node/recovery_job.h"

#include "core/index/transaction_table.h"

namespace rackpool {

RecoveryJob::RecoveryJob(Port& port, const Layout& layout, Runtime& runtime, SegmentTable& table,
                         TenantTable& tenants, SectionTable& sections)
    : port_(port),
      layout_(layout),
      runtime_(runtime),
      table_(table),
      tenants_(tenants),
      sections_(sections, sections.claim_slot()),
      worker_(runtime) {}

void RecoveryJob::start(Callbacks callbacks) {
  callbacks_ = std::move(callbacks);
  worker_.start("pool-recovery", ThreadPriority::recovery, [this] {
    if (is_requested_.exchange(false)) roll_back_incarnations();
    return Worker::kUntilWoken;
  });
}

void RecoveryJob::request_recovery() {
  is_requested_.store(true);
  worker_.wake();
}

// Only a segment's owner links blocks of it, so no reference can appear after the revocation.
void RecoveryJob::roll_back_incarnations() {
  port_.register_thread();
  RecoveryState state(port_, layout_);
  const PendingRecoveryWork pending_work = state.get_all_pending_work();
  if (pending_work != PendingRecoveryWork::unknown) return callbacks_.on_work_pending(pending_work);
  std::vector<Segment> segments = table_.load_owned();
  if (!port_.confirm_round_trips()) return;
  std::erase_if(segments, [&](const Segment& segment) {
    return !has_label(segment.permission, 0) || !state.is_unrecovered(segment.permission);
  });
  RACKPOOL_EVENT(rollback_started, segments.size());
  const SectionStack::PacedCall call(sections_, Duration::zero());
  {
    std::optional<SectionGuard> section(std::in_place, sections_, std::source_location::current());
    if (RACKPOOL_MUTANT(recover_marker_outside_section)) section.reset();
    TransactionTable(port_, layout_).recover_transactions();
  }
  clear_tentative_slots(port_, layout_, sections_, segments);
  // The revoked nodes may have had unflushed changes.
  if (!RACKPOOL_MUTANT(skip_recount_after_fence)) tenants_.request_recount(RecountNeed::immediate);

  if (state.record_progress(PendingRecoveryWork::unknown, PendingRecoveryWork::segments)) {
    callbacks_.on_work_pending(PendingRecoveryWork::unknown);
    callbacks_.on_rolled_back(segments.size());
  }
  // Another node may have changed a recovery word first, on behalf of an earlier incarnation.
  request_recovery();
}

}  // namespace rackpool
