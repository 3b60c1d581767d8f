// The order of eviction in virtual time: a finished job's pages go before those of a running
// container, which the image store marks each second as used 2 s ago.
#include <gtest/gtest.h>

#include "rackpool/page_cache.h"
#include "simulator/campaign.h"
#include "simulator/rack/rack.h"
#include "simulator/run.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kSegmentBytes = 1 << 14;
constexpr std::uint64_t kSegmentCount = 32;
constexpr std::size_t kPageBytes = 4000;
// Two images fit in the pool, and three do not.
constexpr std::size_t kImagePageCount = 44;

class EvictionOrderRun {
 public:
  explicit EvictionOrderRun(World& world)
      : world_(world), rack_(world, [](Rack&, NodeProcess&) {}) {}

  // The node is paused for `paused_percent` of the time, which slows its ticks.
  void run_jobs(int paused_percent) {
    rack_.start_node(NodeId{0});
    world_.scheduler.sleep_for(3s);
    load_image("service");
    load_image("finished");
    Process& process = rack_.get_process(NodeId{0}).process;
    for (int second = 0; second < 3; ++second) {
      for (int period = 0; period < 10; ++period) {
        process.is_paused = true;
        world_.scheduler.sleep_for(paused_percent * 1ms);
        world_.scheduler.resume_process(process);
        world_.scheduler.sleep_for((100 - paused_percent) * 1ms);
      }
      protect_image("service", 2s);
    }
    load_image("new");
    const std::size_t service_count = protect_image("service", std::nullopt);
    const std::size_t finished_count = protect_image("finished", std::nullopt);
    if (service_count != kImagePageCount || finished_count == kImagePageCount) {
      world_.recorder.report_violation("eviction_order", "the pool kept ", service_count,
                                       " pages of the service and ", finished_count, " of the job");
    }
  }

 private:
  void run_session(const std::function<void(Session&)>& body) {
    world_.scheduler.join_task(
        rack_.start_application_task(rack_.get_process(NodeId{0}), "store", [&](Node& node) {
          Session session = node.open_session().value();
          body(session);
        }));
  }

  void load_image(std::string_view image) {
    run_session([&](Session& session) {
      const std::array<std::byte, kPageBytes> page{};
      for (std::size_t index = 0; index < kImagePageCount; ++index) {
        const std::string name = std::to_string(index);
        const Key key{image, name};
        RACKPOOL_ASSERT(page_cache::insert_page(session, key, page));
        RACKPOOL_ASSERT(page_cache::protect_pages(session, {&key, 1}, 30s, 0s));
      }
    });
  }

  // Returns the count of the image's pages that are in the pool.
  std::size_t protect_image(std::string_view image, std::optional<Duration> use_age) {
    std::size_t count = 0;
    run_session([&](Session& session) {
      for (std::size_t index = 0; index < kImagePageCount; ++index) {
        const std::string name = std::to_string(index);
        const Key key{image, name};
        count += page_cache::protect_pages(session, {&key, 1}, 30s, use_age).value();
      }
    });
    return count;
  }

  World& world_;
  Rack rack_;
};

class EvictionOrder : public testing::TestWithParam<int> {};

TEST_P(EvictionOrder, FinishedJobGoesBeforeARunningContainerAtAnyTickRate) {
  const auto run_seed = [paused_percent = GetParam()](std::uint64_t seed) {
    const Configuration configuration{.seed = seed,
                                      .pool = {.pool_bytes = kSegmentCount * kSegmentBytes,
                                               .node_count = 1,
                                               .index_capacity = 1024,
                                               .segment_bytes = kSegmentBytes,
                                               .renew_deadline = 10s,
                                               .tick_interval = 10ms},
                                      .cache_bytes = 1024,
                                      .schedule = {.round_trip = 5us}};
    return run_script(configuration, nullptr,
                      [=](World& world) { EvictionOrderRun(world).run_jobs(paused_percent); })
        .violation;
  };
  for (const FailedCase& failure : run_campaign({.case_count = 4}, run_seed).failures) {
    ADD_FAILURE() << "seed " << failure.case_index << ": " << failure.violation.message;
  }
}

INSTANTIATE_TEST_SUITE_P(PausedPercent, EvictionOrder, testing::Values(0, 50, 80),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace rackpool::simulation
