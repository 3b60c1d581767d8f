#pragma once

#include <optional>
#include <vector>

#include "qualification/replay/workload.h"
#include "rackpool/pool.h"

namespace rackpool::replay {

// Disjoint intervals of the workload's time, in order. The last one may be open.
class IntervalSet {
 public:
  // Opens or closes the last interval. `time` never decreases.
  void set_active(bool is_active, Duration time);
  [[nodiscard]] bool is_active() const;
  // Returns the total length of the intersection with [begin, end].
  [[nodiscard]] Duration get_overlap(Duration begin, Duration end) const;
  [[nodiscard]] bool has_overlap(Duration begin, Duration end) const {
    return get_overlap(begin, end + Duration(1)) > Duration::zero();
  }

 private:
  std::vector<std::pair<Duration, Duration>> intervals_;
};

// Relates the injected faults to the fences and recoveries that the pool's status shows. All times
// are the workload's, and never decrease.
class FaultTracker {
 public:
  struct NodeHistory {
    // An injected fault is in effect.
    IntervalSet faulty;
    // The node is killed, paused, cut or fenced.
    IntervalSet unavailable;
    // From a fault's injection until it has ended and the node is available again.
    IntervalSet affected;
    // The latest incarnation that was seen revoked.
    Incarnation revoked_incarnation = Incarnation::none;
  };

  struct Totals {
    std::uint64_t fence_count = 0;
    std::uint64_t false_fence_count = 0;
    std::uint64_t host_stall_fence_count = 0;
    Duration max_fence_time{};
    Duration max_recovery_time{};
  };

  explicit FaultTracker(std::uint32_t node_count) : nodes_(node_count) {}

  void record_fault(std::uint32_t node_index, FaultKind kind, Duration delay, Duration time);
  void record_status(const PoolStatus& status, Duration time);
  // The host of this virtual machine stopped a core within [begin, end], which explains the fences
  // of that interval. It follows the `record_status` of `end`.
  void record_host_stall(Duration begin, Duration end);

  // Whether a fence or a recovery is being timed, so that the status should be polled often.
  [[nodiscard]] bool is_timing() const;
  [[nodiscard]] const NodeHistory& get_history(std::uint32_t node_index) const {
    return nodes_[node_index].history;
  }
  [[nodiscard]] bool is_paused(std::uint32_t node_index) const {
    return nodes_[node_index].is_paused;
  }
  // A fault is in effect on any node.
  [[nodiscard]] const IntervalSet& get_rack_faults() const { return rack_faults_; }
  [[nodiscard]] const Totals& get_totals() const { return totals_; }

 private:
  struct TrackedNode {
    NodeHistory history;
    bool is_killed = false;
    bool is_paused = false;
    bool is_cut = false;
    bool is_delayed = false;
    bool is_live = true;
    Incarnation incarnation = Incarnation::none;
    // It reads as live until it is fenced, even after the restart.
    Incarnation killed_incarnation = Incarnation::none;
    // When the faults in effect began, until they end or cause a fence.
    std::optional<Duration> injection_time;

    [[nodiscard]] bool is_stopped() const { return is_killed || is_paused || is_cut; }
  };

  static void update_intervals(TrackedNode& node, Duration time);
  void record_revocation(TrackedNode& node, Incarnation incarnation, Duration lease_duration,
                         Duration time);
  [[nodiscard]] Duration get_attached_time(Duration begin, Duration end) const {
    return end - begin - rack_outages_.get_overlap(begin, end);
  }

  std::vector<TrackedNode> nodes_;
  IntervalSet rack_faults_;
  // No node is available.
  IntervalSet rack_outages_;
  // The injection time of the earliest fault whose node is fenced and not yet recovered.
  std::optional<Duration> unrecovered_injection_time_;
  // The times of the fences in `Totals::false_fence_count`.
  std::vector<Duration> false_fence_times_;
  Totals totals_;
};

}  // namespace rackpool::replay
