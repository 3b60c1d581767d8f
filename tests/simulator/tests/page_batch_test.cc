// Several threads of two nodes insert overlapping batches of pages, and one node crashes or leaves.
#include "core/page_cache/page_batch.h"

#include "core/base/checked_optional.h"
#include "core/node/access.h"
#include "core/node/session_state.h"
#include "simulator/campaign.h"
#include "simulator/tests/scripted_rack.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kBatchSize = 12;
constexpr std::size_t kLoaderCount = 3;
constexpr std::size_t kBatchesPerLoader = 3;
constexpr std::size_t kPageCount = kBatchSize * kLoaderCount * kBatchesPerLoader;

// Some are stored whole with their headers, and others in chunks.
std::string make_page(std::size_t index) {
  return concatenate(index, std::string(index * 997 % 6000, static_cast<char>('a' + index % 26)));
}

// Consecutive batches share a page, and each has two placement hints.
Status insert_batch(Session& session, std::size_t batch_index) {
  std::deque<std::string> texts;
  std::vector<PageWrite> writes;
  for (std::size_t offset = 0; offset <= kBatchSize; ++offset) {
    const std::size_t index = (batch_index * kBatchSize + offset) % kPageCount;
    writes.push_back({{"", texts.emplace_back(std::to_string(index))},
                      to_bytes(texts.emplace_back(make_page(index))),
                      2 * index / kBatchSize});
  }
  return page_cache::insert_pages(session, writes);
}

void start_loaders(World& world, Rack& rack, NodeId id) {
  NodeProcess& process = rack.get_process(id);
  for (std::size_t loader = 0; loader < kLoaderCount; ++loader) {
    rack.start_application_task(process, "loader", [&world, &process, loader](Node& node) {
      Session session = node.open_session().value();
      for (std::size_t step = 0; step < kBatchesPerLoader && !process.is_leaving; ++step) {
        const Status status = insert_batch(session, step * kLoaderCount + loader);
        if (!status && !(process.is_leaving && has_error(status, ErrorCode::fenced)))
          world.recorder.report_violation("scenario", status.error().describe());
      }
    });
  }
}

void check_pages(World& world, Session& session, bool may_lack_pages) {
  for (std::size_t index = 0; index < kPageCount; ++index) {
    const std::string expected = make_page(index);
    std::string output(expected.size(), '?');
    const auto size = page_cache::read_page(session, {"", std::to_string(index)}, 0,
                                            std::as_writable_bytes(std::span(output)));
    if (size ? output != expected : !may_lack_pages || !has_error(size, ErrorCode::not_found))
      world.recorder.report_violation("scenario", "page ", index, " is absent or wrong");
  }
}

void start_rack(World& world, Rack& rack) {
  for (std::uint32_t id = 0; id < rack.get_node_count(); ++id) {
    rack.start_node(NodeId{id});
    wait_for_join(world, rack, NodeId{id});
  }
  world.wait_until([&] { return !world.devices || world.devices->is_settled(); }, "scenario",
                   [] { return "the pool does not become redundant"; });
}

TEST(PageBatch, PoolStaysConsistentAfterTheEndOfALoader) {
  const auto run_case = [](std::uint64_t seed) {
    const bool needs_eviction = seed % 2 == 0;
    Configuration configuration = make_configuration(2, needs_eviction ? 16 : 128, 1024);
    configuration.seed = seed;
    configuration.device_count = seed / 2 % 2 == 0 ? 1 : 4;
    configuration.has_single_copies = configuration.device_count != 1;
    configuration.schedule.slow_step_percent = 10;
    const auto run_scenario = [&](World& world) {
      Rack rack(world, [](Rack&, NodeProcess&) {});
      start_rack(world, rack);
      for (const NodeId id : {NodeId{0}, NodeId{1}}) start_loaders(world, rack, id);
      world.scheduler.sleep_for(world.random.draw_duration(20ms));
      if (seed / 4 % 2 == 0) {
        rack.crash_node(NodeId{1});
        rack.start_node(NodeId{1});
      } else {
        rack.request_leave(NodeId{1});
      }
      rack.wait_for_application_tasks();
      world.scheduler.sleep_for(2 * configuration.pool.lease_duration);
      rack.run_on_node(NodeId{0}, [&](Node& node) {
        Session session = node.open_session().value();
        // The recovery of node 1 drops the pages that it has not sealed.
        check_pages(world, session, /*may_lack_pages=*/true);
      });
      start_loaders(world, rack, NodeId{0});
      rack.wait_for_application_tasks();
      world.scheduler.sleep_for(configuration.pool.lease_duration);
      rack.run_on_node(NodeId{0}, [&](Node& node) {
        Session session = node.open_session().value();
        check_pages(world, session, /*may_lack_pages=*/needs_eviction);
      });
      world.check_consistency();
    };
    return run_script(configuration, nullptr, run_scenario).violation;
  };
  for (const FailedCase& failure : run_campaign({.case_count = 48}, run_case).failures)
    ADD_FAILURE() << "seed " << failure.case_index << ": " << failure.violation.message;
}

// The simulated clock counts round trips.
TEST(PageBatch, RacingInsertsOfTheSamePagesStayBatched) {
  constexpr int kRacingPageCount = 200;
  const Configuration configuration = make_configuration(2, 256, 16384);
  run_rack(configuration, [&](World& world, Rack& rack) {
    for (int delay_count = 0; delay_count < 8; ++delay_count) {
      const Duration start_time = world.scheduler.get_time();
      Duration end_time{};
      for (const NodeId id : {NodeId{0}, NodeId{1}}) {
        rack.start_application_task(rack.get_process(id), "loader", [&, id](Node& node) {
          Session session = node.open_session().value();
          std::deque<std::string> names;
          std::vector<PageWrite> writes(kRacingPageCount);
          for (PageWrite& write : writes)
            write.key = {"", names.emplace_back(concatenate(delay_count, ' ', names.size()))};
          if (id == NodeId{1})
            world.scheduler.sleep_for(delay_count * configuration.schedule.round_trip / 2);
          EXPECT_TRUE(page_cache::insert_pages(session, writes));
          end_time = world.scheduler.get_time();
        });
      }
      rack.wait_for_application_tasks();
      EXPECT_LT((end_time - start_time) / configuration.schedule.round_trip, kRacingPageCount)
          << delay_count;
    }
  });
}

TEST(PageBatch, HintSelectsTheShardOfPagesWithTwoCopies) {
  Configuration configuration = make_configuration(1, 256, 1024);
  configuration.device_count = 4;
  configuration.has_single_copies = true;
  run_rack(configuration, [](World& world, Rack& rack) {
    world.wait_until([&] { return world.devices->is_settled(); }, "scenario",
                     [] { return "the pool does not become redundant"; });
    rack.run_on_node(NodeId{0}, [&](Node& node) {
      Session session = node.open_session().value();
      Member& member = detail::Access::get_state(session).get_member();
      const std::array<std::string_view, 4> names{"a", "b", "c", "d"};
      std::vector<PageWrite> writes(names.size());
      for (std::uint64_t index = 0; index < names.size(); ++index)
        writes[index] = {{"", names[index]}, {}, index / 2, /*keeps_two_copies=*/index % 2 == 0};
      ASSERT_TRUE(page_cache::insert_pages(session, writes));
      const std::shared_ptr<const ShardMap> map = member.port.get_shard_map();
      for (const PageWrite& write : writes) {
        const SegmentId segment = get_checked(write.segment);
        EXPECT_EQ(find_shard(*map, world.layout.get_segment_offset(segment)),
                  select_page_shard(*map, get_checked(write.hint)));
        EXPECT_NE(member.segments.load_state(segment).is_single_copy(), write.keeps_two_copies);
      }
    });
  });
}

// Node 0 inserts single copies before node 1 inserts the same pages, or at the same time.
TEST(PageBatch, InsertOfTwoCopiesReplacesSingleOnes) {
  for (const bool is_concurrent : {false, true}) {
    Configuration configuration = make_configuration(2, 256, 1024);
    configuration.device_count = 3;
    configuration.has_single_copies = true;
    run_rack(configuration, [=](World& world, Rack& rack) {
      world.wait_until([&] { return world.devices->is_settled(); }, "scenario",
                       [] { return "the pool does not become redundant"; });
      const std::array<std::string_view, 4> names{"a", "b", "c", "d"};
      const auto insert_named_pages = [&](PlacementHint hint, Node& node) {
        Session session = node.open_session().value();
        std::vector<PageWrite> writes;
        writes.reserve(names.size());
        for (const auto name : names) writes.push_back({{"", name}, to_bytes(name), hint});
        EXPECT_TRUE(page_cache::insert_pages(session, writes));
      };
      rack.start_application_task(rack.get_process(NodeId{0}), "loader",
                                  std::bind_front(insert_named_pages, 1));
      if (!is_concurrent) rack.wait_for_application_tasks();
      rack.run_on_node(NodeId{1}, std::bind_front(insert_named_pages, std::nullopt));
      rack.wait_for_application_tasks();
      rack.run_on_node(NodeId{0}, [&](Node& node) {
        insert_named_pages(1, node);
        Session session = node.open_session().value();
        Member& member = detail::Access::get_state(session).get_member();
        for (const auto name : names) {
          std::byte byte{};
          Lookup lookup{{"", name}, {&byte, 1}};
          SegmentId segment{};
          ASSERT_TRUE(page_cache::look_up_large_batch(
              session, {&lookup, 1}, page_cache::PageAccess::probe, {&segment, 1}));
          EXPECT_EQ(byte, to_bytes(name)[0]);
          EXPECT_FALSE(member.segments.load_state(segment).is_single_copy()) << is_concurrent;
        }
      });
    });
  }
}

TEST(PageBatch, InsertOfTwoCopiesLeavesARetainedPageInItsSegment) {
  Configuration configuration = make_configuration(2, 256, 1024);
  configuration.device_count = 3;
  configuration.has_single_copies = true;
  run_rack(configuration, [](World& world, Rack& rack) {
    world.wait_until([&] { return world.devices->is_settled(); }, "scenario",
                     [] { return "the pool does not become redundant"; });
    rack.run_on_node(NodeId{0}, [](Node& node) {
      Session session = node.open_session().value();
      Member& member = detail::Access::get_state(session).get_member();
      PageWrite write{{"", "a"}, to_bytes("a"), 1};
      ASSERT_TRUE(page_cache::insert_pages(session, {&write, 1}));
      const SegmentId segment = write.segment.value();
      ASSERT_TRUE(member.segments.load_state(segment).is_single_copy());
      member.page_usage.retain_segments({&segment, 1}, std::chrono::seconds(30));

      write.hint.reset();
      ASSERT_TRUE(page_cache::insert_pages(session, {&write, 1}));
      EXPECT_EQ(write.result, false);
    });
  });
}

// The simulated clock counts round trips. Each page needs a segment of its own.
TEST(PageBatch, ClaimsInDifferentShardsOverlap) {
  constexpr std::uint64_t kThreadCount = 4;
  Configuration configuration = make_configuration(1, 256, 1024);
  configuration.device_count = kThreadCount;
  configuration.has_single_copies = true;
  run_rack(configuration, [](World& world, Rack& rack) {
    world.wait_until([&] { return world.devices->is_settled(); }, "scenario",
                     [] { return "the pool does not become redundant"; });
    const auto measure_duration = [&](std::uint64_t thread_count) {
      const Duration start_time = world.scheduler.get_time();
      Duration end_time{};
      for (std::uint64_t hint = 0; hint < thread_count; ++hint) {
        rack.start_application_task(rack.get_process(NodeId{0}), "loader", [&, hint](Node& node) {
          Session session = node.open_session().value();
          const std::string page(kSegmentBytes * 2 / 3, 'p');
          std::deque<std::string> names;
          std::vector<PageWrite> writes;
          for (int index = 0; index < 8; ++index) {
            names.push_back(concatenate(thread_count, ' ', hint, ' ', index));
            writes.push_back({{"", names.back()}, to_bytes(page), hint});
          }
          EXPECT_TRUE(page_cache::insert_pages(session, writes));
          end_time = world.scheduler.get_time();
        });
      }
      rack.wait_for_application_tasks();
      return end_time - start_time;
    };
    const Duration single_duration = measure_duration(1);
    EXPECT_LT(measure_duration(kThreadCount).count(), 2 * single_duration.count());
  });
}

}  // namespace
}  // namespace rackpool::simulation
