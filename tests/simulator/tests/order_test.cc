// Ordered batches, snapshots and checks, under random schedules. Two scenarios also run without the
// features that they test, and must then find a violation.
#include <gmock/gmock.h>

#include "core/index/key_reservation.h"
#include "core/node/access.h"
#include "core/node/session_state.h"
#include "simulator/campaign.h"
#include "simulator/engine/hooks.h"
#include "simulator/rack/rack.h"
#include "simulator/run.h"

namespace rackpool::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::array<Key, 4> kKeys{{{"t", "a"}, {"t", "b"}, {"t", "c"}, {"t", "d"}}};
constexpr std::uint64_t kRoundCount = 12;

struct Features {
  bool orders_writes = true;
  bool reads_snapshots = true;
  bool checks_reads = true;
  bool has_devices = false;
  Duration round_trip = 20us;
  const char* mutant = nullptr;
  std::uint64_t seed_count = 100;
};

// The number in each of kKeys, which is 0 for an absent key, and its version.
struct Counters {
  Status load_values(Session& session, const Features& features) {
    numbers = {};
    std::array<Lookup, kKeys.size()> lookups;
    for (std::size_t index = 0; index < kKeys.size(); ++index)
      lookups[index] = {kKeys[index], std::as_writable_bytes(std::span(&numbers[index], 1))};
    RACKPOOL_TRY(features.reads_snapshots ? session.get_snapshot(lookups)
                                          : session.get_batch(lookups));
    for (std::size_t index = 0; index < kKeys.size(); ++index)
      versions[index] = lookups[index].result.value_or(ValueInfo{}).version;
    return {};
  }

  std::array<std::uint64_t, kKeys.size()> numbers{};
  std::array<Version, kKeys.size()> versions{};
};

Bytes get_bytes(const std::uint64_t& number) { return std::as_bytes(std::span(&number, 1)); }

// Node 0 and node 1 each run it for every round, and node 2 calls `check` until they are done.
using Writer = Status (*)(Session&, const Features&, std::size_t node_index, std::uint64_t round);
using Checker = bool (*)(const Counters&);

RunResult run_scenario(std::uint64_t seed, const Features& features, Writer write, Checker check) {
  if (features.mutant != nullptr) set_mutant_enabled(features.mutant, true);
  const Configuration configuration{
      .seed = seed,
      .pool = {.pool_bytes = 64 * 4096,
               .node_count = 3,
               .index_capacity = 64,
               .segment_bytes = 4096},
      .cache_bytes = 1024,
      .links = {.is_remote = features.has_devices},
      .schedule = {.round_trip = features.round_trip, .slow_step_percent = 20},
      .device_count = features.has_devices ? 4 : Configuration().device_count};
  return run_script(configuration, nullptr, [&](World& world) {
    int running_count = 2;
    const auto run_node = [&](Node& node) -> Status {
      RACKPOOL_ASSIGN(session, node.open_session());
      const std::size_t node_index = to_integer(node.get_id());
      world.scheduler.sleep_for(200ms - world.scheduler.get_time() % 200ms);
      for (std::uint64_t round = 1; node_index < 2 && round <= kRoundCount; ++round)
        RACKPOOL_TRY(write(session, features, node_index, round));
      running_count -= node_index < 2 ? 1 : 0;
      for (Counters counters; node_index == 2 && running_count != 0;) {
        RACKPOOL_TRY(counters.load_values(session, features));
        if (!check(counters)) world.recorder.report_violation("order", "an impossible state");
      }
      return {};
    };
    Rack rack(world, [&](Rack& started_rack, NodeProcess& process) {
      started_rack.start_application_task(process, "client", [&](Node& node) {
        if (const Status status = run_node(node); !status)
          world.recorder.report_violation("call", status.error().describe());
      });
    });
    for (std::uint32_t id = 0; id < 3; ++id) rack.start_node(NodeId{id});
    while (running_count != 0) world.scheduler.sleep_for(10ms);
  });
}

std::vector<std::string> list_violations(const Features& features, Writer write, Checker check) {
  std::vector<std::string> messages;
  for (const FailedCase& failure :
       run_campaign(
           {.case_count = features.seed_count, .job_count = 2, .batch_size = 1},
           [&](std::uint64_t seed) { return run_scenario(seed, features, write, check).violation; })
           .failures)
    messages.push_back(failure.violation.message);
  return messages;
}

// Node 0 raises the keys in order. Node 1 rewrites them unchanged, so that those writes lose races.
Status raise_in_order(Session& session, const Features& features, std::size_t node_index,
                      std::uint64_t round) {
  std::vector<Write> writes;
  writes.reserve(kKeys.size());
  Counters counters;
  if (node_index == 1) RACKPOOL_TRY(counters.load_values(session, {.reads_snapshots = false}));
  for (std::size_t index = 0; index < kKeys.size(); ++index) {
    writes.push_back(node_index == 0 ? Write{.key = kKeys[index],
                                             .value = get_bytes(round),
                                             .follows_previous = features.orders_writes}
                                     : Write{kKeys[index], get_bytes(counters.numbers[index]),
                                             counters.versions[index]});
  }
  Status status = session.put_batch(writes);
  return has_error(status, ErrorCode::conflict) ? Status() : status;
}

bool is_prefix_raised(const Counters& counters) {
  return std::ranges::is_sorted(counters.numbers, std::greater()) &&
         counters.numbers.front() - counters.numbers.back() <= 1;
}

// Each node holds its own key for a while, but only if the other does not. Node 0 erases its key
// afterwards and node 1 sets it to 0, so both kinds of check occur.
Status hold_exclusively(Session& session, const Features& features, std::size_t node_index,
                        std::uint64_t round) {
  const std::size_t other_index = 1 - node_index;
  Counters counters;
  RACKPOOL_TRY(counters.load_values(session, {.reads_snapshots = false}));
  if (counters.numbers[other_index] != 0) return {};
  std::array<Write, 2> writes{{{kKeys[node_index], get_bytes(round)},
                               {.key = kKeys[other_index],
                                .expected = counters.versions[other_index],
                                .kind = Write::Kind::check}}};
  const Status status = session.put_atomic(std::span(writes).first(features.checks_reads ? 2 : 1));
  if (!status) return has_error(status, ErrorCode::conflict) ? Status() : status;
  RACKPOOL_TRY(counters.load_values(session, {.reads_snapshots = false}));
  Write release{.key = kKeys[node_index],
                .kind = node_index == 0 ? Write::Kind::erase : Write::Kind::put};
  return session.put_atomic({&release, 1});
}

bool has_one_holder(const Counters& counters) {
  return counters.numbers[0] == 0 || counters.numbers[1] == 0;
}

// Node 0 moves a token between the first two keys, and node 1 between the last two.
Status move_token(Session& session, const Features&, std::size_t node_index, std::uint64_t round) {
  std::array<Write, 2> writes{
      {{.key = kKeys[2 * node_index + round % 2], .kind = Write::Kind::erase},
       {kKeys[2 * node_index + 1 - round % 2], get_bytes(round)}}};
  return session.put_atomic(writes);
}

bool has_no_duplicate_token(const Counters& counters) {
  return has_one_holder(counters) && (counters.numbers[2] == 0 || counters.numbers[3] == 0);
}

// Node 1 keeps erasing the key. The conditional write of node 0 may succeed, but is never its last.
Status write_around_condition(Session& session, const Features& features, std::size_t node_index,
                              std::uint64_t) {
  if (node_index == 1) {
    Write erase{.key = kKeys[0], .kind = Write::Kind::erase};
    return session.put_atomic({&erase, 1});
  }
  constexpr std::array<std::uint64_t, 3> kNumbers{1, 2, 3};
  std::array<Write, 3> writes{{{kKeys[0], get_bytes(kNumbers[0])},
                               {kKeys[0], get_bytes(kNumbers[1]), kAbsent},
                               {kKeys[0], get_bytes(kNumbers[2])}}};
  if (Status status = session.put_batch(writes); !status && !has_error(status, ErrorCode::conflict))
    return status;
  Counters counters;
  RACKPOOL_TRY(counters.load_values(session, features));
  if (counters.numbers[0] == 0 || counters.numbers[0] == kNumbers[2]) return {};
  return make_error(ErrorCode::corrupt, "an impossible state");
}

// The reads keep node 1's next erase from removing a wrong value before node 0 has read it.
Status write_around_condition_with_reads(Session& session, const Features& features,
                                         std::size_t node_index, std::uint64_t round) {
  RACKPOOL_TRY(write_around_condition(session, features, node_index, round));
  Counters counters;
  for (int count = 0; node_index == 1 && count < 3; ++count)
    RACKPOOL_TRY(counters.load_values(session, features));
  return {};
}

// Node 1 reserves so many other keys that the summary contains every key. It keeps changing the
// reservation word and the filter's check, as other reservations would. While that check is wrong,
// the key of node 0 counts as reserved.
Status write_beside_reservations(Session& session, const Features& features, std::size_t node_index,
                                 std::uint64_t round) {
  if (node_index == 1) {
    Member& member = detail::Access::get_state(session).get_member();
    const Layout& layout = member.layout;
    KeyFilter filter;
    for (int index = 0; index < 128; ++index)
      filter.add_key(layout, {layout, ObjectKind::value, {"t", std::to_string(index)}});
    KeyReservation reservation(member.port, layout, member.membership.get_sections(),
                               member.signals);
    if (!reservation.try_reserve(filter, kAllOnes)) return {};
    for (int count = 0; count < 10; ++count) {
      const std::uint64_t addend = count % 2 == 0 ? kAllOnes : 1;
      std::array<WordOperation, 2> additions{
          {{WordOperation::Kind::fetch_add,
            get_key_filter_offset(layout, 0) + (sizeof(KeyFilter::Words) - kWordBytes), addend},
           {WordOperation::Kind::fetch_add, layout.get_signal_offset(Signal::key_reservation),
            addend << KeyFilter::kSummaryBits}}};
      member.port.execute(additions);
    }
    reservation.release_keys();
    return {};
  }
  for (std::uint64_t number = 4 * round; number < 4 * (round + 1); number += 2) {
    const std::uint64_t last_number = number + 1;
    std::array<Write, 2> writes{
        {{kKeys[0], get_bytes(number)}, {kKeys[0], get_bytes(last_number)}}};
    RACKPOOL_TRY(session.put_batch(writes));
    Counters counters;
    RACKPOOL_TRY(counters.load_values(session, features));
    if (counters.numbers[0] != last_number)
      return make_error(ErrorCode::corrupt, "an impossible state");
  }
  return {};
}

// Node 0 publishes two pairs of keys, which expire one after the other. Node 1 reads the first key
// of each pair, and so erases it once it has expired.
Status publish_expiring_pairs(Session& session, const Features& features, std::size_t node_index,
                              std::uint64_t round) {
  if (node_index == 1) {
    for (std::size_t count = 0; count < 24; ++count)
      std::ignore = session.get_string(kKeys[count % 2 * 2]);
    return {};
  }
  RACKPOOL_ASSIGN(expiry, session.compute_expiry(40 * features.round_trip));
  const ExpiryTime later_expiry{to_integer(expiry) + round};
  std::array<Write, kKeys.size()> writes;
  for (std::size_t index = 0; index < kKeys.size(); ++index) {
    writes[index] = {.key = kKeys[index],
                     .value = get_bytes(round),
                     .expiry = index < 2 ? expiry : later_expiry};
  }
  RACKPOOL_TRY(session.put_atomic(writes));
  detail::Access::get_state(session).get_member().runtime.sleep_for(80 * features.round_trip);
  return {};
}

// Node 0 publishes an expiring key with a permanent one, and erases both shortly before that
// expiry. If that succeeds, node 1 must not have seen only the second, which it reports in the
// third key.
Status erase_before_expiry(Session& session, const Features& features, std::size_t node_index,
                           std::uint64_t round) {
  Counters counters;
  for (int count = 0; node_index == 1 && count < 100; ++count) {
    RACKPOOL_TRY(counters.load_values(session, features));
    if (counters.numbers[0] == 0 && counters.numbers[1] != 0)
      RACKPOOL_TRY(session.put(kKeys[2], get_bytes(counters.numbers[1])));
  }
  if (node_index == 1) return {};
  Runtime& runtime = detail::Access::get_state(session).get_member().runtime;
  RACKPOOL_ASSIGN(expiry, session.compute_expiry(40 * features.round_trip));
  std::array<Write, 2> writes{{{.key = kKeys[0], .value = get_bytes(round), .expiry = expiry},
                               {kKeys[1], get_bytes(round)}}};
  RACKPOOL_TRY(session.put_atomic(writes));
  // This earlier expiry makes a batch repeat its pass.
  const ExpiryTime earlier_expiry{to_integer(expiry) - 1 - runtime.get_random() % 12};
  RACKPOOL_TRY(session.put(kKeys[3], get_bytes(round), {}, earlier_expiry));
  RACKPOOL_TRY(counters.load_values(session, features));
  runtime.sleep_for(session.get_time_to_live(expiry) - round * features.round_trip / 2);
  writes = {{{.key = kKeys[0], .expected = counters.versions[0], .kind = Write::Kind::erase},
             {.key = kKeys[1], .kind = Write::Kind::erase}}};
  const bool is_erased_in_time = counters.numbers[0] != 0 && session.put_atomic(writes);
  runtime.sleep_for(30 * features.round_trip);
  RACKPOOL_TRY(counters.load_values(session, features));
  if (!is_erased_in_time || counters.numbers[2] != round) return {};
  return make_error(ErrorCode::corrupt, "an impossible state");
}

bool has_equal_pairs(const Counters& counters) {
  return counters.numbers[0] == counters.numbers[1] && counters.numbers[2] == counters.numbers[3];
}

const auto kViolation = testing::EndsWith("an impossible state");

TEST(OrderTest, SnapshotsSeeOrderedWritesInOrder) {
  // Under 1% of the seeds show the violation. A campaign ends at its first.
  EXPECT_THAT(list_violations({.seed_count = 1000}, raise_in_order, is_prefix_raised),
              testing::IsEmpty());
  for (const Features& features : {Features{.orders_writes = false, .seed_count = 1000},
                                   {.reads_snapshots = false, .seed_count = 1000}}) {
    EXPECT_THAT(list_violations(features, raise_in_order, is_prefix_raised),
                testing::Contains(kViolation));
  }
}

TEST(OrderTest, WritesStayInOrderAcrossShards) {
  EXPECT_THAT(list_violations({.has_devices = true}, raise_in_order, is_prefix_raised),
              testing::IsEmpty());
  EXPECT_THAT(list_violations({.orders_writes = false, .has_devices = true}, raise_in_order,
                              is_prefix_raised),
              testing::Contains(kViolation));
}

TEST(OrderTest, BatchAppliesWritesOfOneKeyInOrderAroundAConditionalWrite) {
  const Checker accept_any_state = [](const Counters&) { return true; };
  for (const Writer writer : {write_around_condition, write_around_condition_with_reads})
    EXPECT_THAT(list_violations({}, writer, accept_any_state), testing::IsEmpty());
  EXPECT_THAT(list_violations({.mutant = "supersede_across_conditional_write"},
                              write_around_condition_with_reads, accept_any_state),
              testing::Contains(testing::HasSubstr("an impossible state")));
}

TEST(OrderTest, BatchAppliesWritesOfOneKeyInOrderWhileReservationsChange) {
  const Checker accept_any_state = [](const Counters&) { return true; };
  Features features{.reads_snapshots = false, .has_devices = true, .round_trip = 8ms};
  EXPECT_THAT(list_violations(features, write_beside_reservations, accept_any_state),
              testing::IsEmpty());
  features.mutant = "pass_reserved_write";
  EXPECT_THAT(list_violations(features, write_beside_reservations, accept_any_state),
              testing::Contains(testing::HasSubstr("an impossible state")));
}

TEST(OrderTest, BatchSeesAllOrNoneOfAnExpiringPublish) {
  EXPECT_THAT(list_violations({.reads_snapshots = false, .round_trip = 1ms}, publish_expiring_pairs,
                              has_equal_pairs),
              testing::IsEmpty());
}

TEST(OrderTest, BatchSeesAllOrNoneOfAnEraseBeforeAnExpiry) {
  EXPECT_THAT(list_violations({.reads_snapshots = false, .round_trip = 1ms}, erase_before_expiry,
                              [](const Counters&) { return true; }),
              testing::IsEmpty());
}

TEST(OrderTest, SnapshotSeesAllOrNoneOfAnExpiringPublish) {
  EXPECT_THAT(list_violations({.round_trip = 1ms}, publish_expiring_pairs, has_equal_pairs),
              testing::IsEmpty());
}

TEST(OrderTest, ChecksPreventWriteSkew) {
  EXPECT_THAT(list_violations({}, hold_exclusively, has_one_holder), testing::IsEmpty());
  EXPECT_THAT(list_violations({.checks_reads = false}, hold_exclusively, has_one_holder),
              testing::Contains(kViolation));
}

TEST(OrderTest, BatchSeesAnAtomicEraseWithItsPut) {
  EXPECT_THAT(list_violations({.reads_snapshots = false}, move_token, has_no_duplicate_token),
              testing::IsEmpty());
}

}  // namespace
}  // namespace rackpool::simulation
