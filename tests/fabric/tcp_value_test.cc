// Lookups over TCP, where a few ranges of large values are loaded with their headers.
#include <fstream>

#include "core/fabric/pool_file/pool_file.h"
#include "core/fabric/transport/tcp/credentials.h"
#include "core/node/access.h"
#include "core/node/session_state.h"
#include "core/rack_fixture.h"
#include "services/pool_process/pool_server.h"

namespace rackpool::test {
namespace {

constexpr Key kKey{"tenant", "key"};

class TcpValueTest : public RackFixture {
 protected:
  void SetUp() override {
    create_rack({.is_remote = true});
    ASSERT_THAT(create_credentials(directory_ / "credentials"), IsOk());
    server_ = get_or_throw(tcp::PoolServer::start(
        {directory_ / "pool", "127.0.0.1:0", directory_ / "credentials", 2}));
    std::ofstream(directory_ / "pool.address") << server_->get_address();
  }

  // Inverts the byte at `position` of the value of `key`, in the pool file.
  void damage_value(Session& session, std::size_t position, Key key = kKey) {
    Lookup lookup{key};
    FoundObject found{};
    detail::SessionState& state = detail::Access::get_state(session);
    ASSERT_THAT(state.look_up(ObjectKind::value, {&lookup, 1}, {&found, 1}), IsOk());
    const PoolFileLayout layout(state.get_member().layout.geometry);
    const auto offset =
        static_cast<std::streamoff>(layout.address_space + to_integer(found.slot.get_offset()) +
                                    found.header.get_value_position() + position);
    std::fstream file(directory_ / "pool");
    const auto inverted = static_cast<char>(~file.seekg(offset).get());
    ASSERT_TRUE(file.seekp(offset).put(inverted).flush());
  }

  std::unique_ptr<tcp::PoolServer> server_;
};

TEST_F(TcpValueTest, ReadsEachRangeOfEachVersion) {
  Node writing_node = join_node(0);
  Node reading_node = join_node(1);
  Session writer = get_or_throw(writing_node.open_session());
  Session reader = get_or_throw(reading_node.open_session());
  for (const std::size_t size : {4097, 5000, 8192, 20'001, 131'072, 190'000, 300'000}) {
    for (const std::size_t offset : {0, 1, 4095, 4096}) {
      const std::string value = make_value(size + offset, size);
      ASSERT_THAT(writer.put(kKey, to_bytes(value)), IsOk());
      for (const std::size_t output_size : {size / 4, size - offset - 1, 2 * size}) {
        std::string output(output_size, '?');
        std::string expected = value.substr(offset, output_size);
        expected.resize(output_size, '?');
        EXPECT_EQ(get_or_throw(reader.get(kKey, to_mutable_bytes(output), offset)).size, size);
        ASSERT_TRUE(output == expected) << size << " " << offset << " " << output_size;
      }
    }
  }
}

TEST_F(TcpValueTest, RangeOfALargeValueTakesTwoRoundTrips) {
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  const Port& port = detail::Access::get_state(session).get_member().port;
  const std::string value = make_value(1, kMaxValueBytes);
  for (const std::string& name : {std::string("k"), std::string(kMaxKeyBytes, 'k')}) {
    ASSERT_THAT(session.put({"tenant", name}, to_bytes(value)), IsOk());
    for (const std::size_t offset : {std::size_t{0}, 100 * kChunkBytes - 1, value.size() - 9000}) {
      // The node's other threads add round trips to some of the repetitions.
      std::uint64_t min_count = UINT64_MAX;
      for (int repetition = 0; repetition < 1000 && min_count > 2; ++repetition) {
        std::string output(9000, '?');
        const std::uint64_t first_count = port.get_counters().round_trip_count;
        ASSERT_THAT(session.get({"tenant", name}, to_mutable_bytes(output), offset), IsOk());
        min_count = std::min(min_count, port.get_counters().round_trip_count - first_count);
        ASSERT_TRUE(output == value.substr(offset, output.size())) << offset;
      }
      EXPECT_EQ(min_count, 2) << offset;
    }
  }
}

TEST_F(TcpValueTest, DetectsDamageOnlyInTheChunksThatItReads) {
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  const std::string value = make_value(1, 10 * kChunkBytes + 1);
  ASSERT_THAT(session.put(kKey, to_bytes(value)), IsOk());
  damage_value(session, value.size() - 1);
  std::string output(value.size(), '?');
  EXPECT_TRUE(has_error(session.get(kKey, to_mutable_bytes(output)), ErrorCode::corrupt));
  EXPECT_TRUE(output == std::string(value.size(), '\0'));
  output.pop_back();
  ASSERT_THAT(session.get(kKey, to_mutable_bytes(output)), IsOk());
  EXPECT_TRUE(value.starts_with(output));
}

// The batch takes several frames, and its first values are verified before the last has arrived.
TEST_F(TcpValueTest, DetectsDamageInEachValueOfAStreamedBatch) {
  constexpr std::size_t kValueBytes = 100'001;
  const std::array<std::string_view, 7> names{"a", "b", "c", "d", "e", "f", "g"};
  Node node = join_node(0);
  Session session = get_or_throw(node.open_session());
  std::vector<std::string> outputs(names.size(), std::string(kValueBytes, '?'));
  std::vector<Lookup> lookups;
  for (std::size_t index = 0; index < names.size(); ++index) {
    lookups.push_back({{"tenant", names[index]}, to_mutable_bytes(outputs[index])});
    ASSERT_THAT(session.put(lookups[index].key, to_bytes(make_value(index, kValueBytes))), IsOk());
  }
  for (std::size_t damaged_index = 0; damaged_index < names.size(); ++damaged_index) {
    damage_value(session, kValueBytes - 1, lookups[damaged_index].key);
    ASSERT_THAT(session.get_batch(lookups), IsOk());
    for (std::size_t index = 0; index < names.size(); ++index) {
      const bool is_damaged = index == damaged_index;
      EXPECT_EQ(has_error(lookups[index].result, ErrorCode::corrupt), is_damaged);
      EXPECT_TRUE(outputs[index] ==
                  (is_damaged ? std::string(kValueBytes, '\0') : make_value(index, kValueBytes)))
          << "value " << index << ", damaged value " << damaged_index;
    }
    // A second inversion restores the byte.
    damage_value(session, kValueBytes - 1, lookups[damaged_index].key);
  }
}

}  // namespace
}  // namespace rackpool::test
