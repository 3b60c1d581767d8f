#include <sched.h>

#include "core/rack_fixture.h"
#include "support/host_stall_monitor.h"

namespace rackpool::test {
namespace {

// The parameter is a delay of each round trip, which slows the ticks down.
class OverloadTest : public RackFixture, public testing::WithParamInterface<Duration> {};
INSTANTIATE_TEST_SUITE_P(NormalAndSlowTicks, OverloadTest, testing::Values(0ms, 8ms));

bool can_use_real_time_priority() {
  bool is_permitted = false;
  std::jthread([&] {
    const sched_param parameters{.sched_priority = 1};
    is_permitted = sched_setscheduler(0, SCHED_RR, &parameters) == 0;
  }).join();
  return is_permitted;
}

// One round of the scheduler over these threads takes longer than `renew_deadline`.
TEST_P(OverloadTest, ReadersThatWaitForAProcessorDoNotGetTheirNodeFenced) {
  if (!can_use_real_time_priority()) GTEST_SKIP() << "needs CAP_SYS_NICE";
  constexpr int kThreadCount = 600;
  create_rack();
  const HostStallMonitor stall_monitor(PoolOptions().renew_deadline);
  FenceTime fence_time;
  Node node = get_or_throw(Node::join({.location = {directory_},
                                       .node_id = NodeId{0},
                                       .on_event = fence_time.make_event_handler()}));
  ASSERT_THAT(open_inspector().inject_fault(NodeId{0}, LinkFault::delay, GetParam()), IsOk());
  cpu_set_t processors;
  CPU_ZERO(&processors);
  CPU_SET(sched_getcpu(), &processors);
  std::atomic<int> wrong_policy_count = 0;
  const auto deadline = std::chrono::steady_clock::now() + 4s;
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (int index = 0; index < kThreadCount; ++index) {
    threads.emplace_back([&, session = get_or_throw(node.open_session())]() mutable {
      sched_setaffinity(0, sizeof processors, &processors);
      while (std::chrono::steady_clock::now() < deadline) {
        const ReadSection section = session.begin_read();
        const auto section_end = std::chrono::steady_clock::now() + 20us;
        while (std::chrono::steady_clock::now() < section_end) {
        }
      }
      if (!wait_until([] { return sched_getscheduler(0) == SCHED_OTHER; })) ++wrong_policy_count;
    });
  }
  threads.clear();
  const std::uint64_t fence_count = node.get_counters().fence_count;
  EXPECT_TRUE(fence_count == 0 ||
              (fence_count == 1 && stall_monitor.is_fence_excused(fence_time.get_time())));
  EXPECT_EQ(wrong_policy_count, 0);
}

}  // namespace
}  // namespace rackpool::test
