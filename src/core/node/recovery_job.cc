#include "core/node/recovery_job.h"

#include "core/base/errors.h"
#include "core/index/transaction_table.h"
#include "core/node/member.h"

namespace rackpool {

RecoveryJob::RecoveryJob(Member& member) : member_(member), worker_(member.runtime) {}

void RecoveryJob::start() {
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
  member_.port.register_thread();
  RecoveryState state(member_.port, member_.layout);
  const PendingRecoveryWork pending_work = state.get_all_pending_work();
  if (pending_work != PendingRecoveryWork::unknown) return member_.audit.request_work(pending_work);
  std::vector<Segment> segments = member_.segments.load_owned();
  if (!member_.port.confirm_round_trips()) return;
  std::erase_if(segments, [&](const Segment& segment) {
    return !has_label(segment.permission, 0) || !state.is_unrecovered(segment.permission);
  });
  RACKPOOL_EVENT(rollback_started, segments.size());
  TransactionTable(member_.port, member_.layout).recover_transactions();
  clear_tentative_slots(member_.port, member_.layout, segments);

  if (state.record_progress(PendingRecoveryWork::unknown, PendingRecoveryWork::segments)) {
    member_.audit.request_work(PendingRecoveryWork::unknown);
    member_.report_event(NodeEvent::Kind::recovered, member_.port.get_incarnation(),
                         concatenate("rolled back ", segments.size(), " open segments"));
  }
  // Another node may have changed a recovery word first, on behalf of an earlier incarnation.
  request_recovery();
}

}  // namespace rackpool
