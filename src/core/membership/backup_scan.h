// The ticker fences no node if it joined recently or its clock has stopped. Every other node
// therefore scans too once a record has expired, after a random delay. Of those whose delays end
// together, only the one that increments `backup_scan_count` does.
#pragma once

#include <optional>

#include "core/fabric/port.h"
#include "core/layout/node_record.h"
#include "core/membership/lease_timing.h"

namespace rackpool {

// Agent thread only.
class BackupScanTimer {
 public:
  BackupScanTimer(Port& port, const Layout& layout, const LeaseTiming& timing, Runtime& runtime)
      : port_(port), layout_(layout), timing_(timing), runtime_(runtime) {}

  // Returns whether this node must scan now. Records before `deadline_epoch` have expired.
  // `scan_count` was just loaded. Only its changes matter, so any value is harmless.
  [[nodiscard]] bool try_claim_scan(Epoch safe_epoch, Epoch deadline_epoch,
                                    std::uint64_t scan_count, TimePoint now);

 private:
  Port& port_;
  const Layout& layout_;
  const LeaseTiming& timing_;
  Runtime& runtime_;
  std::optional<TimePoint> scan_time_;
  // The safe epoch and the scan count of the previous call.
  Epoch seen_safe_epoch_{};
  std::uint64_t seen_scan_count_ = 0;
};

}  // namespace rackpool
