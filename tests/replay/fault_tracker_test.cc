#include "qualification/replay/fault_tracker.h"

#include <gtest/gtest.h>

namespace rackpool::replay {
namespace {

using namespace std::chrono_literals;

class FaultTrackerTest : public testing::Test {
 protected:
  FaultTrackerTest() {
    status_.options.lease_duration = 2s;
    status_.nodes.resize(2);
    join_node(0, 0s);
    join_node(1, 0s);
  }

  void join_node(std::uint32_t node_index, Duration time) {
    status_.nodes[node_index] = {NodeId{node_index}, NodeState::live, Incarnation{++join_count_}};
    tracker_.record_status(status_, time);
  }
  void revoke_node(std::uint32_t node_index, Duration time) {
    status_.nodes[node_index].state = NodeState::fenced;
    status_.nodes[node_index].is_revoked = true;
    tracker_.record_status(status_, time);
  }
  void inject_fault(std::uint32_t node_index, FaultKind kind, Duration time) {
    tracker_.record_fault(node_index, kind, {}, time);
    tracker_.record_status(status_, time);
  }

  std::uint64_t join_count_ = 0;
  PoolStatus status_;
  FaultTracker tracker_{2};
  const FaultTracker::Totals& totals_ = tracker_.get_totals();
};

TEST_F(FaultTrackerTest, HostStallExplainsOnlyTheFencesOfItsInterval) {
  revoke_node(0, 5s);
  revoke_node(1, 9s);
  tracker_.record_host_stall(8s, 9100ms);
  EXPECT_EQ(totals_.false_fence_count, 1);
  EXPECT_EQ(totals_.host_stall_fence_count, 1);
}

TEST_F(FaultTrackerTest, TimesFenceAndRecoveryFromTheInjection) {
  inject_fault(0, FaultKind::pause, 10s);
  inject_fault(0, FaultKind::kill, 10500ms);
  status_.unrecovered_segment_count = 3;
  revoke_node(0, 11s);
  EXPECT_TRUE(tracker_.is_timing());
  status_.unrecovered_segment_count = 0;
  tracker_.record_status(status_, 11200ms);
  EXPECT_FALSE(tracker_.is_timing());
  inject_fault(0, FaultKind::restart, 15s);
  join_node(0, 16s);
  EXPECT_EQ(totals_.fence_count, 1);
  EXPECT_EQ(totals_.false_fence_count, 0);
  EXPECT_EQ(totals_.max_fence_time, 1s);
  EXPECT_EQ(totals_.max_recovery_time, 1200ms);
  EXPECT_EQ(tracker_.get_history(0).unavailable.get_overlap(0s, 20s), 6s);
  EXPECT_TRUE(tracker_.get_history(0).affected.has_overlap(15500ms, 17s));
  EXPECT_FALSE(tracker_.get_history(0).affected.has_overlap(16s, 17s));
}

TEST_F(FaultTrackerTest, FenceIsFalseOnlyALeaseAfterTheLastFault) {
  inject_fault(0, FaultKind::pause, 10s);
  inject_fault(0, FaultKind::resume, 10900ms);
  revoke_node(0, 12s);
  EXPECT_EQ(totals_.false_fence_count, 0);
  EXPECT_EQ(totals_.max_fence_time, 0s);
  join_node(0, 12100ms);
  // The revocation itself falls between two polls.
  join_node(0, 13s);
  revoke_node(1, 14s);
  EXPECT_EQ(totals_.false_fence_count, 2);
}

TEST_F(FaultTrackerTest, TimeWithNoNodeAttachedDoesNotCount) {
  inject_fault(0, FaultKind::kill, 10s);
  inject_fault(1, FaultKind::kill, 10200ms);
  inject_fault(1, FaultKind::restart, 19s);
  join_node(1, 20s);
  revoke_node(0, 21s);
  EXPECT_EQ(totals_.max_fence_time, 1200ms);
  EXPECT_EQ(totals_.false_fence_count, 0);
}

}  // namespace
}  // namespace rackpool::replay
