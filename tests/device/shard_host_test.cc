#include "services/device/shard_host.h"

#include <gtest/gtest.h>

#include <fstream>

#include "core/pool/creation/shard_plan.h"
#include "support/temporary_directory.h"

namespace rackpool::device {
namespace {

namespace fs = std::filesystem;

// Device 0 is the head of the root, whose complete tail is on device 1.
class ShardHostTest : public testing::Test, shard::DeviceTransport {
 protected:
  void SetUp() override {
    fs::create_directory(directory_.get_path() / "memory");
    fs::create_directory(map_path_.parent_path());
    host_.adopt_map(map_);
    const ReplicaPlan plan{kRootShard, ReplicaPlan::Role::first_head};
    while (!host_.prepare_replica(plan)) host_.update_files({}, {});
    const ReplicaId head = host_.add_replica(plan).value();
    ASSERT_TRUE(map_.place_head(kRootShard, {DeviceId{0}, head}));
    ASSERT_TRUE(map_.add_tail(kRootShard, {DeviceId{1}, kTail}));
    ASSERT_TRUE(map_.complete_tail(kRootShard, get_term()));
    host_.adopt_map(map_);
    ASSERT_EQ(get_served_term(), get_term());
    ASSERT_TRUE(map_.remove_member(kRootShard, kTail));
  }

  void TearDown() override {
    ReplicaFiles(directory_.get_path() / "memory").remove_replicas_except({});
  }

  void send_response(const shard::ReplyAddress&, Bytes) override {}
  void send_peer_request(DeviceId, ShardId, Bytes) override {}

  [[nodiscard]] std::uint64_t get_term() const { return map_.get_chain(kRootShard).term; }
  [[nodiscard]] std::uint64_t get_served_term() const { return server_.list_replicas().at(0).term; }

  static constexpr ReplicaId kTail{2};
  const TemporaryDirectory directory_{fs::temp_directory_path()};
  const fs::path map_path_ = directory_.get_path() / "disk/map";
  ShardMap map_ = create_shard_map({.pool_bytes = 64 << 20, .is_remote = true}, 3).value();
  shard::ShardServer server_{DeviceId{0}, map_, *this};
  ShardHost host_{{.memory_directory = directory_.get_path() / "memory",
                   .map_file = map_path_,
                   .device_count = 3,
                   .start_server = [this](const ShardMap&) -> auto& { return server_; }}};
};

TEST_F(ShardHostTest, SurvivorServesItsTermOnlyOnceTheMapIsOnItsDisk) {
  fs::remove_all(map_path_.parent_path());
  host_.adopt_map(map_);
  EXPECT_LT(get_served_term(), get_term());
  fs::create_directory(map_path_.parent_path());
  host_.adopt_map(map_);
  EXPECT_EQ(get_served_term(), get_term());
  EXPECT_EQ(MapFile(map_path_).get_map().value_or(ShardMap{}).version, map_.version);
}

TEST_F(ShardHostTest, AllocatedMemoryStaysUntilItsPlanIsCancelled) {
  const auto count_replicas = [this] {
    return ReplicaFiles(directory_.get_path() / "memory").list_replicas(map_).size();
  };
  const ReplicaPlan plan{ShardId{1}, ReplicaPlan::Role::tail};
  EXPECT_FALSE(host_.prepare_replica(plan));
  EXPECT_EQ(count_replicas(), 1);
  host_.update_files({}, {});
  host_.update_files({}, {});
  EXPECT_TRUE(host_.prepare_replica(plan));
  EXPECT_EQ(count_replicas(), 2);
  EXPECT_FALSE(host_.prepare_replica(std::nullopt));
  host_.update_files({}, {});
  EXPECT_EQ(count_replicas(), 1);
}

TEST_F(ShardHostTest, TornWriteLeavesThePreviousMap) {
  for (const std::uintmax_t slot_index : {0, 1}) {
    fs::remove(map_path_);
    MapFile file(map_path_);
    for (std::uintmax_t count = 0; count < 2 + slot_index; ++count) {
      ++map_.version;
      ASSERT_TRUE(file.save_map(map_));
    }
    EXPECT_EQ(MapFile(map_path_).get_map().value_or(ShardMap{}).version, map_.version);
    const auto offset = static_cast<std::streamoff>(slot_index * fs::file_size(map_path_) / 2);
    std::fstream(map_path_).seekp(offset + 512) << "torn";
    EXPECT_EQ(MapFile(map_path_).get_map().value_or(ShardMap{}).version, map_.version - 1);
  }
}

}  // namespace
}  // namespace rackpool::device
