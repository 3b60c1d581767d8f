// A segment is cleaned while its last live object is behind the marker of a dead transaction.
// Random seeds reach that too rarely.
#include <gtest/gtest.h>

#include "simulator/campaign.h"
#include "simulator/rack/fault_injector.h"
#include "simulator/rack/healthy_phase.h"
#include "simulator/rack/workload.h"
#include "simulator/run.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kSeedCount = 16;
// Four such values fill a segment.
constexpr std::size_t kValueBytes = 900;

void clean_behind_marker(World& world) {
  create_keys(world);
  Rack rack(world, [](Rack&, NodeProcess&) {});
  FaultInjector faults(world, rack);
  const auto start_client = [&](NodeId id, void (*body)(Client&)) {
    rack.start_application_task(rack.get_process(id), "client", [&world, body](Node& node) {
      Client client(world, node);
      if (client.ensure_session(1s)) body(client);
    });
  };
  for (const NodeId id : {NodeId{0}, NodeId{1}}) {
    rack.start_node(id);
    world.scheduler.sleep_for(200ms);
  }
  start_client(NodeId{0}, [](Client& client) {
    for (KeyIndex key = 0; key < 4; ++key) client.put_value(key, kValueBytes);
  });
  world.scheduler.sleep_for(500ms);

  start_client(NodeId{1}, [](Client& client) {
    client.put_atomic(std::array<KeyIndex, 1>{0}, kValueBytes, 0);
  });
  world.policy.wait_for_step(
      [&](const Task&, std::uint32_t, bool) { return world.blocks.has_tentative_slots(); }, 1s);
  faults.start_fault(FaultKind::crash, NodeId{1}, 4s);
  start_client(NodeId{0}, [](Client& client) {
    for (KeyIndex key = 1; key < 4; ++key) client.erase_value(key);
    for (KeyIndex key = 1; key < 6; ++key) client.put_value(key, 3000);
  });
  faults.wait_for_healing();
  rack.wait_for_application_tasks();
  run_healthy_phase(world, rack);
}

// `mutant` may be null.
std::vector<FailedCase> list_failures(const char* mutant) {
  const auto run_seed = [mutant](std::uint64_t seed) {
    if (mutant != nullptr) set_mutant_enabled(mutant, true);
    const Configuration configuration{.seed = seed,
                                      .pool = {.pool_bytes = 6 * 4096,
                                               .node_count = 2,
                                               .application_count = 0,
                                               .index_capacity = 32,
                                               .lock_capacity = 8,
                                               .segment_bytes = 4096,
                                               .tenant_quota_percent = 100,
                                               .lease_duration = 2s,
                                               .tick_interval = 10ms},
                                      .tuning = {.page_bytes = 1024},
                                      .cache_bytes = 16384,
                                      .schedule = {.round_trip = 100us, .preemption_budget = 1ms},
                                      .workload = {.key_count = 6, .max_value_bytes = 3000}};
    return run_script(configuration, nullptr, clean_behind_marker).violation;
  };
  return run_campaign({.case_count = kSeedCount, .max_failure_count = kSeedCount}, run_seed)
      .failures;
}

TEST(MarkerCleaning, KeepsTheOldValue) {
  for (const FailedCase& failure : list_failures(nullptr)) {
    ADD_FAILURE() << "seed " << failure.case_index << ": " << failure.violation.message;
  }
}

TEST(MarkerCleaning, DetectsBothMutantsInMostSeeds) {
  EXPECT_GT(list_failures("skip_marker_in_walk").size(), kSeedCount / 2);
  EXPECT_GT(list_failures("take_marker_as_unlinked").size(), kSeedCount / 2);
}

}  // namespace
}  // namespace rackpool::simulation
