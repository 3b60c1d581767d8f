// The shard map, and a device's handling of malformed requests.
#include "core/fabric/shard/shard_map.h"

#include <gtest/gtest.h>

#include <random>

#include "core/fabric/shard/shard_server.h"
#include "core/fabric/shard/wire.h"
#include "core/pool/creation/shard_plan.h"

namespace rackpool::shard {
namespace {

constexpr ShardId kShard{1};
constexpr ChainMember kFirst{DeviceId{0}, ReplicaId{10}};
constexpr ChainMember kSecond{DeviceId{1}, ReplicaId{11}};
constexpr ChainMember kThird{DeviceId{2}, ReplicaId{12}};

ShardMap create_test_map() {
  return create_shard_map({.pool_bytes = 100 * 4096,
                           .node_count = 2,
                           .index_capacity = 4096,
                           .lock_capacity = 8,
                           .segment_bytes = 4096},
                          3)
      .value();
}

TEST(ShardMap, EachLineBelongsToOneShard) {
  const ShardMap map = create_test_map();
  std::vector<std::uint32_t> owner_counts(to_integer(map.geometry.get_end_offset()) / kLineBytes);
  for (std::uint32_t index = 0; index < map.get_shard_count(); ++index) {
    for (const PoolRange& range : map.list_ranges(ShardId{index})) {
      for (PoolOffset line = range.offset; line < range.offset + range.size;
           line = line + kLineBytes) {
        ++owner_counts.at(to_integer(line) / kLineBytes);
        const bool is_port = to_integer(line) / kLineBytes < map.geometry.port_count;
        ASSERT_EQ(map.find_extent(line).shard, is_port ? kRootShard : ShardId{index});
      }
    }
  }
  for (std::size_t line = 0; line < owner_counts.size(); ++line)
    ASSERT_EQ(owner_counts[line], line < map.geometry.port_count ? map.get_shard_count() : 1);
}

TEST(ShardMap, ASegmentSharesTheShardOfItsWords) {
  const ShardMap map = create_test_map();
  const Layout layout = Layout::parse(map.geometry).value();
  for (std::uint32_t index = 0; index < map.geometry.segment_count; ++index) {
    const SegmentId segment{index};
    const ShardId shard = map.find_extent(layout.get_segment_offset(segment)).shard;
    EXPECT_EQ(to_integer(shard), 1 + index / 8 % (map.get_shard_count() - 1));
    for (const PoolOffset word :
         {map.geometry.get_permission_offset(segment), layout.get_usage_offset(segment),
          layout.segment_words + index * kSegmentWordCount * kWordBytes}) {
      EXPECT_EQ(map.find_extent(word).shard, shard);
    }
  }
}

TEST(ShardMap, OnlyACompleteMemberBecomesTheHead) {
  ShardMap map = create_test_map();
  EXPECT_FALSE(map.add_tail(kShard, kSecond));
  ASSERT_TRUE(map.place_head(kShard, kFirst));
  EXPECT_FALSE(map.place_head(kShard, kSecond));
  EXPECT_FALSE(map.remove_member(kShard, kFirst.replica));
  EXPECT_FALSE(map.complete_tail(kShard, 1));
  EXPECT_FALSE(map.add_tail(kShard, {kFirst.device, kSecond.replica}));
  EXPECT_FALSE(map.add_tail(kShard, {DeviceId{3}, kSecond.replica}));
  ASSERT_TRUE(map.add_tail(kShard, kSecond));
  EXPECT_FALSE(map.add_tail(kShard, kThird));
  EXPECT_FALSE(map.remove_member(kShard, kFirst.replica));
  EXPECT_FALSE(map.restore_head(kShard, kSecond.replica, kThird));
  EXPECT_FALSE(map.complete_tail(kShard, 1));
  ASSERT_TRUE(map.complete_tail(kShard, 2));
  EXPECT_FALSE(map.remove_member(kShard, kThird.replica));
  ASSERT_TRUE(map.remove_member(kShard, kFirst.replica));
  EXPECT_EQ(map.get_chain(kShard), (ReplicaChain{3, kSecond}));
  EXPECT_EQ(map.version, 5U);
}

TEST(ShardMap, ALossIsFinal) {
  ShardMap map = create_test_map();
  ASSERT_TRUE(map.place_head(kShard, kFirst));
  ASSERT_TRUE(map.mark_lost(kShard));
  EXPECT_FALSE(map.restore_head(kShard, kFirst.replica, kSecond));
  EXPECT_FALSE(map.add_tail(kShard, kSecond));
  EXPECT_EQ(map.make_loss_error().message,
            "the pool has lost every copy of shard 1 (device 0), and so is read-only");
}

TEST(ShardMap, BranchDescendsOnlyFromTheMapsBeforeIt) {
  ShardMap map = create_test_map();
  const MapPosition common_position = map.get_position();
  ShardMap fork = map;
  fork.begin_branch(fork, 1);
  fork.version += 10;
  ++map.version;
  EXPECT_TRUE(fork.get_position().descends_from(common_position));
  EXPECT_FALSE(common_position.descends_from(fork.get_position()));
  EXPECT_FALSE(fork.get_position().descends_from(map.get_position()));
  EXPECT_FALSE(map.get_position().descends_from(fork.get_position()));
  const MapPosition first_fork_position = fork.get_position();
  for (std::uint64_t id = 2; id <= kMaxBranchCount; ++id) fork.begin_branch(fork, id);
  EXPECT_EQ(fork.lineage.branches.size(), kMaxBranchCount);
  EXPECT_TRUE(fork.get_position().descends_from(first_fork_position));
}

TEST(ShardMap, LineageIsEncodedOnlyForDevicesAndHasAChecksum) {
  ShardMap previous = create_test_map();
  EXPECT_EQ(previous.encode_with_lineage(), previous.encode());
  ASSERT_TRUE(previous.place_head(kShard, kFirst));
  ShardMap map = create_test_map();
  map.begin_branch(previous, 1);
  EXPECT_EQ(map.list_lost_replicas(), std::vector{kFirst.replica});
  EXPECT_EQ(ShardMap::decode(map.encode()).value().lineage, Lineage{});
  std::vector<std::byte> bytes = map.encode_with_lineage();
  EXPECT_EQ(ShardMap::decode(bytes).value().lineage, map.lineage);
  for (std::byte& byte : bytes) {
    byte ^= std::byte{1};
    EXPECT_FALSE(ShardMap::decode(bytes));
    byte ^= std::byte{1};
  }
}

TEST(ShardMap, DecodingRefusesEveryDamagedByteAndTruncation) {
  ShardMap map = create_test_map();
  ASSERT_TRUE(map.place_head(kShard, kFirst));
  ASSERT_TRUE(map.restore_head(kShard, kFirst.replica, kThird));
  ASSERT_TRUE(map.add_tail(kShard, kSecond));
  const std::vector<std::byte> bytes = map.encode();
  const ShardMap decoded = ShardMap::decode(bytes).value();
  EXPECT_EQ(decoded.chains, map.chains);
  EXPECT_EQ(decoded.ranges, map.ranges);
  EXPECT_EQ(decoded.encode(), bytes);
  for (std::size_t position = 0; position < bytes.size(); ++position) {
    std::vector<std::byte> damaged = bytes;
    damaged[position] ^= std::byte{1};
    EXPECT_TRUE(has_error(ShardMap::decode(damaged), ErrorCode::corrupt)) << position;
    EXPECT_TRUE(has_error(ShardMap::decode(Bytes(bytes).first(position)), ErrorCode::corrupt));
  }
}

class HeapMemory final : public ReplicaMemory {
 public:
  explicit HeapMemory(const ShardMap& map)
      : words_(to_integer(map.geometry.get_end_offset()) / kWordBytes) {}
  std::byte* get_address() override { return reinterpret_cast<std::byte*>(words_.data()); }

 private:
  std::vector<std::uint64_t> words_;
};

class CountingTransport final : public DeviceTransport, public ResponseBuffer {
 public:
  void send_response(const ReplyAddress&, Bytes) override { ++deferred_count; }
  void send_peer_request(DeviceId, ShardId, Bytes) override {}
  MutableBytes reserve(std::size_t size) override {
    response = std::vector<std::byte>(size);
    return response;
  }

  std::vector<std::byte> response;
  int deferred_count = 0;
};

// Polls at the other devices exclude a device that receives no request, such as a new one.
TEST(ShardServer, CountsNoPollForTheMapRequestOfAnAttach) {
  ShardMap map = create_test_map();
  ASSERT_TRUE(map.place_head(kRootShard, kFirst));
  CountingTransport transport;
  ShardServer server(kFirst.device, map, transport);
  const auto count_polls = [&](std::uint64_t term) {
    const RequestHeader header{
        .type = RequestType::get_map, .pool_id = map.geometry.pool_id, .term = term};
    EXPECT_TRUE(server.handle_request(get_value_bytes(header), {}, transport));
    return server.take_node_traffic().poll_count;
  };
  EXPECT_EQ(count_polls(map.get_chain(kRootShard).term), 0);
  EXPECT_EQ(count_polls(map.version), 1);
}

// The device is the sole member of the root and of shard 1, and the tail of shard 2.
TEST(ShardServer, AnswersEveryRandomRequest) {
  ShardMap map = create_test_map();
  ASSERT_TRUE(map.place_head(kRootShard, kFirst) && map.place_head(kShard, kFirst) &&
              map.place_head(ShardId{2}, kSecond) && map.add_tail(ShardId{2}, kFirst));
  CountingTransport transport;
  ShardServer server(kFirst.device, map, transport);
  std::mt19937_64 generator(1);
  const std::uint64_t end = to_integer(map.geometry.get_end_offset());
  const auto draw_word = [&] {
    const std::uint64_t bits = generator();
    return std::array{bits % 4,
                      bits % 4 * kLineBytes,
                      bits % end / kLineBytes * kLineBytes,
                      end - bits % 2 * kLineBytes,
                      kAllOnes - bits % 64,
                      bits}[generator() % 6];
  };
  int success_count = 0;
  for (int round = 0; round < 100'000; ++round) {
    const ShardId shard{static_cast<std::uint32_t>(generator() % 4)};
    // A malformed record ends its replica.
    if (shard <= ShardId{2} && server.list_replicas().size() < 3 && round % 1000 < 10) {
      std::ignore =
          server.add_replica(shard, kFirst.replica,
                             shard == ShardId{2} ? ReplicaOrigin::empty : ReplicaOrigin::initial,
                             std::make_unique<HeapMemory>(map));
    }
    RequestHeader header{
        .shard = shard, .pool_id = map.geometry.pool_id, .term = map.get_chain(shard).term};
    header.type = static_cast<RequestType>(generator() % 12);
    header.entry_count = generator() % 3;
    header.issuer = Incarnation{generator() % 2 == 0 ? kMaxNodeCount : draw_word()};
    std::vector<std::byte> request;
    append_value(request, header);
    for (std::uint64_t count = generator() % 12; count > 0; --count)
      append_value(request, draw_word());
    if (generator() % 16 == 0) request.resize(generator() % request.size());

    const std::optional<std::size_t> size = server.handle_request(request, {}, transport);
    ASSERT_TRUE(size >= sizeof(ResponseHeader) && size <= transport.response.size());
    success_count += WireReader(transport.response).read_value<ResponseHeader>().status ==
                     ResponseStatus::success;
    server.handle_peer_response(request);
  }
  EXPECT_GT(success_count, 1000);
  EXPECT_EQ(transport.deferred_count, 0);
}

}  // namespace
}  // namespace rackpool::shard
