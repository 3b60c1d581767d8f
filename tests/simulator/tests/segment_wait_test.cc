// Allocations that compete for segments, in virtual time.
#include "core/node/access.h"
#include "core/node/member.h"
#include "simulator/tests/scripted_rack.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::uint8_t kLabel = get_label(ObjectKind::value);

struct PutStatistics {
  int saved_count = 0;
  int refused_count = 0;
  std::int64_t max_duration_ms = 0;
};

// Starts a thread that overwrites one empty value at `interval`, for `duration`.
void start_writer(World& world, Rack& rack, NodeId node_id, std::uint32_t key_index,
                  Duration interval, Duration duration, PutStatistics& statistics) {
  const Duration end_time = world.scheduler.get_time() + duration;
  rack.start_application_task(
      rack.get_process(node_id), "writer", [=, &world, &statistics](Node& node) {
        Session session = node.open_session().value();
        do {
          const Duration start_time = world.scheduler.get_time();
          const Result<Version> version = session.put({"tenant", std::to_string(key_index)}, {});
          EXPECT_TRUE(version || has_error(version, ErrorCode::full));
          ++(version ? statistics.saved_count : statistics.refused_count);
          statistics.max_duration_ms = std::max<std::int64_t>(
              statistics.max_duration_ms, (world.scheduler.get_time() - start_time) / 1ms);
          world.scheduler.sleep_for(interval);
        } while (world.scheduler.get_time() < end_time);
      });
}

// Values may take 10 of its segments.
Configuration make_small_pool_configuration(std::uint32_t node_count) {
  Configuration configuration = make_configuration(node_count, 0, 256);
  configuration.pool.segment_bytes = 1 << 20;
  configuration.pool.pool_bytes = 12 * configuration.pool.segment_bytes;
  return configuration;
}

// Node 0 opens all segments, and never closes them.
void hold_all_segments(Rack& rack) {
  rack.run_on_node(NodeId{0}, [&](Node& node) {
    SegmentTable& segments = detail::Access::get_member(node)->segments;
    SegmentSample sample = segments.load_sample(0);
    while (segments.open_segment(sample, kLabel, kSegmentBytes, true)) continue;
  });
}

// The pool is nearly empty.
TEST(SegmentWaitTest, PutGetsASegmentWhileOtherNodesKeepTheirsOpen) {
  constexpr std::uint32_t kWriterCount = 12;
  for (const std::uint32_t node_count : {1U, kWriterCount}) {
    PutStatistics statistics;
    run_rack(make_small_pool_configuration(node_count), [&](World& world, Rack& rack) {
      for (std::uint32_t index = 0; index < kWriterCount; ++index)
        start_writer(world, rack, NodeId{index % node_count}, index, 10ms, 3s, statistics);
      world.scheduler.sleep_for(3s);
      rack.wait_for_application_tasks();
    });
    EXPECT_EQ(statistics.refused_count, 0);
    EXPECT_LE(statistics.max_duration_ms, 1000);
  }
}

// Without an order, a fast node reopens each closed segment during the slow node's round trips.
TEST(SegmentWaitTest, OldestWaiterPrecedesFasterNodes) {
  constexpr std::uint32_t kFastNodeCount = 12;
  constexpr NodeId kSlowNode{kFastNodeCount};
  PutStatistics fast_statistics;
  PutStatistics slow_statistics;
  run_rack(make_small_pool_configuration(kFastNodeCount + 1), [&](World& world, Rack& rack) {
    RACKPOOL_ASSERT(world.pool.inject_fault(kSlowNode, LinkFault::delay, 20ms));
    for (std::uint32_t index = 0; index < kFastNodeCount; ++index)
      start_writer(world, rack, NodeId{index}, index, 2ms, 4s, fast_statistics);
    world.scheduler.sleep_for(500ms);
    start_writer(world, rack, kSlowNode, kFastNodeCount, 200ms, 2s, slow_statistics);
    world.scheduler.sleep_for(4s);
    rack.wait_for_application_tasks();
  });
  EXPECT_EQ(fast_statistics.refused_count + slow_statistics.refused_count, 0);
  EXPECT_LE(fast_statistics.max_duration_ms, 2000);
  EXPECT_LE(slow_statistics.max_duration_ms, 2000);
}

// Each put empties another node's segment, which has a long tail. The section of node 0 stops the
// grace periods, so no retired segment becomes free.
TEST(SegmentWaitTest, WritersOfOneKeyReuseEmptySegmentsDuringAStalledGracePeriod) {
  constexpr std::uint32_t kWriterCount = 24;
  Configuration configuration = make_small_pool_configuration(kWriterCount + 1);
  configuration.pool.renew_deadline = 8s;
  configuration.pool.lease_duration = 16s;
  PutStatistics statistics;
  run_rack(configuration, [&](World& world, Rack& rack) {
    for (std::uint32_t index = 1; index <= kWriterCount; ++index)
      start_writer(world, rack, NodeId{index}, 0, 200ms, 6s, statistics);
    world.scheduler.sleep_for(1s);
    rack.run_on_node(NodeId{0}, [&](Node& node) {
      Member& member = *detail::Access::get_member(node);
      SectionTable& table = member.membership.get_sections();
      SectionStack sections(table, table.claim_slot());
      const SectionGuard section(sections);
      world.scheduler.sleep_for(5s);
    });
    rack.wait_for_application_tasks();
  });
  EXPECT_EQ(statistics.refused_count, 0);
  EXPECT_LE(statistics.max_duration_ms, 600);
  // With only the segment that holds the key's value, the nodes save about 250 values.
  EXPECT_GE(statistics.saved_count, 450);
}

// Each change of a segment's owner takes about ten round trips of 70 ms.
TEST(SegmentWaitTest, SlowNodesThatOutnumberTheSegmentsKeepWriting) {
  constexpr std::uint32_t kNodeCount = 80;
  Configuration configuration = make_configuration(kNodeCount, 0, 1024);
  configuration.pool.segment_bytes = 512 << 10;
  configuration.pool.pool_bytes = 64 * configuration.pool.segment_bytes;
  PutStatistics statistics;
  run_rack(configuration, [&](World& world, Rack& rack) {
    for (std::uint32_t index = 0; index < kNodeCount; ++index) {
      RACKPOOL_ASSERT(world.pool.inject_fault(NodeId{index}, LinkFault::delay, 70ms));
      start_writer(world, rack, NodeId{index}, index, 60ms, 24s, statistics);
    }
    world.scheduler.sleep_for(24s);
    rack.wait_for_application_tasks();
  });
  EXPECT_EQ(statistics.refused_count, 0);
  EXPECT_LE(statistics.max_duration_ms, 10'000);
  // If each put needs a change of owner, the nodes save about 1,400 values.
  EXPECT_GE(statistics.saved_count, 2400);
}

// Node 0 holds all segments, and each attempt of node 1 takes round trips of 100 ms.
TEST(SegmentWaitTest, PutsOfManyThreadsOnASlowLinkEndWithinFiveLeases) {
  constexpr int kThreadCount = 64;
  PutStatistics statistics;
  run_rack(make_configuration(2, 64, 1024), [&](World& world, Rack& rack) {
    hold_all_segments(rack);
    RACKPOOL_ASSERT(world.pool.inject_fault(NodeId{1}, LinkFault::delay, 100ms));
    for (int index = 0; index < kThreadCount; ++index)
      start_writer(world, rack, NodeId{1}, index, {}, {}, statistics);
    world.scheduler.sleep_for(10s);
    rack.wait_for_application_tasks();
  });
  EXPECT_EQ(statistics.refused_count, kThreadCount);
  EXPECT_LE(statistics.max_duration_ms, 10'000);
}

// Each value is a run of its own.
TEST(SegmentWaitTest, RefusedBatchOnASlowLinkEndsWithinFiveLeases) {
  run_rack(make_configuration(2, 64, 1024), [&](World& world, Rack& rack) {
    hold_all_segments(rack);
    RACKPOOL_ASSERT(world.pool.inject_fault(NodeId{1}, LinkFault::delay, 100ms));
    rack.run_on_node(NodeId{1}, [&](Node& node) {
      Session session = node.open_session().value();
      const std::vector<std::byte> value(kSegmentBytes / 4);
      std::vector<Write> writes(32, {{"tenant", "key"}, value});
      const Duration start_time = world.scheduler.get_time();
      EXPECT_TRUE(has_error(session.put_batch(writes), ErrorCode::full));
      EXPECT_LE((world.scheduler.get_time() - start_time) / 1ms, 10'000);
    });
  });
}

// Node 0 claims all segments after node 1, whose link is slow, has sampled them.
TEST(SegmentWaitTest, AllocationThatLosesEverySegmentEndsWithinFiveLeases) {
  constexpr std::uint64_t kSegmentCount = 256;
  const auto measure_attempt = [&](bool has_competitor) {
    Duration duration{};
    run_rack(make_configuration(2, kSegmentCount, 1024), [&](World& world, Rack& rack) {
      RACKPOOL_ASSERT(world.pool.inject_fault(NodeId{1}, LinkFault::delay, 100ms));
      rack.run_on_node(NodeId{1}, [&](Node& node) {
        Member& member = *detail::Access::get_member(node);
        member.port.register_thread();
        SegmentSample sample = member.segments.load_sample(0);
        rack.run_on_node(NodeId{0}, [&](Node& competitor) {
          SegmentTable& segments = detail::Access::get_member(competitor)->segments;
          SegmentSample own_sample = segments.load_sample(0);
          while (has_competitor && segments.open_segment(own_sample, kLabel, kSegmentBytes, true)) {
          }
        });
        const Duration start_time = world.scheduler.get_time();
        EXPECT_NE(member.segments.open_segment(sample, kLabel, 64, true).has_value(),
                  has_competitor);
        duration = world.scheduler.get_time() - start_time;
      });
    });
    return duration / 1ms;
  };
  EXPECT_LE(measure_attempt(/*has_competitor=*/false), 10'000);
  EXPECT_LE(measure_attempt(/*has_competitor=*/true), 10'000);
}

}  // namespace
}  // namespace rackpool::simulation
