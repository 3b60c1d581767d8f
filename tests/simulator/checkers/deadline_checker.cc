#include "simulator/checkers/deadline_checker.h"

namespace rackpool::simulation {

DeadlineChecker::DeadlineChecker(Scheduler& scheduler, SimulatedPool& pool, Recorder& recorder,
                                 FenceChecker& fences, Duration lease_duration,
                                 Duration sealing_deadline, bool is_enabled)
    : scheduler_(scheduler),
      pool_(pool),
      recorder_(recorder),
      fences_(fences),
      lease_duration_(lease_duration),
      sealing_deadline_(sealing_deadline),
      is_enabled_(is_enabled),
      nodes_(pool.get_geometry().port_count) {
  pool.add_observer(*this);
}

void DeadlineChecker::begin_impairment(NodeId node_id, bool affects_clock) {
  NodeHealth& node = nodes_[to_integer(node_id)];
  ++node.impairment_count;
  node.last_impairment_start = scheduler_.get_time();
  node.has_clock_fault |= affects_clock;
}

void DeadlineChecker::end_impairment(NodeId node_id) {
  NodeHealth& node = nodes_[to_integer(node_id)];
  node.last_impairment_end = scheduler_.get_time();
  if (--node.impairment_count == 0 && std::exchange(node.has_clock_fault, false)) {
    node.last_clock_fault_end = scheduler_.get_time();
  }
}

void DeadlineChecker::extend_failover(Duration end_time) {
  if (failover_end_ < scheduler_.get_time() - lease_duration_)
    failover_start_ = scheduler_.get_time();
  total_failover_duration_ += end_time - std::max(failover_end_, scheduler_.get_time());
  machine_stall_end_ = failover_end_ = end_time;
}

Duration DeadlineChecker::get_serving_time() const {
  return std::max(failover_end_, scheduler_.get_time()) - total_failover_duration_;
}

bool DeadlineChecker::wait_for_serving_time(Duration duration, Duration timeout) {
  const Duration end_time = get_serving_time() + duration;
  const Duration start_time = scheduler_.get_time();
  while (get_serving_time() < end_time) {
    const Duration remaining_time = end_time - get_serving_time();
    if (scheduler_.get_time() - start_time + remaining_time > timeout) return false;
    scheduler_.sleep_for(remaining_time);
  }
  return true;
}

void DeadlineChecker::begin_join(NodeId node_id) {
  nodes_[to_integer(node_id)].last_join_start = scheduler_.get_time();
}

bool DeadlineChecker::check_fenced(Incarnation incarnation, Duration failure_time) {
  const bool has_healthy_node = std::ranges::any_of(nodes_, [&](const NodeHealth& node) {
    return node.is_attached && node.attach_time <= failure_time &&
           node.is_healthy_since(failure_time);
  });
  if (!is_enabled_ || !has_healthy_node) return false;
  RACKPOOL_COUNT_CASE("deadlines.fence");
  if (!fences_.is_revoked(incarnation)) {
    recorder_.report_violation("deadlines", format_incarnation(incarnation), " failed at ",
                               format_duration(failure_time), " and is not revoked");
  }
  const Geometry& geometry = pool_.get_geometry();
  for (std::uint32_t segment = 0; segment < geometry.segment_count; ++segment) {
    const auto word =
        pool_.get_device().get_word(geometry.get_permission_offset(SegmentId{segment}));
    const auto permission = Permission::decode(word.load());
    // A quarantine has no deadline.
    if (permission.owner != incarnation || (permission.is_writable && pool_.is_native())) continue;
    recorder_.report_violation("deadlines", format_incarnation(incarnation), " failed at ",
                               format_duration(failure_time), " and still owns segment ", segment);
  }
  return std::ranges::all_of(
      nodes_, [&](const NodeHealth& node) { return node.last_impairment_start <= failure_time; });
}

void DeadlineChecker::check_detached(Incarnation incarnation, Duration failure_time,
                                     Duration resume_time) {
  const NodeHealth& node = nodes_[to_integer(get_node_id(incarnation))];
  const bool has_peer = std::ranges::any_of(nodes_, [&](const NodeHealth& peer) {
    // The port word of a node behind a cut link stays attached until its revocation.
    const PortWord port = pool_.get_device().load_port(NodeId(&peer - nodes_.data()));
    return &peer != &node &&
           (port.state == PortState::attached || peer.port_change_time >= resume_time);
  });
  const bool has_healthy_peer = std::ranges::any_of(nodes_, [&](const NodeHealth& peer) {
    return peer.is_attached && peer.attach_time <= failure_time &&
           peer.is_healthy_since(failure_time);
  });
  if (!is_enabled_ || (has_peer && !has_healthy_peer) || !node.is_healthy_since(resume_time) ||
      node.last_clock_fault_end >= node.attach_time) {
    return;
  }
  RACKPOOL_COUNT_CASE("deadlines.detachment_after_pause");
  if (!fences_.is_attached(incarnation)) return;
  recorder_.report_violation("deadlines", format_incarnation(incarnation),
                             " is still attached after a pause of more than lease_duration");
}

void DeadlineChecker::check_sealed(Incarnation incarnation, Duration link_time) {
  // A round trip or a sleep that began during a fault may outlast it.
  const NodeHealth& node = nodes_[to_integer(get_node_id(incarnation))];
  if (!is_enabled_ || !fences_.is_attached(incarnation) || link_time < machine_stall_end_ ||
      !node.is_healthy_since(link_time - lease_duration_))
    return;
  RACKPOOL_COUNT_CASE("sealing.checked_object");
  if (scheduler_.get_time() - link_time <= sealing_deadline_) return;
  recorder_.report_violation("sealing", "an object that ", format_incarnation(incarnation),
                             " linked at ", format_duration(link_time), " was writable until now");
}

bool DeadlineChecker::is_fence_justified(const NodeHealth& victim, Incarnation actor) const {
  Duration window_start = scheduler_.get_time() - lease_duration_;
  if (failover_end_ > window_start) window_start = failover_start_ - lease_duration_;
  // A fault that ended before an incarnation's first lease began is no reason to fence it.
  if (!victim.is_healthy_since(std::max(window_start, victim.lease_start))) return true;
  if (actor == Incarnation::none) return false;
  const NodeHealth& revoker = nodes_[to_integer(get_node_id(actor))];
  if (revoker.has_clock_fault || revoker.last_clock_fault_end > revoker.attach_time) return true;
  // An impaired revoker may carry out a decision that was right when it was taken.
  return !revoker.is_healthy_since(window_start) && !victim.is_healthy_since(victim.attach_time);
}

void DeadlineChecker::handle_port_change(Incarnation incarnation, PortState state,
                                         Incarnation actor) {
  NodeHealth& node = nodes_[to_integer(get_node_id(incarnation))];
  node.port_change_time = scheduler_.get_time();
  if (state == PortState::attached) {
    node.incarnation = incarnation;
    node.is_attached = true;
    node.attach_time = scheduler_.get_time();
    node.lease_start = node.last_join_start;
    return;
  }
  if (node.incarnation != incarnation || !std::exchange(node.is_attached, false)) return;
  if (!is_enabled_) return;
  RACKPOOL_COUNT_CASE("deadlines.justified_fence");
  if (is_fence_justified(node, actor)) return;
  recorder_.report_violation("false_fence", "the healthy ", format_incarnation(incarnation),
                             " was fenced by ", format_incarnation(actor));
}

}  // namespace rackpool::simulation
