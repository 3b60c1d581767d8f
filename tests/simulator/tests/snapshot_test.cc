// Snapshots of absent keys beside inserts and erases.
#include <gmock/gmock.h>

#include "simulator/campaign.h"
#include "simulator/rack/rack.h"
#include "simulator/run.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

struct Scenario {
  // The lookups that the reader makes between those of the keys "a" and "b". No writer changes
  // their keys.
  std::size_t absent_key_count = 0;
  int snapshot_count = 0;
  // The tenant whose keys "a" and "b" the writer changes. The reader's is "t".
  std::string_view writer_tenant = "t";
  bool has_devices = false;
};

// At least one of the keys "a" and "b" has a value at all times after the first put.
Status alternate_keys(Session& session, std::string_view tenant, bool& has_started,
                      const bool& is_done) {
  Key present{tenant, "a"};
  Key absent{tenant, "b"};
  RACKPOOL_TRY(session.put(present, {}));
  for (has_started = true; !is_done; std::swap(present, absent)) {
    RACKPOOL_TRY(session.put(absent, {}));
    RACKPOOL_TRY(session.erase(present));
  }
  return {};
}

Status read_snapshots(World& world, Session& session, const Scenario& scenario) {
  std::vector<std::string> names{"a"};
  while (names.size() <= scenario.absent_key_count) names.push_back(std::to_string(names.size()));
  names.emplace_back("b");
  std::vector<Lookup> lookups;
  lookups.reserve(names.size());
  for (const std::string& name : names) lookups.push_back({{"t", name}});
  for (int index = 0; index < scenario.snapshot_count; ++index) {
    const auto start_time = world.scheduler.get_time();
    RACKPOOL_TRY(session.get_snapshot(lookups));
    if (world.scheduler.get_time() - start_time > 500ms)
      world.recorder.report_violation("snapshot", "the call took over 500 ms");
    if (scenario.writer_tenant == "t" && !lookups.front().result && !lookups.back().result)
      world.recorder.report_violation("snapshot", "both keys are absent");
  }
  return {};
}

RunResult run_scenario(std::uint64_t seed, const Scenario& scenario) {
  const Configuration configuration{
      .seed = seed,
      .pool = {.pool_bytes = 1024 * 4096,
               .node_count = 2,
               .index_capacity = 64,
               .segment_bytes = 16384},
      .cache_bytes = 1024,
      .links = {.is_remote = scenario.has_devices},
      .schedule = {.round_trip = 20us, .slow_step_percent = 20},
      .device_count = scenario.has_devices ? 4 : Configuration().device_count};
  return run_script(configuration, nullptr, [&](World& world) {
    bool has_started = false;
    bool is_done = false;
    int running_count = 2;
    const auto run_node = [&](Node& node) -> Status {
      RACKPOOL_ASSIGN(session, node.open_session());
      if (node.get_id() == NodeId{0})
        return alternate_keys(session, scenario.writer_tenant, has_started, is_done);
      while (!has_started && !is_done) world.scheduler.sleep_for(1ms);
      return read_snapshots(world, session, scenario);
    };
    Rack rack(world, [&](Rack& started_rack, NodeProcess& process) {
      started_rack.start_application_task(process, "client", [&](Node& node) {
        if (const Status status = run_node(node); !status)
          world.recorder.report_violation("call", status.error().describe());
        is_done = true;
        --running_count;
      });
    });
    for (std::uint32_t id = 0; id < 2; ++id) rack.start_node(NodeId{id});
    while (running_count != 0) world.scheduler.sleep_for(10ms);
  });
}

std::vector<std::string> list_violations(std::uint64_t seed_count, const Scenario& scenario) {
  std::vector<std::string> messages;
  for (const FailedCase& failure :
       run_campaign({.case_count = seed_count, .job_count = 2, .batch_size = 1},
                    [&](std::uint64_t seed) { return run_scenario(seed, scenario).violation; })
           .failures)
    messages.push_back(failure.violation.message);
  return messages;
}

TEST(SnapshotTest, NoticesAKeyThatIsInsertedAndErasedBetweenPasses) {
  EXPECT_THAT(list_violations(50, {.absent_key_count = 80, .snapshot_count = 40}),
              testing::IsEmpty());
}

TEST(SnapshotTest, NoticesSuchAKeyAcrossShards) {
  EXPECT_THAT(
      list_violations(20, {.absent_key_count = 80, .snapshot_count = 40, .has_devices = true}),
      testing::IsEmpty());
}

// The reader's keys cover almost all stripes.
TEST(SnapshotTest, ErasesOfAnotherTenantDoNotStarveIt) {
  EXPECT_THAT(
      list_violations(4, {.absent_key_count = 1000, .snapshot_count = 3, .writer_tenant = "u"}),
      testing::IsEmpty());
}

}  // namespace
}  // namespace rackpool::simulation
