// Forks, duplicate device ids, and restored or shared stores. VirtualRack also fails a test if a
// head ever lacks an acknowledged write. CMakeLists.txt names the test that detects each mutant.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "device/virtual_rack.h"

namespace rackpool::device {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

void wait_for_redundancy(VirtualRack& rack) {
  spdlog::set_level(spdlog::level::off);
  ASSERT_NE(rack.run_until([&] { return rack.is_redundant(); }), Duration::max())
      << rack.describe_state();
}

void restart_all_devices(VirtualRack& rack) {
  for (std::uint32_t id = 0; id < rack.processes.size(); ++id) rack.restart_device(id);
  rack.store.replace_with_empty_store();
}

void restart_with_memory(VirtualRack& rack, std::uint32_t id, const VirtualMemory& memory = {}) {
  rack.replace_memory(id, memory.copy_memory());
  rack.restart_device(id);
}

RackView get_view(const VirtualProcess& process) {
  return process.detector.get_view(process.make_report());
}

// Returns the memory of device `id` after it has run beside empty devices, and raised its version.
VirtualMemory run_fork(const VirtualRack& rack, std::uint32_t id) {
  const std::unique_ptr<VirtualRack> fork = rack.fork_rack({id});
  const auto peer = static_cast<std::uint32_t>((id + 1) % rack.processes.size());
  for (int round = 0; round < 4; ++round) {
    fork->run_for(4s);
    fork->restart_device(peer);
  }
  return fork->memories[id].copy_memory();
}

class LineageTest : public testing::Test {
 protected:
  void SetUp() override { wait_for_redundancy(rack); }

  // Afterwards the devices 0 and 1 have every shard.
  void repair_without_device_2() {
    rack.kill_device(2);
    rack.run_for(1s);
    wait_for_redundancy(rack);
  }

  VirtualRack rack{3};
};

TEST_F(LineageTest, ForkWithoutALostShardStopsOnlyTheJoiningDevice) {
  repair_without_device_2();
  const VirtualMemory forked_memory = run_fork(rack, 0);
  ASSERT_THAT(forked_memory.map->list_lost_shards(), IsEmpty());
  restart_with_memory(rack, 2);
  rack.run_for(5s);
  rack.kill_device(0);
  rack.run_for(1s);
  wait_for_redundancy(rack);
  ASSERT_GT(forked_memory.map->version, rack.get_stored_map().version);

  restart_with_memory(rack, 0, forked_memory);
  EXPECT_EQ(rack.run_until([&] { return !rack.is_redundant(); }, 10s), Duration::max());
  EXPECT_EQ(rack.memories[0].map, forked_memory.map);
  const RackView view = get_view(*rack.processes[0]);
  ASSERT_EQ(view.conflicting_reports.size(), 2);
  const Status status = check_compatible(view.get_own_report(), view.conflicting_reports[0]);
  EXPECT_THAT(status.error().message,
              testing::AllOf(testing::HasSubstr(describe_map(view.get_own_report())),
                             testing::HasSubstr(describe_map(view.conflicting_reports[0]))));
}

// The forked map descends from that of the other devices.
TEST_F(LineageTest, ForkOfAStoppedPoolLosesNoShard) {
  rack.run_for(1s);
  const VirtualMemory forked_memory = run_fork(rack, 0);
  ASSERT_THAT(forked_memory.map->list_lost_shards(), testing::Not(IsEmpty()));
  rack.replace_memory(0, forked_memory.copy_memory());
  restart_all_devices(rack);
  rack.run_for(5s);
  restart_with_memory(rack, 0);
  wait_for_redundancy(rack);
  EXPECT_EQ(rack.get_stored_map().geometry.pool_id, forked_memory.map->geometry.pool_id);
}

// The fork has lost every shard, and has replaced the pool.
TEST_F(LineageTest, ForkOfADeviceWithoutReplicasReplacesNoPool) {
  repair_without_device_2();
  rack.replace_memory(2, {rack.memories[0].map});
  const std::uint64_t pool_id = rack.get_stored_map().geometry.pool_id;
  const VirtualMemory forked_memory = run_fork(rack, 2);
  ASSERT_NE(forked_memory.map->geometry.pool_id, pool_id);
  restart_with_memory(rack, 2, forked_memory);
  EXPECT_EQ(rack.run_until([&] { return !rack.is_redundant(); }, 10s), Duration::max());
  EXPECT_EQ(rack.get_stored_map().geometry.pool_id, pool_id);
}

TEST_F(LineageTest, ExcludedDeviceNeitherBlocksALossNorServesOldValues) {
  repair_without_device_2();
  const std::uint64_t pool_id = rack.get_stored_map().geometry.pool_id;
  for (const std::uint32_t id : {0, 1}) restart_with_memory(rack, id);
  rack.run_for(2s);
  EXPECT_NE(rack.get_stored_map().geometry.pool_id, pool_id);
  rack.restart_device(2);
  wait_for_redundancy(rack);
}

TEST_F(LineageTest, DuplicateThatNoDeviceReachesChangesNothing) {
  repair_without_device_2();
  rack.restart_device(2);
  rack.start_duplicate(1);
  rack.run_for(1s);
  EXPECT_TRUE(get_view(*rack.duplicate).is_duplicate());
  EXPECT_FALSE(get_view(*rack.processes[1]).is_duplicate());
  rack.duplicate->controller.handle_request(
      {rack.get_stored_map().geometry.pool_id, rack.get_stored_map().version,
       DeviceChange{DeviceId{2}, {"2", DeviceState::draining}}});
  for (int round = 0; round < 3; ++round) {
    rack.run_for(100ms);
    restart_with_memory(rack, 0);
    rack.run_for(100ms);
    wait_for_redundancy(rack);
    EXPECT_THAT(rack.duplicate->running, IsEmpty());
  }
  EXPECT_EQ(rack.get_stored_map().devices[2].state, DeviceState::serving);
}

TEST_F(LineageTest, DuplicateThatOneDeviceReachesProvesNoLoss) {
  rack.start_duplicate(2);
  rack.run_for(1s);
  rack.duplicate_observers = {0};
  restart_with_memory(rack, 0);
  rack.run_for(10s);
  EXPECT_THAT(rack.get_stored_map().list_lost_shards(), IsEmpty());
  rack.duplicate.reset();
  wait_for_redundancy(rack);
}

TEST_F(LineageTest, ReplacedProcessFindsItselfADuplicateButARestartedOneNever) {
  rack.restart_device(1);
  EXPECT_EQ(rack.run_until([&] { return get_view(*rack.processes[1]).is_duplicate(); }, 5s),
            Duration::max());
  rack.processes[1]->is_paused = true;
  rack.start_duplicate(1);
  rack.duplicate_observers = {0, 2};
  rack.run_for(1s);
  rack.processes[1]->is_paused = false;
  EXPECT_LE(rack.run_until([&] { return get_view(*rack.processes[1]).is_duplicate(); }), 100ms);
  EXPECT_TRUE(get_view(*rack.duplicate).is_identity_confirmed());
}

TEST_F(LineageTest, EmptyDeviceWithEarlierSettingsJoinsAGrownPoolAfterARestartOfAll) {
  rack.start_new_device();
  rack.run_until([&] { return rack.request_change(3, DeviceState::serving); });
  rack.run_for(10s);
  rack.replace_memory(0);
  restart_all_devices(rack);
  rack.processes[0] =
      std::make_unique<VirtualProcess>(DeviceId{0}, 3, rack.memories[0], rack.store, rack.clock);
  rack.run_for(100ms);
  wait_for_redundancy(rack);
}

TEST_F(LineageTest, SeedingBesideThePreviousReleaseBeginsNoBranch) {
  rack.run_for(1s);
  rack.store.replace_with_empty_store();
  rack.store.holds_changes = true;
  rack.run_for(2s);
  rack.store.holds_changes = false;
  // The first step may only read the store.
  for (int step = 0; step < 2; ++step) {
    RackView view = get_view(*rack.processes[0]);
    get_checked(view.reports[1]).peer_process_ids.clear();
    rack.processes[0]->controller.run_step(view);
  }
  EXPECT_EQ(rack.get_stored_map().encode_with_lineage(), rack.memories[1].map->encode());
}

TEST_F(LineageTest, PowerFailureBesideThePreviousReleaseCreatesAPoolWithoutALineage) {
  rack.run_for(1s);
  for (std::uint32_t id = 0; id < 3; ++id) restart_with_memory(rack, id, {rack.memories[id].map});
  rack.store.replace_with_empty_store();
  rack.store.is_up = false;
  rack.run_for(1s);
  RackView view = get_view(*rack.processes[0]);
  EXPECT_FALSE(should_forget_map(view));
  get_checked(view.reports[1]).peer_process_ids.clear();
  EXPECT_TRUE(should_forget_map(view));
  get_checked(view.reports[2]).saved_replicas.emplace_back();
  EXPECT_FALSE(should_forget_map(view));
  view.reports[2].reset();
  EXPECT_FALSE(should_forget_map(view));

  rack.store.is_up = true;
  for (int step = 0; step < 4; ++step) {
    view = get_view(*rack.processes[0]);
    get_checked(view.reports[1]).peer_process_ids.clear();
    for (std::optional<DeviceReport>& report : view.reports)
      get_checked(report).store_digest = view.get_own_report().store_digest;
    rack.processes[0]->controller.run_step(view);
  }
  const ShardMap map = rack.get_stored_map();
  ASSERT_NE(map.version, 0);
  EXPECT_NE(map.geometry.pool_id, rack.memories[1].map->geometry.pool_id);
  EXPECT_THAT(map.lineage.branches, IsEmpty());
}

TEST_F(LineageTest, LossOfAllShardsBesideThePreviousReleaseBeginsNoBranch) {
  ShardMap map = rack.get_stored_map();
  for (ReplicaChain& chain : map.chains) chain.is_lost = true;
  rack.store.is_up = false;
  for (std::uint32_t id = 0; id < 3; ++id)
    restart_with_memory(rack, id, {std::make_shared<const ShardMap>(map)});
  rack.run_for(1s);
  for (const auto& process : rack.processes) process->adopt_map(map);
  const std::vector<std::byte> bytes = map.encode();
  rack.store.value.bytes.assign(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  rack.store.is_up = true;
  for (const bool has_previous_release : {true, false}) {
    for (int step = 0; step < 4; ++step) {
      RackView view = get_view(*rack.processes[0]);
      if (has_previous_release) get_checked(view.reports[1]).peer_process_ids.clear();
      rack.processes[0]->controller.run_step(view);
    }
    EXPECT_EQ(rack.get_stored_map().lineage.branches.empty(), has_previous_release);
  }
}

TEST(DrainedDeviceTest, RunningOneBlocksNoNewPoolOnTheOthers) {
  for (const std::uint32_t drained_id : {0, 3}) {
    for (const bool has_shared_cluster : {false, true}) {
      SCOPED_TRACE(concatenate("device ", drained_id, ", shared cluster ", has_shared_cluster));
      VirtualRack rack(4);
      if (has_shared_cluster)
        rack.store.shared_cluster = std::make_shared<std::map<std::string, std::string>>();
      wait_for_redundancy(rack);
      rack.run_until([&] { return rack.request_change(drained_id, DeviceState::draining); });
      rack.run_for(10s);
      const ShardMap map = rack.get_stored_map();
      ASSERT_EQ(map.devices[drained_id].state, DeviceState::drained);
      for (std::uint32_t id = 0; id < 4; ++id)
        rack.replace_memory(id, {id == drained_id ? rack.memories[id].map : nullptr});
      restart_all_devices(rack);
      rack.run_for(100ms);
      ASSERT_NO_FATAL_FAILURE(wait_for_redundancy(rack));
      EXPECT_NE(rack.get_stored_map().geometry.pool_id, map.geometry.pool_id);
    }
  }
}

TEST_F(LineageTest, OnlyAPoolThatHasLeftAllDevicesStopsTheirSecondPool) {
  VirtualRack second_rack(3);
  wait_for_redundancy(second_rack);
  RackView view = get_view(*second_rack.processes[0]);
  view.conflicting_reports.resize(1);
  // The first devices fail in turn, and none is drained.
  for (std::uint32_t id = 0; id < 3; ++id) {
    rack.start_new_device();
    rack.run_until([&] { return rack.request_change(id + 3, DeviceState::serving); });
    rack.kill_device(id);
    rack.run_for(10s);
    view.conflicting_reports[0] = rack.processes[3]->make_report();
    EXPECT_EQ(check_not_second_pool(view).has_value(), id < 2);
  }
  view.conflicting_reports[0].replicas.clear();
  EXPECT_TRUE(check_not_second_pool(view));
}

TEST_F(LineageTest, RollingUpgradeKeepsTheKeyOfThePreviousRelease) {
  rack.restart_device(0);
  rack.run_for(200ms);
  RackView view = get_view(*rack.processes[0]);
  get_checked(view.reports[0]).has_adopted_map = false;
  EXPECT_TRUE(has_store_key(view));
  EXPECT_EQ(select_store_key_number(view, rack.memories[0].map.get()), 0);
  for (std::optional<DeviceReport>& report : view.reports)
    get_checked(report).has_adopted_map = false;
  EXPECT_FALSE(has_store_key(view));
  EXPECT_NE(select_store_key_number(view, rack.memories[0].map.get()), 0);
  get_checked(view.reports[1]).peer_process_ids.clear();
  EXPECT_TRUE(has_store_key(view));
  EXPECT_EQ(select_store_key_number(view, rack.memories[0].map.get()), 0);
}

class SharedClusterTest : public testing::Test {
 protected:
  void SetUp() override {
    rack.store.shared_cluster = std::make_shared<std::map<std::string, std::string>>();
    wait_for_redundancy(rack);
  }

  VirtualRack rack{3};
};

TEST_F(SharedClusterTest, SecondRackWithEmptyOrClonedDevicesUsesItsOwnKey) {
  for (const auto& cloned_ids : {std::set<std::uint32_t>{}, {0}, {0, 1, 2}}) {
    const StoredValue value = rack.store.value;
    const std::unique_ptr<VirtualRack> second_rack = rack.fork_rack(cloned_ids);
    second_rack->run_for(5s);
    EXPECT_EQ(second_rack->is_redundant(), cloned_ids.size() != 1);
    EXPECT_EQ(rack.store.shared_cluster->at(value.key), value.bytes);
  }
}

TEST_F(SharedClusterTest, BackupOfAnEarlierPoolReplacesNoPool) {
  const std::map<std::string, std::string> backup = *rack.store.shared_cluster;
  for (std::uint32_t id = 0; id < 3; ++id) restart_with_memory(rack, id);
  rack.run_for(1s);
  wait_for_redundancy(rack);
  const std::uint64_t pool_id = rack.get_stored_map().geometry.pool_id;
  rack.replace_memory(2);
  restart_all_devices(rack);
  *rack.store.shared_cluster = backup;
  rack.run_for(1s);
  wait_for_redundancy(rack);
  EXPECT_EQ(rack.get_stored_map().geometry.pool_id, pool_id);
}

TEST_F(SharedClusterTest, DevicesWithEveryCopyRestartBesideADeadDevice) {
  for (std::uint32_t dead_id = 0; dead_id < 3; ++dead_id) {
    rack.kill_device(dead_id);
    rack.run_for(1s);
    wait_for_redundancy(rack);
    for (const std::uint32_t step : {1, 2}) rack.restart_device((dead_id + step) % 3);
    rack.run_for(100ms);
    ASSERT_NO_FATAL_FAILURE(wait_for_redundancy(rack));
    rack.restart_device(dead_id);
    rack.run_for(10s);
    EXPECT_NE(count_members(rack.get_stored_map())[dead_id], 0);
  }
}

TEST_F(SharedClusterTest, EmptyRetiredDevicesCreateNoSecondPool) {
  const auto has_created_pool = [&] {
    VirtualRack empty_rack(3);
    empty_rack.store.shared_cluster =
        std::make_shared<std::map<std::string, std::string>>(*rack.store.shared_cluster);
    empty_rack.run_for(5s);
    return empty_rack.is_available();
  };
  for (std::uint32_t id = 0; id < 3; ++id) {
    EXPECT_TRUE(has_created_pool());
    rack.start_new_device();
    rack.run_until([&] { return rack.request_change(id + 3, DeviceState::serving); });
    rack.run_until([&] { return rack.request_change(id, DeviceState::draining); });
    rack.run_for(10s);
    ASSERT_EQ(rack.get_stored_map().devices[id].state, DeviceState::drained);
  }
  EXPECT_FALSE(has_created_pool());
}

// Only device 0 reads the map in which it excludes device 1.
TEST_F(SharedClusterTest, RestoreBesideASilentDeviceLosesNoWrite) {
  rack.run_for(5s);
  const std::map<std::string, std::string> backup = *rack.store.shared_cluster;
  rack.store.writable_devices = {DeviceId{0}};
  rack.store.holds_changes = true;
  rack.processes[1]->is_paused = true;
  ASSERT_LT(rack.run_until([&] { return !rack.store.delayed_changes.empty(); }), 1s);
  rack.store.writable_devices.clear();
  rack.store.cut_devices = {DeviceId{2}};
  rack.cut_links.emplace(0, 2);
  rack.store.holds_changes = false;
  std::exchange(rack.store.delayed_changes, {}).front()();
  rack.run_for(1s);
  ASSERT_NE(*rack.store.shared_cluster, backup);

  rack.processes[0]->is_paused = true;
  *rack.store.shared_cluster = backup;
  rack.processes[1]->is_paused = false;
  rack.heal_links();
  EXPECT_LT(rack.run_until([&] { return rack.is_available(); }), 2s);
  rack.processes[0]->is_paused = false;
  wait_for_redundancy(rack);
}

TEST_F(SharedClusterTest, FailoverWaitsForNoPollOfTheStore) {
  for (std::uint32_t id = 0; id < 3; ++id) {
    rack.run_for(5s);
    rack.processes[id]->is_paused = true;
    const Duration outage = rack.run_until([&] { return rack.is_available(); });
    EXPECT_LE(outage, kFailureTimeout + 4 * kHeartbeatInterval);
    rack.processes[id]->is_paused = false;
    wait_for_redundancy(rack);
  }
}

// Each round has one mistake of an operator, which the next `down` of that device corrects.
TEST(RandomMistakesTest, NoAcknowledgedWriteIsLost) {
  for (unsigned seed = 0; seed < 18 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    const std::uint32_t device_count = 3 + seed % 3;
    VirtualRack rack(device_count, seed);
    if (seed % 2 == 0)
      rack.store.shared_cluster = std::make_shared<std::map<std::string, std::string>>();
    wait_for_redundancy(rack);
    for (int round = 0; round < 3; ++round) {
      const std::uint32_t victim = rack.random() % device_count;
      const VirtualStore backup = rack.store;
      rack.run_for(200ms);
      if (rack.random() % 2 == 0) {
        const VirtualMemory forked_memory = run_fork(rack, victim);
        rack.kill_device(victim);
        rack.run_for(rack.random() % 4000 * 1ms);
        // A fork of a device with every shard is a valid successor until the pool has excluded it.
        if (forked_memory.map->list_lost_shards().empty()) rack.run_for(1s);
        restart_with_memory(rack, victim, forked_memory);
      } else {
        rack.start_duplicate(victim);
        rack.duplicate_observers = {static_cast<std::uint32_t>(rack.random() % device_count)};
      }
      for (int step = 0; step < 4; ++step) {
        const std::array<std::function<void()>, 3> faults{
            [&] { rack.restart_device(rack.random() % device_count); },
            [&] { restart_all_devices(rack); },
            [&] {
              if (rack.store.value.key != backup.value.key) return;
              rack.store.value = backup.value;
              if (backup.shared_cluster)
                (*backup.shared_cluster)[backup.value.key] = backup.value.bytes;
            }};
        rack.run_for(200ms + rack.random() % 800 * 1ms);
        faults[rack.random() % faults.size()]();
      }
      if (!rack.duplicate) restart_with_memory(rack, victim);
      rack.duplicate.reset();
      rack.run_for(3s);
      ASSERT_NO_FATAL_FAILURE(wait_for_redundancy(rack));
    }
  }
}

}  // namespace
}  // namespace rackpool::device
