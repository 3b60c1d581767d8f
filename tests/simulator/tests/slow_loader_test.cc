// Node 0 begins to read a cold source, and two other nodes then read it too. They must not wait
// long for a slow loader, and must not repeat a load that they could do no faster.
#include <gtest/gtest.h>

#include "simulator/campaign.h"
#include "simulator/checkers/value_pattern.h"
#include "simulator/engine/hooks.h"
#include "simulator/rack/rack.h"
#include "simulator/run.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kSeedCount = 32;
constexpr std::uint32_t kNodeCount = 3;
constexpr std::size_t kPageCount = 1024;
constexpr std::size_t kPageBytes = 64;
constexpr Duration kMaxWait = 2s;

enum class Scenario { slow_link, starved_processor, slow_source, slow_rack, earlier_pause };

// Like an image's layer, the whole source is loaded under one lock.
class SlowLoaderRun {
 public:
  SlowLoaderRun(World& world, Scenario scenario)
      : world_(world), scenario_(scenario), rack_(world, [](Rack&, NodeProcess&) {}) {}

  void run_readers() {
    world_.pages.add_source("", "layer", kPageCount * kPageBytes);
    for (std::uint32_t id = 0; id < kNodeCount; ++id) rack_.start_node(NodeId{id});
    world_.scheduler.sleep_for(200ms);
    scenario_ == Scenario::earlier_pause ? wait_for_paused_loader() : inject_delays();
    for (std::uint32_t id = 0; id < kNodeCount; ++id) {
      rack_.start_application_task(rack_.get_process(NodeId{id}), "reader",
                                   [this](Node& node) { read_source(node); });
      while (load_count_ == 0) world_.scheduler.sleep_for(1ms);
    }
    // Long enough for a second takeover.
    for (Duration elapsed{}; elapsed < kMaxWait; elapsed += 100ms) {
      Process& process = rack_.get_process(NodeId{0}).process;
      process.is_paused = scenario_ == Scenario::starved_processor;
      world_.scheduler.sleep_for(90ms);
      world_.scheduler.resume_process(process);
      world_.scheduler.sleep_for(10ms);
    }
    const int expected_count = scenario_ <= Scenario::starved_processor ? 2 : 1;
    if (load_count_ != expected_count || (expected_count == 2 && finished_count_ < 2)) {
      world_.recorder.report_violation("single_flight", load_count_, " loads began and ",
                                       finished_count_, " readers finished");
    }
  }

 private:
  // The wait ends just before it would prove node 0 slow.
  void wait_for_paused_loader() {
    const auto start_reader = [this](std::uint32_t id) -> const Task& {
      return rack_.start_application_task(
          rack_.get_process(NodeId{id}), "reader", [this](Node& node) {
            Session session = node.open_session().value();
            const auto lock =
                page_cache::acquire_load_lock(session, {"", "earlier"}, {.timeout = 560ms});
            if (lock) world_.scheduler.sleep_for(20ms);
          });
    };
    Process& process = rack_.get_process(NodeId{0}).process;
    start_reader(0);
    world_.scheduler.sleep_for(10ms);
    process.is_paused = true;
    world_.scheduler.join_task(start_reader(1));
    world_.scheduler.resume_process(process);
    world_.scheduler.sleep_for(500ms);
  }

  void inject_delays() {
    const Duration delay =
        scenario_ == Scenario::slow_source ? 1ms : world_.random.draw_logarithmic(1ms, 50ms);
    const std::uint32_t count = scenario_ == Scenario::slow_rack ? kNodeCount : 1;
    for (std::uint32_t id = 0; id < count && scenario_ != Scenario::starved_processor; ++id) {
      RACKPOOL_ASSERT(world_.pool.inject_fault(NodeId{id}, LinkFault::delay, delay));
    }
  }

  void read_source(Node& node) {
    Session session = node.open_session().value();
    const auto lock = page_cache::acquire_load_lock(session, {"", "layer"},
                                                    {.is_loaded = [this] { return is_loaded_; }})
                          .value();
    std::array<std::byte, kPageBytes> page{};
    if (lock) ++load_count_;
    for (std::size_t index = 0; lock && index < kPageCount; ++index) {
      world_.scheduler.sleep_for(scenario_ == Scenario::slow_source ? 200'000us : 300us);
      fill_pattern(world_.pages.get_source(0).pattern, index * kPageBytes, page);
      RACKPOOL_ASSERT(page_cache::insert_page(session, {"", std::to_string(index)}, page));
    }
    is_loaded_ = true;
    for (std::size_t index = 0; index < kPageCount; ++index) {
      RACKPOOL_ASSERT(page_cache::read_page(session, {"", std::to_string(index)}, 0, page));
      world_.pages.check_bytes(0, index * kPageBytes, page);
    }
    ++finished_count_;
  }

  World& world_;
  const Scenario scenario_;
  Rack rack_;
  int load_count_ = 0;
  int finished_count_ = 0;
  bool is_loaded_ = false;
};

// `mutant` may be null.
std::vector<FailedCase> list_failures(Scenario scenario, const char* mutant) {
  const auto run_seed = [=](std::uint64_t seed) {
    if (mutant != nullptr) set_mutant_enabled(mutant, true);
    const Configuration configuration{.seed = seed,
                                      .pool = {.pool_bytes = 64 << 16,
                                               .node_count = kNodeCount,
                                               .index_capacity = 4 * kPageCount,
                                               .segment_bytes = 1 << 16,
                                               .renew_deadline = 10s,
                                               .tick_interval = 40ms},
                                      .cache_bytes = 1024,
                                      .schedule = {.round_trip = 5us, .slow_step_percent = 10}};
    return run_script(configuration, nullptr,
                      [=](World& world) { SlowLoaderRun(world, scenario).run_readers(); })
        .violation;
  };
  return run_campaign({.case_count = kSeedCount, .max_failure_count = kSeedCount}, run_seed)
      .failures;
}

TEST(SlowLoader, IsTakenOverOnlyByAFasterNode) {
  for (const Scenario scenario :
       {Scenario::slow_link, Scenario::starved_processor, Scenario::slow_source,
        Scenario::slow_rack, Scenario::earlier_pause}) {
    for (const FailedCase& failure : list_failures(scenario, nullptr)) {
      ADD_FAILURE() << "scenario " << to_integer(scenario) << ", seed " << failure.case_index
                    << ": " << failure.violation.message;
    }
  }
}

TEST(SlowLoader, DetectsEachMutantInMostSeeds) {
  for (const auto& [scenario, mutant] :
       {std::pair{Scenario::starved_processor, "skip_slow_load_takeover"},
        {Scenario::slow_link, "ignore_loader_round_trip"},
        {Scenario::slow_source, "charge_loader_for_slow_source"},
        {Scenario::earlier_pause, "keep_window_after_gap"},
        {Scenario::slow_rack, "ignore_waiter_speed"}}) {
    EXPECT_GT(list_failures(scenario, mutant).size(), kSeedCount / 2) << mutant;
  }
}

}  // namespace
}  // namespace rackpool::simulation
