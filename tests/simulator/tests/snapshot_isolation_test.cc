// How long a large snapshot takes beside expiry and writers, and how long it delays other tenants.
#include <gmock/gmock.h>

#include "core/node/batch_calls.h"
#include "simulator/campaign.h"
#include "simulator/rack/rack.h"
#include "simulator/run.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

// It runs on a node of its own. `is_done` is set once the first program has returned.
using Program = std::function<Status(World&, Session&, const bool& is_done)>;

void expect_no_violation(const std::vector<Program>& programs) {
  const auto run_seed = [&](std::uint64_t seed) {
    const Configuration configuration{
        .seed = seed,
        .pool = {.pool_bytes = 2048 * 4096,
                 .node_count = static_cast<std::uint32_t>(programs.size()),
                 .index_capacity = 8192,
                 .segment_bytes = 16384},
        .cache_bytes = 1024,
        .links = {.is_remote = true},
        .schedule = {.round_trip = 100us}};
    const auto script = [&](World& world) {
      bool is_done = false;
      std::size_t running_count = programs.size();
      Rack rack(world, [&](Rack& started_rack, NodeProcess& process) {
        started_rack.start_application_task(process, "client", [&](Node& node) {
          Session session = node.open_session().value();
          const Status status = programs[to_integer(node.get_id())](world, session, is_done);
          if (!status) world.recorder.report_violation("call", status.error().describe());
          is_done = true;
          --running_count;
        });
      });
      for (std::uint32_t id = 0; id < programs.size(); ++id) rack.start_node(NodeId{id});
      while (running_count != 0) world.scheduler.sleep_for(10ms);
    };
    return run_script(configuration, nullptr, script).violation;
  };
  for (const FailedCase& failure :
       run_campaign({.case_count = 2, .job_count = 2, .batch_size = 1}, run_seed).failures)
    ADD_FAILURE() << "seed " << failure.case_index << ": " << failure.violation.message;
}

// Returns the duration of a snapshot of the tenant's keys "0" to `key_count - 1`.
Result<Duration> measure_snapshot(World& world, Session& session, std::string_view tenant,
                                  std::size_t key_count) {
  std::vector<std::string> names(key_count);
  std::vector<Lookup> lookups(key_count);
  for (std::size_t index = 0; index < key_count; ++index)
    lookups[index].key = {tenant, names[index] = std::to_string(index)};
  const Duration start_time = world.scheduler.get_time();
  RACKPOOL_TRY(session.get_snapshot(lookups));
  return world.scheduler.get_time() - start_time;
}

Status check_duration(std::string_view subject, Duration duration, Duration limit) {
  if (duration <= limit) return {};
  return make_error(ErrorCode::timeout, concatenate(subject, " took ", duration / 1us,
                                                    " us, but the limit is ", limit / 1us));
}

// The keys "0" to 4,095 of "t" are mostly absent, and so cover all key stripes.
Status read_large_snapshots(World& world, Session& session, const bool& /*is_done*/) {
  world.scheduler.sleep_for(200ms);
  for (int count = 0; count < 3; ++count) {
    RACKPOOL_ASSIGN(duration, measure_snapshot(world, session, "t", 4096));
    RACKPOOL_TRY(check_duration("the snapshot", duration, 1s));
  }
  return {};
}

Status put_and_erase(Session& session, std::string_view tenant) {
  RACKPOOL_TRY(session.put({tenant, "other"}, {}));
  return session.erase({tenant, "other"});
}

// The put replaces an atomic version, which a batch of lookups must also notice.
Status publish_and_overwrite(Session& session, std::string_view tenant) {
  std::array<Write, 2> writes{{{{tenant, "0"}}, {{tenant, "4000"}}}};
  RACKPOOL_TRY(session.put_atomic(writes));
  return session.put({tenant, "other"}, {}).and_then([&](Version) {
    writes[0].key.name = "other";
    return session.put_atomic(writes);
  });
}

// Repeats `write`, which may take at most `limit`.
Program make_writer(Status (*write)(Session&, std::string_view), std::string_view tenant,
                    Duration limit = Duration::max()) {
  return [=](World& world, Session& session, const bool& is_done) -> Status {
    RACKPOOL_TRY(write(session, tenant));
    while (!is_done) {
      const Duration start_time = world.scheduler.get_time();
      RACKPOOL_TRY(write(session, tenant));
      RACKPOOL_TRY(check_duration("a write", world.scheduler.get_time() - start_time, limit));
    }
    return {};
  };
}

TEST(SnapshotIsolationTest, KeysThatKeepExpiringAtMostDoubleItsDuration) {
  expect_no_violation({[](World& world, Session& session, const bool&) -> Status {
    constexpr std::size_t kKeyCount = 3000;
    std::vector<std::string> names(kKeyCount);
    std::vector<Write> writes(kKeyCount);
    for (std::size_t index = 0; index < kKeyCount; ++index)
      writes[index].key = {"lasting", names[index] = std::to_string(index)};
    RACKPOOL_TRY(session.put_batch(writes));
    RACKPOOL_ASSIGN(limit, measure_snapshot(world, session, "lasting", kKeyCount));
    RACKPOOL_ASSIGN(first_expiry, session.compute_expiry(500ms));
    for (std::size_t index = 0; index < kKeyCount; ++index) {
      writes[index].key.tenant = "expiring";
      writes[index].expiry = ExpiryTime{to_integer(first_expiry) + index};
    }
    RACKPOOL_TRY(session.put_batch(writes));
    // The median, since a snapshot repeats if the sweep for expired values erases one of its keys.
    std::vector<Duration> durations;
    while (durations.size() < 15) {
      world.scheduler.sleep_for(durations.empty() ? 500ms : 20ms);
      RACKPOOL_ASSIGN(duration, measure_snapshot(world, session, "expiring", kKeyCount));
      durations.push_back(duration);
    }
    std::ranges::sort(durations);
    RACKPOOL_TRY(check_duration("the slowest snapshot", durations.back(), 10 * limit));
    return check_duration("the median snapshot", durations[durations.size() / 2], 2 * limit);
  }});
}

TEST(SnapshotIsolationTest, ReservationDelaysNoEraseOfAnotherTenant) {
  expect_no_violation({read_large_snapshots, make_writer(put_and_erase, "t"),
                       make_writer(put_and_erase, "u", 12ms)});
}

TEST(SnapshotIsolationTest, PauseDelaysNoAtomicPublishOfAnotherTenant) {
  expect_no_violation({read_large_snapshots, make_writer(publish_and_overwrite, "t"),
                       make_writer(publish_and_overwrite, "u", 12ms)});
}

// Each of the readers' tenants publishes all the time, so their pauses overlap.
TEST(SnapshotIsolationTest, PausesOfManyTenantsStarveNoReaderAndDelayNoOtherTenant) {
  static constexpr std::array<std::string_view, 6> kTenants{"a", "b", "c", "d", "e", "f"};
  std::vector<Program> programs{read_large_snapshots, make_writer(publish_and_overwrite, "t"),
                                make_writer(publish_and_overwrite, "u", 12ms)};
  for (const std::string_view tenant : kTenants) {
    programs.push_back(make_writer(publish_and_overwrite, tenant));
    programs.emplace_back([tenant](World& world, Session& session, const bool& is_done) -> Status {
      while (!is_done) {
        RACKPOOL_ASSIGN(duration, measure_snapshot(world, session, tenant, 4096));
        RACKPOOL_TRY(check_duration("a snapshot", duration, 1s));
      }
      return {};
    });
  }
  expect_no_violation(programs);
}

// Some of them share an erase stripe with the reader's tenant, until its reservation moves them.
TEST(SnapshotIsolationTest, ErasesOfManyTenantsDoNotStarveIt) {
  const auto erase_in_all_tenants = [](World&, Session& session, const bool& is_done) -> Status {
    std::vector<std::string> tenants(40);
    std::vector<Write> writes(tenants.size());
    for (std::size_t index = 0; index < tenants.size(); ++index)
      writes[index].key = {tenants[index] = std::to_string(index), "key"};
    while (!is_done) {
      RACKPOOL_TRY(session.put_batch(writes));
      erase_values(session, writes);
    }
    return {};
  };
  expect_no_violation({read_large_snapshots, erase_in_all_tenants});
}

}  // namespace
}  // namespace rackpool::simulation
