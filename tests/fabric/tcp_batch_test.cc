// The round trips of large batches of lookups and puts over TCP.
#include <fstream>
#include <list>

#include "core/fabric/transport/tcp/credentials.h"
#include "core/node/access.h"
#include "core/node/bulk_call.h"
#include "core/node/byte_reservation.h"
#include "core/node/session_state.h"
#include "core/rack_fixture.h"
#include "services/pool_process/pool_server.h"

namespace rackpool::test {
namespace {

// Writes and lookups of `key_count` keys. Key `i` belongs to tenant `i % tenant_count`.
struct KeySet {
  KeySet(std::size_t key_count, std::size_t value_size, std::size_t tenant_count = 1)
      : tenants(key_count), names(key_count), values(key_count), outputs(key_count) {
    for (std::size_t index = 0; index < key_count; ++index) {
      const Key key{tenants[index] = std::to_string(index % tenant_count),
                    names[index] = std::to_string(index)};
      writes.push_back({key, to_bytes(values[index] = make_value(index, value_size))});
      lookups.push_back({key, to_mutable_bytes(outputs[index] = std::string(value_size, '?'))});
    }
  }

  std::vector<std::string> tenants;
  std::vector<std::string> names;
  std::vector<std::string> values;
  std::vector<std::string> outputs;
  std::vector<Write> writes;
  std::vector<Lookup> lookups;
};

class TcpBatchTest : public RackFixture {
 protected:
  // With this deadline, no section is slow enough to lower the budget, and renewals are rare.
  void SetUp() override {
    create_rack({.pool_bytes = 128 * kMebibyte,
                 .index_capacity = 1 << 16,
                 .renew_deadline = 2min,
                 .tick_interval = 200ms,
                 .is_remote = true});
    ASSERT_THAT(create_credentials(directory_ / "credentials"), IsOk());
    server_ = get_or_throw(tcp::PoolServer::start(
        {directory_ / "pool", "127.0.0.1:0", directory_ / "credentials", 2}));
    std::ofstream(directory_ / "pool.address") << server_->get_address();
    node_.emplace(join_node(0));
    session_.emplace(get_or_throw(node_->open_session()));
  }

  Session& get_session() { return session_.value(); }

  // The node's other threads add round trips to some of the repetitions.
  bool has_at_most_round_trips(std::uint64_t max_count, const std::function<Status()>& call) {
    const Port& port = detail::Access::get_state(get_session()).get_member().port;
    for (int repetition = 0; repetition < 50; ++repetition) {
      const std::uint64_t first_count = port.get_counters().round_trip_count;
      get_or_throw(call());
      if (port.get_counters().round_trip_count - first_count <= max_count) return true;
    }
    return false;
  }

  std::unique_ptr<tcp::PoolServer> server_;
  std::optional<Node> node_;
  std::optional<Session> session_;
};

// Sections of 1,024 keys would take 16. A fingerprint collision adds up to three.
TEST_F(TcpBatchTest, LargeBatchOfLookupsSharesOneSection) {
  KeySet keys(8192, 200);
  ASSERT_THAT(get_session().put_batch(keys.writes), IsOk());
  EXPECT_TRUE(has_at_most_round_trips(14, [&] { return get_session().get_batch(keys.lookups); }));
  EXPECT_TRUE(keys.outputs == keys.values);
}

// Those values are loaded whole, however small their outputs are.
TEST_F(TcpBatchTest, SectionEndsAtTheByteBudget) {
  KeySet small_keys(8192, 8, 2);
  KeySet keys(4096, 4000);
  ASSERT_THAT(get_session().put_batch(keys.writes), IsOk());
  for (Lookup& lookup : keys.lookups) lookup.output = lookup.output.first(8);
  for (int repetition = 0; repetition < 4; ++repetition) {
    if (repetition == 2) {
      // Some keys move to the new level.
      ASSERT_THAT(get_session().grow_index(1 << 18), IsOk());
      for (const Write& write : std::span(keys.writes).last(200))
        ASSERT_THAT(get_session().erase(write.key), IsOk());
      ASSERT_THAT(get_session().put_batch(keys.writes), IsOk());
    }
    // The session then expects small values.
    ASSERT_THAT(get_session().get_batch(small_keys.lookups), IsOk());
    for (std::string& output : keys.outputs) std::ranges::fill(output, '?');
    ASSERT_THAT(get_session().get_batch(keys.lookups), IsOk());
    for (std::size_t index = 0; index < keys.values.size(); ++index)
      ASSERT_EQ(keys.outputs[index].substr(0, 9), keys.values[index].substr(0, 8) + '?') << index;
  }
  EXPECT_EQ(get_section_byte_budget(get_session()), SectionByteBudget::kMaxBytes);
}

// Many threads that each took the whole budget would exceed the deadline of their sections.
TEST_F(TcpBatchTest, SectionsShareTheByteBudget) {
  KeySet keys(8192, 200);
  ASSERT_THAT(get_session().put_batch(keys.writes), IsOk());
  Member& member = detail::Access::get_state(get_session()).get_member();
  const auto get_values = [&] { return get_session().get_batch(keys.lookups); };
  ASSERT_TRUE(has_at_most_round_trips(14, get_values));
  std::list<ByteReservation> reservations;
  for (int thread = 0; thread < 32; ++thread) {
    reservations.emplace_back(member.section_byte_budget, member.reserved_section_bytes, SIZE_MAX,
                              member.runtime.get_time());
  }
  EXPECT_EQ(member.reserved_section_bytes.load(), 2 * get_section_byte_budget(get_session()));
  // No increase of the budget then frees any bytes.
  member.reserved_section_bytes += 2 * SectionByteBudget::kMaxBytes;
  const std::uint64_t first_count = member.port.get_counters().round_trip_count;
  ASSERT_THAT(get_values(), IsOk());
  EXPECT_GE(member.port.get_counters().round_trip_count - first_count, 16);
  EXPECT_TRUE(keys.outputs == keys.values);
}

TEST_F(TcpBatchTest, KeepsItsSegmentBetweenPuts) {
  ASSERT_THAT(get_session().put({"tenant", "key"}, to_bytes("value")), IsOk());
  // Without a timeout, the segment is closed after three sealings, or 100 ms.
  std::this_thread::sleep_for(500ms);
  Member& member = detail::Access::get_state(get_session()).get_member();
  EXPECT_TRUE(member.heap.has_capacity(ObjectKind::value, kLineBytes));
}

TEST_F(TcpBatchTest, RepeatedLookupsEachGetTheirResult) {
  KeySet keys(100, 50, 2);
  ASSERT_THAT(get_session().put_batch(std::span(keys.writes).first(90)), IsOk());
  std::vector<std::string> outputs(20'000);
  std::vector<Lookup> lookups;
  for (std::size_t index = 0; index < outputs.size(); ++index) {
    outputs[index].assign(index % 3 * 30, '?');
    lookups.push_back(
        {keys.writes[index % 100].key, to_mutable_bytes(outputs[index]), index % 7 * 10});
  }
  lookups.push_back({{"1", "0"}});
  // Without the repetitions, it fits one section.
  EXPECT_TRUE(has_at_most_round_trips(8, [&] { return get_session().get_batch(lookups); }));
  EXPECT_TRUE(has_error(lookups.back().result, ErrorCode::not_found));
  for (std::size_t index = 0; index < outputs.size(); ++index) {
    const Lookup& lookup = lookups[index];
    std::string expected;
    if (index % 100 < 90) {
      ASSERT_EQ(get_or_throw(lookup.result).version, get_or_throw(keys.writes[index % 100].result));
      expected = keys.values[index % 100].substr(std::min<std::size_t>(lookup.offset, 50));
    } else {
      ASSERT_TRUE(has_error(lookup.result, ErrorCode::not_found)) << index;
    }
    expected.resize(lookup.output.size(), '?');
    ASSERT_EQ(outputs[index], expected) << index;
  }
}

TEST_F(TcpBatchTest, FenceClearsTheOutputsOfRepeatedLookups) {
  KeySet keys(200, 50);
  for (Lookup& lookup : keys.lookups) lookup.key = keys.writes[0].key;
  detail::Access::get_state(get_session()).get_member().port.detach();
  EXPECT_TRUE(has_error(get_session().get_batch(keys.lookups), ErrorCode::fenced));
  for (const Lookup& lookup : keys.lookups)
    EXPECT_TRUE(has_error(lookup.result, ErrorCode::fenced));
  EXPECT_THAT(keys.outputs, testing::Each(std::string(50, '\0')));
}

// Groups of 256 writes would take 16.
TEST_F(TcpBatchTest, LargeBatchOfPutsSharesOneGroup) {
  KeySet keys(1024, 200);
  EXPECT_TRUE(has_at_most_round_trips(15, [&] { return get_session().put_batch(keys.writes); }));
}

// Dozens of these inserts choose the slot of another one, and each tenant is new.
TEST_F(TcpBatchTest, InsertsOfManyTenantsShareTheirRoundTrips) {
  std::optional<KeySet> keys;
  int repetition = 0;
  EXPECT_TRUE(has_at_most_round_trips(100, [&] {
    keys.emplace(1024, 200, 256);
    for (std::size_t index = 0; index < keys->writes.size(); ++index) {
      keys->tenants[index] += "-" + std::to_string(repetition);
      keys->writes[index].key.tenant = keys->lookups[index].key.tenant = keys->tenants[index];
    }
    ++repetition;
    return get_session().put_batch(keys->writes);
  }));
  ASSERT_THAT(get_session().get_batch(keys.value().lookups), IsOk());
  EXPECT_TRUE(keys.value().outputs == keys.value().values);
}

// Each key's second write expects its absence, and so fails only if it follows the first.
TEST_F(TcpBatchTest, RepeatedAttemptsKeepTheOrderOfEachKey) {
  KeySet keys(500, 20);
  std::vector<Write> writes = keys.writes;
  for (const Write& write : keys.writes) writes.push_back({write.key, {}, kAbsent});
  EXPECT_TRUE(has_error(get_session().put_batch(writes), ErrorCode::conflict));
  for (std::size_t index = 0; index < writes.size(); ++index)
    ASSERT_EQ(writes[index].result.has_value(), index < keys.writes.size()) << index;
  ASSERT_THAT(get_session().get_batch(keys.lookups), IsOk());
  EXPECT_TRUE(keys.outputs == keys.values);
}

}  // namespace
}  // namespace rackpool::test
