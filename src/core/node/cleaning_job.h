// The thread that turns closed segments into free ones. A node cleans in proportion to what it
// allocates, and never waits for another node's cleaner. Writers that wait for it help.
#pragma once

#include <deque>
#include <map>

#include "core/base/worker.h"
#include "core/membership/membership.h"
#include "core/membership/signal_board.h"
#include "core/node/shared_counters.h"
#include "core/reclamation/segment_cleaner.h"
#include "core/reclamation/space_estimate.h"
#include "core/recovery/rollback.h"

namespace rackpool {

// Thread-safe unless stated.
class CleaningJob {
 public:
  CleaningJob(Port& port, const Layout& layout, Runtime& runtime, Membership& membership,
              const SignalBoard& signals, SegmentTable& table, PageUsage& page_usage,
              const DamageReporter& damage, SharedCounters& counters);

  // `on_malformed_segment` is called when a sample has a damaged permission word.
  void start(std::function<void()> on_malformed_segment);
  void stop() { worker_.stop(); }
  // After `stop`: closes the destinations, and returns the work that is left.
  [[nodiscard]] PendingRecoveryWork finish_cleaning();

  // An allocation has taken one of the last free segments, or has found none.
  void request_space(SpaceDemand demand);
  // Cleans one segment on the calling thread, which is outside any read section, if that is needed
  // and few other threads do. Returns whether it has. It abandons the segment at `deadline`.
  bool help_cleaning(TimePoint deadline);
  void enqueue_segments(std::span<const SegmentId> segments);
  // Frees `segment`, which this node owns as retired, after a grace period from now.
  void add_retired(const Segment& segment);
  // Resumes the interrupted cleaning that has left `destination`.
  void add_bound_destination(const BoundDestination& destination);

 private:
  struct RetiredSegment {
    Segment segment;
    // Read from the pool after the last unlink.
    Epoch epoch;
  };

  // What one thread cleans with.
  struct Cleaner {
    explicit Cleaner(CleaningJob& job);

    SegmentCleaner segments;
    TimePoint last_use_time{};
    std::uint64_t last_attempt_epochs = 0;
    // Of the allocation whose thread uses it.
    TimePoint deadline = TimePoint::max();
  };

  Duration run_step();
  void close_destination(Cleaner& cleaner);
  // Returns whether any cleaner still has a destination.
  bool close_destinations(Duration min_idle_duration);
  void free_expired();
  // Enqueues the segments whose retry time has come, and returns the time until the next one.
  Duration enqueue_retries();
  // Each returns whether it has made an attempt.
  bool clean_due_segment();
  bool clean_for_demand(Cleaner& cleaner);
  // Makes one attempt for each of `bound_destinations_`.
  void resume_cleanings();
  // Returns whether the victim no longer needs the copies in `destination`.
  bool try_resume_cleaning(const BoundDestination& destination);
  // With a `bound_destination`, it only links the copies in that segment.
  SegmentCleaner::Outcome clean_segment(Cleaner& cleaner, const SegmentState& victim,
                                        std::optional<SegmentId> bound_destination = {});
  [[nodiscard]] bool is_claimed(const Cleaner& cleaner, const SegmentState& state) const;

  Port& port_;
  const Layout& layout_;
  Runtime& runtime_;
  Membership& membership_;
  const SignalBoard& signals_;
  SegmentTable& table_;
  PageUsage& page_usage_;
  const DamageReporter& damage_;
  SharedCounters& counters_;
  std::function<void()> on_malformed_segment_;
  DestinationClaims destination_claims_;

  Mutex mutex_;
  std::deque<RetiredSegment> retired_;
  std::vector<SegmentId> due_;
  std::vector<BoundDestination> bound_destinations_;
  SpaceDemand demand_;
  // How many bytes the job may still free without a further request.
  std::uint64_t credit_bytes_ = 0;
  std::vector<std::unique_ptr<Cleaner>> idle_helpers_;
  std::size_t busy_helper_count_ = 0;

  // The job's thread only.
  Cleaner cleaner_;
  // Taken from `due_`. They share one wait for admission.
  std::vector<SegmentId> admitted_;
  // Due segments that could not be cleaned, and when to try again.
  std::map<SegmentId, TimePoint> retry_times_;
  Worker worker_;
};

}  // namespace rackpool
