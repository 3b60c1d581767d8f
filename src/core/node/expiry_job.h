// Erases the expired values that nobody reads. The node that advances the epoch scans the index for
// them, and the other nodes help while it finds many.
#pragma once

#include <memory>

#include "core/base/on_demand_worker.h"

namespace rackpool {

struct Member;

class ExpiryJob {
 public:
  explicit ExpiryJob(Member& member);
  ~ExpiryJob();

  // Starts the job's thread if it is not running.
  void ensure_started() {
    if (!worker_.has_thread()) worker_.wake();
  }
  void stop() { worker_.stop(); }

 private:
  struct Sweep;

  Duration run_step();
  // Returns whether this node should take the next part of the index now.
  bool should_take_part(TimePoint now);
  void take_part();
  // Scans and erases the next values of the part, and returns whether many had expired.
  bool sweep_values();

  Member& member_;
  // Set from the first part on.
  std::unique_ptr<Sweep> sweep_;
  TimePoint next_sweep_time_{};
  bool has_backlog_ = false;
  std::uint64_t backlog_count_ = 0;
  std::uint64_t signal_value_ = 0;

  // A pass over the index that began before this time is followed by another.
  TimePoint active_time_{};
  TimePoint pass_start_time_{};
  // Set between two passes.
  std::optional<TimePoint> pass_end_time_;
  std::uint64_t pass_number_ = 0;
  // Of the values that the current or last pass has kept.
  ExpiryTime earliest_expiry_{UINT64_MAX};

  OnDemandWorker worker_;
};

}  // namespace rackpool
