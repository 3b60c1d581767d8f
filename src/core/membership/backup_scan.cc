#include "core/membership/backup_scan.h"

#include <utility>

namespace rackpool {

bool BackupScanTimer::try_claim_scan(Epoch safe_epoch, Epoch deadline_epoch,
                                     std::uint64_t scan_count, TimePoint now) {
  if (RACKPOOL_MUTANT(skip_backup_scan)) return false;
  const bool has_other_scan = std::exchange(seen_scan_count_, scan_count) != scan_count;
  if (safe_epoch >= deadline_epoch) {
    scan_time_.reset();
    return false;
  }
  // A safe epoch that rises also suggests that some other node scans.
  const bool has_progress =
      std::exchange(seen_safe_epoch_, safe_epoch) != safe_epoch || has_other_scan;
  if (has_progress) scan_time_.reset();
  const bool is_due = scan_time_ && now >= *scan_time_;
  if (is_due || !scan_time_) {
    // `has_progress` proves no fence: `safe_epoch` also rises when one of several expired nodes
    // rejoins, and a node that claimed a scan may fail. So `overdue_tick_count` shortens a
    // restarted `delay`, down to a quarter, in which the other node's scan can finish.
    const auto overdue_tick_count =
        static_cast<std::int64_t>(has_progress ? count_lag(safe_epoch + 1, deadline_epoch) : 0);
    const Duration delay = timing_.compute_backup_scan_delay(runtime_.get_random());
    scan_time_ =
        now + std::max(delay - layout_.parameters.tick_interval * overdue_tick_count, delay / 4);
    if (RACKPOOL_MUTANT(restart_backup_scan_delay)) scan_time_ = now + delay;
  }
  if (!is_due ||
      port_.compare_exchange(layout_.backup_scan_count, scan_count, scan_count + 1) != scan_count) {
    return false;
  }
  ++seen_scan_count_;
  return true;
}

}  // namespace rackpool
