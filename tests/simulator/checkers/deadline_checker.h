// Checks the timing promises in virtual time: a failed node is revoked and loses its segments
// within `lease_duration` (P3, P4), and a healthy node seals in time (P6) and is never fenced.
#pragma once

#include "simulator/checkers/fence_checker.h"

namespace rackpool::simulation {

class DeadlineChecker final : public PoolObserver {
 public:
  // Without `is_enabled`, because the run preempts threads without bound, nothing is checked.
  DeadlineChecker(Scheduler& scheduler, SimulatedPool& pool, Recorder& recorder,
                  FenceChecker& fences, Duration lease_duration, Duration sealing_deadline,
                  bool is_enabled);

  [[nodiscard]] bool is_enabled() const { return is_enabled_; }

  // Impairments nest. An impaired node may be fenced, and is not relied on to fence others. With
  // `affects_clock` it may also fence healthy nodes.
  void begin_impairment(NodeId node_id, bool affects_clock = false);
  void end_impairment(NodeId node_id);

  // Every node stops until `end_time`. That excuses a late sealing, but no fence.
  void begin_machine_stall(Duration end_time) { machine_stall_end_ = end_time; }

  // Calls may wait for a failover from now until `end_time`. That delays sealings and fences, but
  // excuses no fence.
  void extend_failover(Duration end_time);
  // The virtual time less that of all failovers. The deadlines of leases are measured in it.
  [[nodiscard]] Duration get_serving_time() const;
  // Sleeps for `duration` of serving time. Returns false, possibly early, if that takes more than
  // `timeout` of virtual time.
  bool wait_for_serving_time(Duration duration, Duration timeout = Duration::max());

  // The node's next incarnation counts its first lease from now, which is before its attach.
  void begin_join(NodeId node_id);

  // Called `lease_duration` of serving time after `failure_time`, when `incarnation` has been
  // unable to renew its lease ever since. Returns whether a healthy node was there to meet the
  // deadline, and no other node has failed since, so that the recovery must be complete too.
  bool check_fenced(Incarnation incarnation, Duration failure_time);
  // Called shortly after `incarnation` resumed from a pause of more than `lease_duration` that
  // ended at `resume_time`. It may stay attached only if it has peers, and all of them were
  // impaired too since `failure_time`, which is at least that much serving time earlier.
  void check_detached(Incarnation incarnation, Duration failure_time, Duration resume_time);
  // Called when an object that `incarnation` linked at `link_time` leaves its fault box.
  void check_sealed(Incarnation incarnation, Duration link_time);

  [[nodiscard]] bool is_impaired(NodeId node_id) const {
    return nodes_[to_integer(node_id)].impairment_count != 0;
  }

  void handle_port_change(Incarnation incarnation, PortState state, Incarnation actor) override;

 private:
  struct NodeHealth {
    int impairment_count = 0;
    Duration last_impairment_start = Duration::min();
    Duration last_impairment_end = Duration::min();
    // The end of the impairment that included the last clock fault.
    Duration last_clock_fault_end = Duration::min();
    bool has_clock_fault = false;
    Incarnation incarnation = Incarnation::none;
    bool is_attached = false;
    Duration attach_time{};
    Duration port_change_time = Duration::min();
    // When the latest attempt to join began, and when the one that created `incarnation` did.
    Duration last_join_start{};
    Duration lease_start{};

    [[nodiscard]] bool is_healthy_since(Duration time) const {
      return impairment_count == 0 && last_impairment_end <= time;
    }
  };

  [[nodiscard]] bool is_fence_justified(const NodeHealth& victim, Incarnation actor) const;

  Scheduler& scheduler_;
  SimulatedPool& pool_;
  Recorder& recorder_;
  FenceChecker& fences_;
  Duration lease_duration_;
  Duration sealing_deadline_;
  Duration machine_stall_end_ = Duration::min();
  // Of the latest series of failovers that are less than `lease_duration` apart.
  Duration failover_start_ = Duration::min();
  Duration failover_end_ = Duration::min();
  // Up to `failover_end_`, which may be in the future.
  Duration total_failover_duration_{};
  bool is_enabled_;
  std::vector<NodeHealth> nodes_;
};

}  // namespace rackpool::simulation
