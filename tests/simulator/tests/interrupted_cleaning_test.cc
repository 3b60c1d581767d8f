// A pool with a segment's worth of garbage accepts a put after any number of failed cleaners.
#include <gtest/gtest.h>

#include "core/node/access.h"
#include "core/node/session_state.h"
#include "simulator/campaign.h"
#include "simulator/engine/hooks.h"
#include "simulator/rack/healthy_phase.h"
#include "simulator/rack/rack.h"
#include "simulator/rack/workload.h"
#include "simulator/run.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kSeedCount = 24;
constexpr int kRoundCount = 12;
constexpr std::uint32_t kSegmentCount = 8;
constexpr std::uint64_t kSegmentBytes = 16384;
constexpr std::size_t kValueBytes = 900;
constexpr std::uint64_t kBlockBytes = 960;
constexpr std::uint64_t kValueSegmentCount = kSegmentCount - count_reserved_segments(kSegmentCount);
// The values leave one of their segments' worth of garbage.
constexpr KeyIndex kKeyCount = (kValueSegmentCount - 1) * (kSegmentBytes / kBlockBytes);
// It holds one of the two reserved segments open for pages, as a quarantined host could.
constexpr NodeId kHolder{0};
constexpr std::array kWriters{NodeId{1}, NodeId{2}};

class Scenario {
 public:
  explicit Scenario(World& world) : world_(world), rack_(world, [](Rack&, NodeProcess&) {}) {
    create_keys(world);
    for (const NodeId id : {kHolder, kWriters[0], kWriters[1]}) start_node(id);
    run_client(kWriters[0], [](Client& client) {
      for (KeyIndex key = 0; key < kKeyCount; ++key) client.put_value(key, kValueBytes);
    });
  }

  void run() {
    std::optional<Segment> held_segment;
    run_client(kHolder, [&](Client& client) {
      SegmentSample sample = get_segments(client).load_sample(0);
      held_segment = get_segments(client).open_segment(sample, kPageLabel, kSegmentBytes, true);
    });
    for (int round = 0; round < kRoundCount; ++round) {
      interrupt_writers();
      if (round % 3 == 2) require_accepted_puts();
    }
    run_client(kHolder,
               [&](Client& client) { get_segments(client).free_segment(held_segment.value()); });
    run_healthy_phase(world_, rack_);
  }

 private:
  static SegmentTable& get_segments(Client& client) {
    return detail::Access::get_state(client.get_session()).get_member().segments;
  }

  void start_node(NodeId id) {
    rack_.start_node(id);
    world_.wait_until([&] { return rack_.get_process(id).node != nullptr; }, "liveness",
                      [] { return "a node does not join"; });
  }
  const Task& start_client(NodeId id, const std::function<void(Client&)>& body) {
    return rack_.start_application_task(rack_.get_process(id), "client", [this, body](Node& node) {
      Client client(world_, node);
      if (client.ensure_session(5s)) body(client);
    });
  }
  void run_client(NodeId id, const std::function<void(Client&)>& body) {
    world_.scheduler.join_task(start_client(id, body));
  }

  // Both writers overwrite values, until they crash at a random step of a cleaner.
  void interrupt_writers() {
    for (const NodeId id : kWriters) {
      start_client(id, [this](Client& client) {
        while (client.ensure_session(5s)) {
          client.put_value(world_.random.draw_below(kKeyCount), kValueBytes);
          world_.scheduler.sleep_for(2ms);
        }
      });
    }
    std::uint64_t step_count = world_.random.draw_below(1500);
    world_.policy.wait_for_step(
        [&](const Task& task, std::uint32_t, bool) {
          return task.name == "pool-cleaner" && step_count-- == 0;
        },
        2s);
    for (const NodeId id : kWriters) rack_.crash_node(id);
    for (const NodeId id : kWriters) start_node(id);
  }

  // They write more than the garbage, so that no tail suffices.
  void require_accepted_puts() {
    run_client(kWriters[0], [&](Client& client) {
      for (KeyIndex key = 0; key < 2 * kSegmentBytes / kBlockBytes; ++key) {
        if (!client.put_value(key * 7 % kKeyCount, kValueBytes))
          world_.recorder.report_violation("liveness", "put ", key, " was refused despite garbage");
      }
    });
  }

  World& world_;
  Rack rack_;
};

// `mutant` may be null.
std::vector<FailedCase> list_failures(const char* mutant) {
  const auto run_seed = [&](std::uint64_t seed) {
    if (mutant != nullptr) set_mutant_enabled(mutant, true);
    const Configuration configuration{
        .seed = seed,
        .pool = {.pool_bytes = kSegmentCount * kSegmentBytes,
                 .node_count = 3,
                 .application_count = 0,
                 .index_capacity = 256,
                 .lock_capacity = 8,
                 .segment_bytes = kSegmentBytes,
                 .tenant_quota_percent = 100,
                 .renew_deadline = 250ms,
                 .lease_duration = 500ms,
                 .tick_interval = 10ms},
        .tuning = {.page_bytes = 1024},
        .cache_bytes = 16384,
        .schedule = {.round_trip = 20us},
        .workload = {.key_count = kKeyCount, .max_value_bytes = kValueBytes}};
    return run_script(configuration, nullptr, [](World& world) { Scenario(world).run(); })
        .violation;
  };
  return run_campaign({.case_count = kSeedCount}, run_seed).failures;
}

TEST(InterruptedCleaning, LeavesAPoolThatAcceptsPuts) {
  for (const FailedCase& failure : list_failures(nullptr))
    ADD_FAILURE() << "seed " << failure.case_index << ": " << failure.violation.message;
}

class InterruptedCleaningMutant : public testing::TestWithParam<const char*> {};

TEST_P(InterruptedCleaningMutant, LeavesAPoolThatRefusesPuts) {
  EXPECT_TRUE(std::ranges::any_of(list_failures(GetParam()), [](const FailedCase& failure) {
    return failure.violation.message.find("refused despite garbage") != std::string::npos;
  }));
}

INSTANTIATE_TEST_SUITE_P(Mutants, InterruptedCleaningMutant,
                         testing::Values("skip_destination_binding", "close_bound_destination",
                                         "skip_cleaning_resumption"),
                         [](const auto& info) { return std::string(info.param); });

}  // namespace
}  // namespace rackpool::simulation
