// A call on a slow link succeeds beside a fast node that keeps writing, and so do that node's
// calls.
#include <gtest/gtest.h>

#include "core/index/index_reader.h"
#include "core/index/key_reservation.h"
#include "core/node/access.h"
#include "core/node/member.h"
#include "simulator/campaign.h"
#include "simulator/rack/rack.h"
#include "simulator/run.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kSeedCount = 2;
constexpr Duration kSlowRoundTrip = 30ms;
constexpr Duration kWriteInterval = 5ms;
constexpr Key kFirstKey{"tenant", "first"};
constexpr Key kSecondKey{"tenant", "second"};

// Returns whether it has succeeded.
using Call = std::function<bool(Session&)>;

// Node 0 repeats `fast_call` until node 1, which is slow, has finished `slow_call` or `timeout` has
// passed.
void run_scenario(World& world, const Call& fast_call, const Call& slow_call, Duration timeout) {
  const auto require_condition = [&](bool holds, const char* message) {
    if (!holds) world.recorder.report_violation("scenario", message);
  };
  Rack rack(world, [](Rack&, NodeProcess&) {});
  for (const NodeId id : {NodeId{0}, NodeId{1}}) {
    rack.start_node(id);
    world.scheduler.sleep_for(200ms);
  }
  RACKPOOL_ASSERT(world.pool.inject_fault(NodeId{1}, LinkFault::delay, kSlowRoundTrip));
  bool is_slow_call_finished = false;
  const Duration deadline = world.scheduler.get_time() + timeout;
  const Task& task =
      rack.start_application_task(rack.get_process(NodeId{0}), "writer", [&](Node& node) {
        Session session = node.open_session().value();
        while (!is_slow_call_finished && world.scheduler.get_time() < deadline) {
          require_condition(fast_call(session), "a call of the fast node failed");
          world.scheduler.sleep_for(kWriteInterval);
        }
      });
  world.scheduler.sleep_for(100ms);
  rack.run_on_node(NodeId{1}, [&](Node& node) {
    Session session = node.open_session().value();
    require_condition(slow_call(session), "the call of the slow node failed");
    require_condition(world.scheduler.get_time() < deadline, "the slow node's call starved");
    is_slow_call_finished = true;
  });
  while (!task.is_finished) world.scheduler.sleep_for(kWriteInterval);
}

void expect_no_violation(const std::function<void(World&)>& scenario) {
  const auto run_seed = [&](std::uint64_t seed) {
    const Configuration configuration{.seed = seed,
                                      .pool = {.pool_bytes = 64 * 16384,
                                               .node_count = 2,
                                               .index_capacity = 256,
                                               .segment_bytes = 16384,
                                               .renew_deadline = 1s,
                                               .tick_interval = 20ms},
                                      .cache_bytes = 16384,
                                      .links = {.is_remote = true},
                                      .schedule = {.round_trip = 100us}};
    return run_script(configuration, nullptr, scenario).violation;
  };
  for (const FailedCase& failure : run_campaign({kSeedCount}, run_seed).failures)
    ADD_FAILURE() << "seed " << failure.case_index << ": " << failure.violation.message;
}

void expect_progress(const Call& fast_call, const Call& slow_call, Duration timeout = 3s) {
  expect_no_violation([&](World& world) { run_scenario(world, fast_call, slow_call, timeout); });
}

bool publish_both_keys(Session& session) {
  std::array<Write, 2> writes{{{kFirstKey}, {kSecondKey}}};
  return session.put_atomic(writes).has_value();
}

// Reads one key at the start of a batch of `lookup_count` and the other at its end.
Call make_batch_call(std::size_t lookup_count) {
  return [lookup_count](Session& session) {
    std::vector<Lookup> lookups(lookup_count, Lookup{{"tenant", "absent"}});
    lookups.front().key = kFirstKey;
    lookups.back().key = kSecondKey;
    return session.get_batch(lookups) &&
           lookups.front().result->version.sequence + 1 == lookups.back().result->version.sequence;
  };
}

TEST(Starvation, BatchReturnsBesideAtomicPublishes) {
  expect_progress(publish_both_keys, make_batch_call(2));
}

// One pass takes longer than the longest pause, and than the timeout of an atomic publish.
TEST(Starvation, LongBatchReturnsAndNoAtomicPublishTimesOut) {
  expect_progress(publish_both_keys, make_batch_call(80 * IndexReader::kMaxBatchSize), 30s);
}

bool put_first_key(Session& session) { return session.put(kFirstKey, {}).has_value(); }

// Only the slow node's write may cause a conflict.
bool put_first_key_conditionally(Session& session) {
  const Result<ValueInfo> info = session.get(kFirstKey, {});
  const Result<Version> version = session.put(kFirstKey, {}, info ? info->version : kAbsent);
  return version || has_error(version, ErrorCode::conflict);
}

bool erase_first_key(Session& session) { return session.erase(kFirstKey).has_value(); }

TEST(Starvation, EraseSucceedsBesidePuts) { expect_progress(put_first_key, erase_first_key); }

TEST(Starvation, EraseSucceedsBesideBatchesOfPuts) {
  const auto put_batch = [](Session& session) {
    std::array<Write, 2> writes{{{kFirstKey}, {kFirstKey}}};
    return session.put_batch(writes).has_value();
  };
  expect_progress(put_batch, erase_first_key);
}

TEST(Starvation, PutSucceedsBesideConditionalPuts) {
  expect_progress(put_first_key_conditionally, put_first_key);
}

TEST(Starvation, PutSucceedsBesideAtomicPublishes) {
  expect_progress(publish_both_keys, put_first_key);
}

TEST(Starvation, AtomicPublishSucceedsBesidePuts) {
  expect_progress(put_first_key, publish_both_keys);
}

TEST(Starvation, AtomicPublishSucceedsBesideAtomicPublishes) {
  expect_progress(publish_both_keys, publish_both_keys);
}

TEST(Starvation, SectionWithReferencesDoesNotWaitForReservation) {
  expect_no_violation([](World& world) {
    const auto require_condition = [&](bool holds, const char* message) {
      if (!holds) world.recorder.report_violation("scenario", message);
    };
    Rack rack(world, [](Rack&, NodeProcess&) {});
    rack.start_node(NodeId{0});
    world.scheduler.sleep_for(200ms);
    rack.run_on_node(NodeId{0}, [&](Node& node) {
      Session session = node.open_session().value();
      require_condition(put_first_key(session), "put failed");
      const auto member = detail::Access::get_member(node);
      const auto make_reservation = [&] {
        return KeyReservation(member->port, member->layout, member->membership.get_sections(),
                              member->signals);
      };
      require_condition(make_reservation().try_reserve(kAllOnes, 50), "try_reserve failed");
      world.scheduler.sleep_for(100ms);
      require_condition(
          make_reservation().has_active_filter(kAllOnes >> (64 - KeyFilter::kSummaryBits)),
          "no reservation is active");

      ReadSection section = session.begin_read();
      require_condition(section.find(kFirstKey).has_value(), "find failed");
      const Duration start_time = world.scheduler.get_time();
      std::array<Write, 2> writes{{{kFirstKey}, {kSecondKey}}};
      require_condition(session.put_batch(writes).has_value(), "put_batch failed");
      require_condition(session.put_atomic(writes).has_value(), "put_atomic failed");
      require_condition(put_first_key(session), "put failed");
      require_condition(erase_first_key(session), "erase failed");
      require_condition(world.scheduler.get_time() - start_time < 100ms,
                        "the writes took 100 ms or more");
    });
  });
}

TEST(Starvation, WriterClearsAnExpiredReservation) {
  expect_no_violation([](World& world) {
    const auto require_condition = [&](bool holds, const char* message) {
      if (!holds) world.recorder.report_violation("scenario", message);
    };
    Rack rack(world, [](Rack&, NodeProcess&) {});
    rack.start_node(NodeId{0});
    world.scheduler.sleep_for(200ms);
    rack.run_on_node(NodeId{0}, [&](Node& node) {
      Session session = node.open_session().value();
      const auto member = detail::Access::get_member(node);
      KeyReservation reservation(member->port, member->layout, member->membership.get_sections(),
                                 member->signals);
      require_condition(reservation.try_reserve(kAllOnes, 1), "try_reserve failed");
      world.scheduler.sleep_for(500ms);
      require_condition(put_first_key(session), "put failed");
      require_condition(
          member->port.load_word(member->layout.get_signal_offset(Signal::key_reservation)) == 0,
          "the expired reservation word is not zero");
    });
  });
}

TEST(Starvation, LockAttemptEndsBesideShortAcquisitions) {
  const auto try_lock = [](Session& session) {
    const Result<Lock> lock = session.acquire_lock(kFirstKey, 0s);
    return lock || has_error(lock, ErrorCode::timeout);
  };
  expect_progress(try_lock, try_lock);
}

}  // namespace
}  // namespace rackpool::simulation
