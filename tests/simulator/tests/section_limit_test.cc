// A call on a slow link needs more round trips than fit in a lease. Its node must stay attached.
#include <gtest/gtest.h>

#include "core/index/index_scan.h"
#include "core/node/access.h"
#include "core/node/session_state.h"
#include "simulator/campaign.h"
#include "simulator/rack/rack.h"
#include "simulator/run.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kSeedCount = 2;
constexpr Duration kSlowRoundTrip = 30ms;
constexpr Duration kContentionDuration = 3s;
constexpr std::uint64_t kValue = 0x0123456789abcdef;

// Writes and lookups of the first `key_count` keys.
struct KeySet {
  explicit KeySet(std::size_t key_count) : names(key_count), outputs(key_count) {
    for (std::size_t index = 0; index < key_count; ++index) {
      const Key key{"tenant", names[index] = std::to_string(index)};
      writes.push_back({key, std::as_bytes(std::span(&kValue, 1))});
      lookups.push_back({key, std::as_writable_bytes(std::span(&outputs[index], 1))});
    }
  }

  std::vector<std::string> names;
  std::vector<std::uint64_t> outputs;
  std::vector<Write> writes;
  std::vector<Lookup> lookups;
};

using Actor = std::function<void(World&, Session&)>;

void require_condition(World& world, bool holds, const char* message) {
  if (!holds) world.recorder.report_violation("scenario", message);
}

// Node 0 saves kMaxAtomicWriteCount keys and runs `interfere`. Node 1 is slow, and runs `call`.
void run_scenario(World& world, const Actor& interfere, const Actor& call) {
  Rack rack(world, [](Rack&, NodeProcess&) {});
  for (const NodeId id : {NodeId{0}, NodeId{1}}) {
    rack.start_node(id);
    world.scheduler.sleep_for(200ms);
  }
  RACKPOOL_ASSERT(world.pool.inject_fault(NodeId{1}, LinkFault::delay, kSlowRoundTrip));
  rack.start_application_task(rack.get_process(NodeId{0}), "writer", [&](Node& node) {
    Session session = node.open_session().value();
    KeySet keys(kMaxAtomicWriteCount);
    RACKPOOL_ASSERT(session.put_batch(keys.writes));
    interfere(world, session);
  });
  world.scheduler.sleep_for(100ms);
  rack.run_on_node(NodeId{1}, [&](Node& node) {
    Session session = node.open_session().value();
    call(world, session);
    require_condition(world, session.check_attached().has_value(), "node 1 was fenced");
  });
}

void expect_no_violation(const Actor& interfere, const Actor& call) {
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
    return run_script(configuration, nullptr,
                      [&](World& world) { run_scenario(world, interfere, call); })
        .violation;
  };
  for (const FailedCase& failure : run_campaign({kSeedCount}, run_seed).failures)
    ADD_FAILURE() << "seed " << failure.case_index << ": " << failure.violation.message;
}

// Another thread ends each pause of atomic publishes, as the batches of other nodes do.
void publish_continuously(World& world, Session& session) {
  Member& member = detail::Access::get_state(session).get_member();
  const PoolOffset pause_word = get_commit_group_offset(
      member.layout, TenantSignature(member.layout, "tenant").get_group(CommitGroup::kCount));
  KeySet keys(2);
  const Duration end_time = world.scheduler.get_time() + kContentionDuration;
  const auto thread = member.runtime.start_thread("pause-ender", ThreadPriority::normal, [&] {
    member.port.register_thread();
    for (; world.scheduler.get_time() < end_time; world.scheduler.sleep_for(2ms))
      std::ignore = member.port.compare_exchange(pause_word, member.port.load_word(pause_word), 0);
  });
  for (; world.scheduler.get_time() < end_time; world.scheduler.sleep_for(5ms))
    RACKPOOL_ASSERT(session.put_atomic(keys.writes));
}

// Leaves the marker of a pending transaction in the slot of each key.
void place_markers(World& /*world*/, Session& session) {
  Member& member = detail::Access::get_state(session).get_member();
  std::vector<WordOperation> changes;
  scan_buckets(
      member.port, member.layout.index,
      [](std::uint64_t word) { return Slot(word).is_committed(); },
      [&](PoolOffset offset, std::uint64_t word) {
        changes.push_back({WordOperation::Kind::compare_exchange, offset, word, word});
      });
  Transaction transaction(member.port, member.layout, member.runtime);
  RACKPOOL_ASSERT(transaction.claim_descriptor({}) && transaction.place_markers(changes));
}

TEST(SectionLimit, ContendedBatchRenewsASectionWithoutViews) {
  expect_no_violation(publish_continuously, [](World& world, Session& session) {
    KeySet keys(2);
    require_condition(world, session.begin_read().get_batch(keys.lookups).has_value(),
                      "get_batch failed");
  });
}

TEST(SectionLimit, ContendedPutRenewsASectionWithoutViews) {
  expect_no_violation(publish_continuously, [](World& world, Session& session) {
    const ReadSection section = session.begin_read();
    require_condition(world, session.put({"tenant", "0"}, {}).has_value(), "put failed");
  });
}

TEST(SectionLimit, ContendedBatchTimesOutInASectionWithAView) {
  expect_no_violation(publish_continuously, [](World& world, Session& session) {
    KeySet keys(2);
    ReadSection section = session.begin_read();
    const Result<ObjectView> view = section.find({"tenant", "0"});
    require_condition(world, has_error(section.get_batch(keys.lookups), ErrorCode::timeout),
                      "get_batch did not fail with timeout");
    require_condition(world,
                      has_error(keys.lookups[1].result, ErrorCode::timeout) && keys.outputs[1] == 0,
                      "a lookup kept the result of an unconfirmed pass");
    require_condition(world, view->load(0, keys.lookups[0].output) && keys.outputs[0] == kValue,
                      "the view is no longer readable");
  });
}

TEST(SectionLimit, LongBatchTakesSeveralSections) {
  expect_no_violation([](World&, Session&) {},
                      [](World& world, Session& session) {
                        KeySet keys(64 * IndexReader::kMaxBatchSize);
                        require_condition(
                            world,
                            session.get_batch(keys.lookups) &&
                                std::ranges::count(keys.outputs, kValue) == kMaxAtomicWriteCount,
                            "get_batch did not return each saved value");
                      });
}

TEST(SectionLimit, BatchResolvesManyMarkersInSeveralSections) {
  expect_no_violation(place_markers, [](World& world, Session& session) {
    KeySet keys(kMaxAtomicWriteCount);
    require_condition(world,
                      session.get_batch(keys.lookups) &&
                          std::ranges::count(keys.outputs, kValue) == kMaxAtomicWriteCount,
                      "get_batch did not return each saved value");
  });
}

TEST(SectionLimit, ScanResolvesManyMarkersInSeveralSections) {
  expect_no_violation(place_markers, [](World& world, Session& session) {
    std::size_t entry_count = 0;
    const Status status = session.scan({}, [&](const ScanEntry&) { return ++entry_count != 0; });
    require_condition(world, status && entry_count == kMaxAtomicWriteCount,
                      "scan did not visit each key once");
  });
}

TEST(SectionLimit, BatchOfPutsSettlesManyMarkersInSeveralSections) {
  expect_no_violation(place_markers, [](World& world, Session& session) {
    KeySet keys(kMaxAtomicWriteCount);
    require_condition(world, session.put_batch(keys.writes).has_value(), "put_batch failed");
  });
}

}  // namespace
}  // namespace rackpool::simulation
