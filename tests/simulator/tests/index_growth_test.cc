// The rules of the index's growth that random seeds reach too rarely.
#include <gtest/gtest.h>

#include "core/node/access.h"
#include "core/node/member.h"
#include "simulator/campaign.h"
#include "simulator/rack/fault_injector.h"
#include "simulator/rack/healthy_phase.h"
#include "simulator/rack/workload.h"
#include "simulator/run.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kSeedCount = 4;
constexpr KeyIndex kKeyCount = 12;
constexpr std::uint64_t kCapacity = 200;

void require_condition(World& world, bool condition, const char* message) {
  if (!condition) world.recorder.report_violation("consistency", message);
}

void run_client(World& world, Rack& rack, const std::function<void(Client&)>& body) {
  rack.run_on_node(NodeId{0}, [&](Node& node) {
    Client client(world, node);
    require_condition(world, client.ensure_session(1s), "node 0 has no session");
    body(client);
  });
}

void grow_and_put(World& world, Rack& rack) {
  run_client(world, rack, [](Client& client) {
    client.grow_index(kCapacity);
    for (KeyIndex key = 0; key < kKeyCount; ++key) client.put_value(key, 600);
  });
  world.scheduler.sleep_for(500ms);
}

// The recovering node's agent has not seen the level yet.
void take_over_unknown_level(World& world, Rack& rack) {
  grow_and_put(world, rack);
  rack.run_on_node(NodeId{1}, [&](Node& node) {
    Member& member = *detail::Access::get_member(node);
    const Layout layout = member.layout.clone();
    const Segment orphan{world.get_levels().get_segment(0), make_index_permission(layout.geometry)};
    std::ignore = SegmentTable(member.port, layout, member.runtime).take_over_orphans({{orphan}});
  });
}

void audit_after_crash(World& world, Rack& rack) {
  const auto count_live_bytes = [&] {
    std::uint64_t bytes = 0;
    rack.run_on_node(NodeId{0}, [&](Node& node) {
      detail::Access::get_member(node)->segments.visit_all(
          [&](const SegmentState& state) { bytes += state.get_live_bytes(); });
    });
    return bytes;
  };
  grow_and_put(world, rack);
  world.scheduler.sleep_for(3s);
  const std::uint64_t live_bytes = count_live_bytes();
  FaultInjector faults(world, rack);
  faults.start_fault(FaultKind::crash, NodeId{1}, 4s);
  faults.wait_for_healing();
  require_condition(world, count_live_bytes() == live_bytes, "an audit counted values as garbage");
}

// A stray store lands just before the grower seals its segment.
void damage_new_level(World& world, Rack& rack) {
  Status status;
  const Task& grower =
      rack.start_application_task(rack.get_process(NodeId{0}), "grower", [&](Node& node) {
        status = node.open_session().and_then(
            [](Session session) { return session.grow_index(kCapacity); });
      });
  std::optional<PoolOffset> slot;
  world.policy.wait_for_step(
      [&](const Task&, std::uint32_t, bool) {
        for (std::uint32_t id = 0; id < world.layout.geometry.segment_count; ++id) {
          const PoolOffset offset = world.layout.get_segment_offset(SegmentId{id});
          if (world.pool.holds_words(offset)) slot = offset;
        }
        return slot.has_value();
      },
      1s);
  world.pool.get_device().get_word(slot.value()).store(1);
  world.scheduler.join_task(grower);
  require_condition(world, has_error(status, ErrorCode::corrupt), "a damaged level was published");
}

struct Scenario {
  const char* mutant;
  void (*run)(World&, Rack&);

  friend std::ostream& operator<<(std::ostream& stream, const Scenario& scenario) {
    return stream << scenario.mutant;
  }
};

std::vector<FailedCase> list_failures(const Scenario& scenario, bool has_mutant) {
  const auto run_seed = [&](std::uint64_t seed) {
    set_mutant_enabled(scenario.mutant, has_mutant);
    const Configuration configuration{
        .seed = seed,
        .pool = {.pool_bytes = 10 * 4096,
                 .node_count = 2,
                 .application_count = 0,
                 .index_capacity = 8,
                 .lock_capacity = 8,
                 .segment_bytes = 4096,
                 .tenant_quota_percent = 100,
                 .lease_duration = 2s,
                 .tick_interval = 10ms},
        .tuning = {.page_bytes = 1024},
        .cache_bytes = 16384,
        .schedule = {.round_trip = 100us, .preemption_budget = 1ms},
        .workload = {.key_count = kKeyCount, .max_value_bytes = 3000}};
    const auto script = [&](World& world) {
      create_keys(world);
      Rack rack(world, [](Rack&, NodeProcess&) {});
      for (const NodeId id : {NodeId{0}, NodeId{1}}) {
        rack.start_node(id);
        world.scheduler.sleep_for(200ms);
      }
      scenario.run(world, rack);
      run_healthy_phase(world, rack);
    };
    return run_script(configuration, nullptr, script).violation;
  };
  return run_campaign({.case_count = kSeedCount, .max_failure_count = kSeedCount}, run_seed)
      .failures;
}

using IndexGrowth = testing::TestWithParam<Scenario>;

TEST_P(IndexGrowth, FailsOnlyWithTheMutant) {
  for (const FailedCase& failure : list_failures(GetParam(), false))
    ADD_FAILURE() << "seed " << failure.case_index << ": " << failure.violation.message;
  EXPECT_EQ(list_failures(GetParam(), true).size(), kSeedCount);
}

INSTANTIATE_TEST_SUITE_P(Simulator, IndexGrowth,
                         testing::Values(Scenario{"recover_level_without_refresh",
                                                  take_over_unknown_level},
                                         Scenario{"audit_first_level_only", audit_after_crash},
                                         Scenario{"skip_level_verification", damage_new_level}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace rackpool::simulation
