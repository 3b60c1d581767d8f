// A key and a lock each have 16 slots. Hundreds of simultaneous inserters must neither fill those
// with tentative words nor keep clearing each other.
#include <gtest/gtest.h>

#include "simulator/campaign.h"
#include "simulator/rack/rack.h"
#include "simulator/run.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kNodeCount = 500;
constexpr Duration kRoundTrip = 100us;
constexpr Duration kStartTime = 1s;
constexpr Key kKey{"tenant", "name"};

// An attempt calls `wait_for_start` just before it contends.
using Attempt = Status (*)(Session& session, const std::function<void()>& wait_for_start);

// Every node makes one attempt, all within 10 round trips, and must finish within 200.
RunResult run_contenders(std::uint64_t seed, Attempt attempt, bool yields) {
  const Configuration configuration{
      .seed = seed,
      .pool = {.pool_bytes = 2 * kNodeCount * 4096,
               .node_count = kNodeCount,
               .index_capacity = 1024,
               .segment_bytes = 4096,
               .renew_deadline = 10s,
               .tick_interval = 1s},
      .cache_bytes = 1024,
      .yields_to_tentative_inserts = yields,
      .schedule = {.round_trip = kRoundTrip, .slow_step_percent = 10}};
  return run_script(configuration, nullptr, [&](World& world) {
    std::uint32_t finished_count = 0;
    const auto contend = [&](Node& node) {
      Session session = node.open_session().value();
      // A segment that the attempt opens must not be closed for idleness before the start.
      world.scheduler.sleep_for(kStartTime - 30ms - world.scheduler.get_time());
      const Status status = attempt(session, [&] {
        const Duration start = kStartTime + world.random.draw_duration(10 * kRoundTrip);
        world.scheduler.sleep_for(start - world.scheduler.get_time());
      });
      if (!status) world.recorder.report_violation("contention", status.error().describe());
      ++finished_count;
    };
    Rack rack(world, [&](Rack& started_rack, NodeProcess& process) {
      started_rack.start_application_task(process, "contender", contend);
    });
    for (std::uint32_t id = 0; id < kNodeCount; ++id) rack.start_node(NodeId{id});
    world.scheduler.sleep_for(kStartTime + 200 * kRoundTrip);
    if (finished_count == kNodeCount) return;
    world.recorder.report_violation("contention", "only ", finished_count, " attempts finished");
  });
}

std::vector<FailedCase> list_failures(Attempt attempt, bool yields) {
  return run_campaign(
             {.case_count = 32, .job_count = 4, .batch_size = 1},
             [&](std::uint64_t seed) { return run_contenders(seed, attempt, yields).violation; })
      .failures;
}

Status insert_key(Session& session, const std::function<void()>& wait_for_start) {
  RACKPOOL_ASSIGN(draft, session.allocate(kKey, 0));
  wait_for_start();
  Result<Version> version = session.publish(std::move(draft), kAbsent);
  if (!has_error(version, ErrorCode::conflict)) RACKPOOL_TRY(version);
  return {};
}

// The first put of a node takes a varying number of round trips, which spreads the inserts so that
// few seeds detect the mutant.
Status insert_second_key(Session& session, const std::function<void()>& wait_for_start) {
  RACKPOOL_TRY(session.put({"tenant", std::to_string(to_integer(session.get_incarnation()))}, {}));
  return insert_key(session, wait_for_start);
}

Status try_lock(Session& session, const std::function<void()>& wait_for_start) {
  wait_for_start();
  Result<Lock> lock = session.acquire_lock(kKey, Duration::zero());
  if (!has_error(lock, ErrorCode::timeout)) RACKPOOL_TRY(lock);
  // The winner keeps the lock for the rest of the run.
  static auto* const held_locks = new std::vector<Lock>;
  if (lock) held_locks->push_back(std::move(*lock));
  return {};
}

TEST(FirstPutContention, EveryAttemptEndsQuickly) {
  EXPECT_TRUE(list_failures(insert_key, true).empty());
}

class Contention : public testing::TestWithParam<Attempt> {};

TEST_P(Contention, EveryAttemptEndsQuickly) {
  for (const FailedCase& failure : list_failures(GetParam(), true)) {
    ADD_FAILURE() << "seed " << failure.case_index << ": " << failure.violation.message;
  }
}

TEST_P(Contention, DetectsTheMutant) { EXPECT_FALSE(list_failures(GetParam(), false).empty()); }

INSTANTIATE_TEST_SUITE_P(Simulator, Contention, testing::Values(insert_second_key, try_lock),
                         [](const auto& test) { return test.index == 0 ? "Key" : "Lock"; });

}  // namespace
}  // namespace rackpool::simulation
