#include "qualification/replay/fault_tracker.h"

#include <algorithm>
#include <utility>

namespace rackpool::replay {

void IntervalSet::set_active(bool is_active, Duration time) {
  if (is_active == this->is_active()) return;
  if (is_active) {
    intervals_.emplace_back(time, Duration::max());
  } else {
    intervals_.back().second = time;
  }
}

bool IntervalSet::is_active() const {
  return !intervals_.empty() && intervals_.back().second == Duration::max();
}

Duration IntervalSet::get_overlap(Duration begin, Duration end) const {
  Duration overlap{};
  auto interval =
      std::ranges::upper_bound(intervals_, begin, {}, &std::pair<Duration, Duration>::second);
  for (; interval != intervals_.end() && interval->first < end; ++interval) {
    overlap += std::min(end, interval->second) - std::max(begin, interval->first);
  }
  return overlap;
}

void FaultTracker::record_fault(std::uint32_t node_index, FaultKind kind, Duration delay,
                                Duration time) {
  TrackedNode& node = nodes_[node_index];
  const bool was_stopped = node.is_stopped();
  const bool was_delayed = node.is_delayed;
  switch (kind) {
    case FaultKind::kill:
    case FaultKind::restart:
      node.is_killed = kind == FaultKind::kill;
      node.is_paused = node.is_live = false;
      node.killed_incarnation = node.incarnation;
      break;
    case FaultKind::pause:
    case FaultKind::resume:
      node.is_paused = kind == FaultKind::pause;
      break;
    case FaultKind::cut:
      node.is_cut = true;
      break;
    case FaultKind::heal:
      node.is_cut = node.is_delayed = false;
      break;
    case FaultKind::delay:
      node.is_delayed = delay != Duration::zero();
      break;
  }
  // A delay is timed only while no other fault is in effect.
  if (node.is_stopped() ? !was_stopped : was_stopped || was_delayed != node.is_delayed) {
    node.injection_time.reset();
    const bool is_unfenced = node.incarnation != node.history.revoked_incarnation;
    if (is_unfenced && (node.is_stopped() || node.is_delayed)) node.injection_time = time;
  }
  update_intervals(node, time);
}

void FaultTracker::record_status(const PoolStatus& status, Duration time) {
  bool is_any_faulty = false;
  bool is_any_available = false;
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    TrackedNode& node = nodes_[index];
    const NodeStatus& node_status = status.nodes[index];
    if (node_status.incarnation != node.incarnation) {
      record_revocation(node, node.incarnation, status.options.lease_duration, time);
      node.incarnation = node_status.incarnation;
    }
    if (node_status.is_revoked) {
      record_revocation(node, node.incarnation, status.options.lease_duration, time);
    }
    node.is_live =
        node_status.state == NodeState::live && node.incarnation != node.killed_incarnation;
    update_intervals(node, time);
    is_any_faulty |= node.history.faulty.is_active();
    is_any_available |= !node.history.unavailable.is_active();
  }
  rack_faults_.set_active(is_any_faulty, time);
  rack_outages_.set_active(!is_any_available, time);
  if (unrecovered_injection_time_) {
    totals_.max_recovery_time =
        std::max(totals_.max_recovery_time, get_attached_time(*unrecovered_injection_time_, time));
    if (status.unrecovered_segment_count == 0) unrecovered_injection_time_.reset();
  }
}

bool FaultTracker::is_timing() const {
  return unrecovered_injection_time_ || std::ranges::any_of(nodes_, [](const TrackedNode& node) {
           return node.injection_time && node.is_stopped();
         });
}

void FaultTracker::record_host_stall(Duration begin, Duration end) {
  totals_.host_stall_fence_count += std::erase_if(
      false_fence_times_, [&](Duration time) { return begin <= time && time <= end; });
  totals_.false_fence_count = false_fence_times_.size();
}

void FaultTracker::update_intervals(TrackedNode& node, Duration time) {
  NodeHistory& history = node.history;
  history.faulty.set_active(node.is_stopped() || node.is_delayed, time);
  history.unavailable.set_active(node.is_stopped() || !node.is_live, time);
  history.affected.set_active(
      history.faulty.is_active() || (history.affected.is_active() && !node.is_live), time);
}

void FaultTracker::record_revocation(TrackedNode& node, Incarnation incarnation,
                                     Duration lease_duration, Duration time) {
  if (incarnation == node.history.revoked_incarnation) return;
  node.history.revoked_incarnation = incarnation;
  ++totals_.fence_count;
  if (!node.history.faulty.has_overlap(time - lease_duration, time)) {
    false_fence_times_.push_back(time);
    ++totals_.false_fence_count;
  }
  if (!node.injection_time) return;
  const Duration injection_time = *std::exchange(node.injection_time, std::nullopt);
  totals_.max_fence_time =
      std::max(totals_.max_fence_time, get_attached_time(injection_time, time));
  unrecovered_injection_time_ =
      std::min(unrecovered_injection_time_.value_or(injection_time), injection_time);
}

}  // namespace rackpool::replay
