// The thread that turns closed segments into free ones. A node cleans in proportion to what it
// allocates, and never waits for another node's cleaner.
#pragma once

#include <deque>

#include "base/worker.h"
#include "recovery/segment_cleaner.h"
#include "recovery/space_survey.h"

namespace rackpool {

struct Member;

// Thread-safe unless stated.
class CleaningJob {
 public:
  explicit CleaningJob(Member& member);

  void start();
  void stop() { worker_.stop(); }
  // After `stop`: closes the destination, and returns whether any due or retired segment is left.
  [[nodiscard]] bool finish_cleaning();

  // An allocation has taken one of the last free segments, or has found none.
  void request_space(SpaceDemand demand);
  void add_due(std::span<const SegmentId> segments);
  // Frees `segment`, which this node owns as retired, after a grace period from now.
  void add_retired(const Segment& segment);

 private:
  struct RetiredSegment {
    Segment segment;
    // Read from the pool after the last unlink.
    Epoch epoch;
  };

  Duration run_step();
  void free_expired();
  // Each returns whether it should be called again at once.
  bool clean_due_segment();
  bool clean_for_demand();
  SegmentCleaner::Outcome clean_segment(const SegmentState& victim);
  [[nodiscard]] bool is_claimed(const SegmentState& state) const;

  Member& member_;

  Mutex mutex_;
  std::deque<RetiredSegment> retired_;
  std::vector<SegmentId> due_;
  SpaceDemand demand_;
  // How many bytes the job may still free without a further request.
  std::uint64_t credit_bytes_ = 0;

  // The job's thread only.
  SegmentCleaner cleaner_;
  // Due segments that are tried again after a pause.
  std::vector<SegmentId> deferred_;
  TimePoint last_cleaning_time_{};
  std::uint64_t last_cleaning_epochs_ = 0;
  Worker worker_;
};

}  // namespace rackpool
