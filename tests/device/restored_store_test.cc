// Restores of an operator's etcd while the devices with the newest map are silent. VirtualRack
// fails a test if a head ever lacks an acknowledged write. CMakeLists.txt names the mutant of each
// test.

#include <spdlog/spdlog.h>

#include "device/virtual_rack.h"

namespace rackpool::device {
namespace {

using namespace std::chrono_literals;

class RestoredStoreTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kDeviceCount = 5;

  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    rack.store.shared_cluster = std::make_shared<std::map<std::string, std::string>>();
    wait_for_redundancy();
  }

  void wait_for_redundancy() {
    rack.run_for(10s);
    ASSERT_NE(rack.run_until([&] { return rack.is_redundant(); }), Duration::max())
        << rack.describe_state();
  }

  void set_paused(std::initializer_list<std::uint32_t> ids, bool is_paused) {
    for (const std::uint32_t id : ids) rack.processes[id]->is_paused = is_paused;
  }

  // Cuts all other devices off from those in `ids`, and from the store.
  void isolate_devices(const std::set<std::uint32_t>& ids) {
    rack.heal_links();
    for (std::uint32_t id = 0; id < kDeviceCount; ++id) {
      if (ids.contains(id)) continue;
      rack.store.cut_devices.insert(DeviceId{id});
      for (const std::uint32_t isolated_id : ids) rack.cut_links.emplace(id, isolated_id);
    }
  }

  // Device 1 fails, and device 0 stores its exclusion without receiving the response.
  void store_exclusion() {
    backup = *rack.store.shared_cluster;
    set_paused({1}, true);
    rack.store.holds_changes = true;
    rack.store.writable_devices = {DeviceId{0}};
    ASSERT_LT(rack.run_until([&] { return !rack.store.delayed_changes.empty(); }), 1s);
    rack.store.cut_devices = {DeviceId{2}, DeviceId{3}, DeviceId{4}};
    rack.store.writable_devices.clear();
    rack.store.holds_changes = false;
    std::exchange(rack.store.delayed_changes, {}).front()();
    ASSERT_NE(*rack.store.shared_cluster, backup);
  }

  void restore_store() {
    rack.store.is_up = false;
    rack.run_for(1s);
    *rack.store.shared_cluster = backup;
    rack.store.is_up = true;
  }

  // Only device 0 and `reader` learn of the exclusion of device 1.
  void restore_beside_silent_reader(std::uint32_t reader) {
    ASSERT_NO_FATAL_FAILURE(store_exclusion());
    isolate_devices({0, reader});
    rack.run_for(300ms);
    set_paused({0, reader}, true);
    restore_store();
    set_paused({1}, false);
    rack.heal_links();
    rack.run_for(2s);
    set_paused({0, reader}, false);
    wait_for_redundancy();
  }

  void adopt_unseen_map(std::uint32_t id, std::uint64_t version) {
    ShardMap map = rack.get_stored_map();
    map.version = version;
    rack.processes[id]->adopt_map(map);
  }

  VirtualRack rack{kDeviceCount};
  std::map<std::string, std::string> backup;
};

TEST_F(RestoredStoreTest, TwoSilentDevicesWithTheNewestMapLoseNoWrite) {
  restore_beside_silent_reader(2);
}

TEST_F(RestoredStoreTest, SilentHeadAndSpareDeviceLoseNoWrite) {
  rack.restart_device(4);
  rack.processes[4]->has_space = false;
  wait_for_redundancy();
  ASSERT_EQ(count_members(rack.get_stored_map())[4], 0);
  restore_beside_silent_reader(4);
}

// A proposal that completes the copies of all shards has that many transitions.
TEST_F(RestoredStoreTest, ReturningProposerUndoesNoFailover) {
  backup = *rack.store.shared_cluster;
  const ShardMap map = rack.get_stored_map();
  adopt_unseen_map(0, map.version + map.get_shard_count());
  set_paused({0}, true);
  restore_store();
  // It returns before the others repair its shards.
  ASSERT_LT(rack.run_until([&] { return rack.is_available(); }), 1s);
  set_paused({0}, false);
  wait_for_redundancy();
}

// Device 2 alone has adopted the exclusion of device 1, and returns while the others exclude
// itself.
TEST_F(RestoredStoreTest, ReturningReaderUndoesNoFailover) {
  ASSERT_NO_FATAL_FAILURE(store_exclusion());
  const ShardMap map = rack.get_stored_map();
  adopt_unseen_map(2, map.version + map.get_shard_count());
  set_paused({2}, true);
  set_paused({1}, false);
  restore_store();
  rack.heal_links();
  rack.store.holds_changes = true;
  rack.run_for(200ms);
  for (const std::uint32_t id : {1, 3}) {
    EXPECT_GT(rack.processes[id]->make_report().proposed_version,
              rack.processes[2]->get_map()->version);
  }
  rack.store.holds_changes = false;
  set_paused({2}, false);
  wait_for_redundancy();
}

TEST_F(RestoredStoreTest, HeadAdoptsAnExclusionThatAWitnessReadBeforeAnOutageOfTheStore) {
  ASSERT_NO_FATAL_FAILURE(store_exclusion());
  const ShardMap map = rack.get_stored_map();
  rack.run_for(100ms);
  rack.store.is_up = false;
  rack.run_for(100ms);
  EXPECT_LT(rack.processes[0]->get_map()->version, map.version);
  rack.processes[2]->adopt_map(map);
  rack.run_for(100ms);
  EXPECT_EQ(rack.processes[0]->get_map()->version, map.version);
}

TEST_F(RestoredStoreTest, DevicesThatFailInTurnAreEachExcludedInTime) {
  for (std::uint32_t id = 0; id < 3; ++id) {
    rack.kill_device(id);
    EXPECT_LT(rack.run_until([&] { return rack.is_available(); }), 1s);
    wait_for_redundancy();
  }
}

TEST_F(RestoredStoreTest, FailoverResumesWhenOneOfTwoSilentDevicesReturns) {
  rack.kill_device(0);
  set_paused({1}, true);
  rack.run_for(5s);
  set_paused({1}, false);
  wait_for_redundancy();
}

}  // namespace
}  // namespace rackpool::device
