// VirtualRack also fails a test if a head ever lacks an acknowledged write.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "device/virtual_rack.h"

namespace rackpool::device {
namespace {

using namespace std::chrono_literals;

constexpr Duration kNever = Duration::max();

Duration wait_for_redundancy(VirtualRack& rack) {
  spdlog::set_level(spdlog::level::off);
  return rack.run_until([&] { return rack.is_redundant(); });
}

Duration wait_for_confirmation(VirtualRack& rack) {
  if (rack.confirm_redundancy()) return {};
  return rack.run_until([&] { return rack.confirm_redundancy(); });
}

Duration wait_for_availability(VirtualRack& rack) {
  spdlog::set_level(spdlog::level::off);
  return rack.run_until([&] { return rack.is_available(); });
}

// The live devices even out their shares after a repair, and each step keeps two copies.
void run_moves(VirtualRack& rack) {
  EXPECT_EQ(rack.run_until([&] { return !rack.get_stored_map().is_redundant(); }, 4s), kNever);
}

// A write may wait only while the devices adopt a map that begins or finishes a move. That starts
// with the first adoption, which a lost response of the store delays.
void assert_redundant_and_available(VirtualRack& rack, Duration duration) {
  constexpr Duration kMaxAdoptionTime = 100ms;
  const auto get_newest_adopted_map = [&] {
    return std::ranges::max(rack.memories | std::views::transform(&VirtualMemory::map), {},
                            &ShardMap::version);
  };
  Duration outage_deadline{};
  std::shared_ptr<const ShardMap> previous_map = get_newest_adopted_map();
  for (Duration time{}; time < duration; time += VirtualRack::kStep) {
    rack.run_for(VirtualRack::kStep);
    ASSERT_TRUE(rack.get_stored_map().is_redundant()) << rack.describe_state();
    const std::shared_ptr<const ShardMap> map = get_newest_adopted_map();
    if (!std::ranges::equal(map->chains, previous_map->chains, {}, &ReplicaChain::joiner,
                            &ReplicaChain::joiner)) {
      outage_deadline = time + kMaxAdoptionTime;
    }
    ASSERT_TRUE(rack.is_available() || time < outage_deadline) << rack.describe_state();
    previous_map = map;
  }
}

std::size_t count_lost_shards(const VirtualRack& rack) {
  return std::ranges::count_if(rack.get_stored_map().chains, &ReplicaChain::is_lost);
}

class ControllerTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_LT(wait_for_redundancy(rack), 2s); }

  void restart_all_devices() {
    for (std::uint32_t id = 0; id < 4; ++id) rack.restart_device(id);
    rack.store.replace_with_empty_store();
  }

  VirtualRack rack{4};
};

TEST_F(ControllerTest, NewPoolUsesThePreferredDevicesAndThenStaysUnchanged) {
  const ShardMap map = rack.get_stored_map();
  for (std::uint32_t index = 0; index < map.get_shard_count(); ++index) {
    EXPECT_EQ((std::array{map.chains[index].head.device, map.chains[index].tail.device}),
              map.get_preferred_devices(ShardId{index}));
  }
  rack.run_for(10s);
  EXPECT_EQ(rack.get_stored_map().version, map.version);
}

TEST_F(ControllerTest, RedundancyReturnsAfterEachOfTwoPermanentFailures) {
  for (const std::uint32_t id : {0, 2}) {
    rack.kill_device(id);
    EXPECT_LE(wait_for_availability(rack), 600ms);
    EXPECT_LE(wait_for_redundancy(rack), Controller::kRepairDelay + 2s);
    EXPECT_EQ(count_members(rack.get_stored_map())[id], 0);
  }
}

TEST_F(ControllerTest, DeviceThatReturnsSoonGetsItsShareBack) {
  const std::vector<std::size_t> member_counts = count_members(rack.get_stored_map());
  rack.replace_memory(1);
  rack.run_for(1s);
  rack.restart_device(1);
  ASSERT_NE(wait_for_redundancy(rack), kNever);
  EXPECT_EQ(count_members(rack.get_stored_map()), member_counts);
}

TEST_F(ControllerTest, CutDeviceExcludesNobody) {
  rack.cut_device(3);
  rack.store.cut_devices.clear();
  EXPECT_LE(wait_for_availability(rack), 600ms);
  ASSERT_NE(wait_for_redundancy(rack), kNever);
  run_moves(rack);
  const std::uint64_t version = rack.get_stored_map().version;
  rack.run_for(5s);
  rack.heal_links();
  rack.run_for(Controller::kRepairDelay - 100ms);
  EXPECT_EQ(rack.get_stored_map().version, version);
  EXPECT_EQ(count_members(rack.get_stored_map())[3], 0);
  // Rebalancing starts now, and each step keeps two copies.
  EXPECT_EQ(rack.run_until([&] { return !rack.get_stored_map().is_redundant(); }, 3100ms), kNever);
}

TEST_F(ControllerTest, OneFailedLinkExcludesOneOfItsEnds) {
  rack.cut_links.emplace(1, 2);
  EXPECT_LE(wait_for_availability(rack), 1s);
  ASSERT_NE(wait_for_redundancy(rack), kNever);
  run_moves(rack);
  const ShardMap map = rack.get_stored_map();
  EXPECT_EQ(std::ranges::count(count_members(map), 0), 1);
  rack.run_for(10s);
  EXPECT_EQ(rack.get_stored_map().version, map.version);
}

TEST_F(ControllerTest, DeviceThatNoNodeReachesIsExcludedUntilOneDoes) {
  rack.isolated_devices = {0};
  EXPECT_LE(wait_for_availability(rack), 1s);
  ASSERT_NE(wait_for_confirmation(rack), kNever);
  run_moves(rack);
  const ShardMap map = rack.get_stored_map();
  EXPECT_EQ(count_members(map)[0], 0);
  rack.run_for(10s);
  EXPECT_EQ(rack.get_stored_map().version, map.version);
  rack.isolated_devices.clear();
  rack.kill_device(1);
  ASSERT_NE(wait_for_confirmation(rack), kNever);
  EXPECT_NE(count_members(rack.get_stored_map())[0], 0);
}

TEST_F(ControllerTest, NodesThatReachOnlyOneDeviceExcludeNone) {
  const std::vector<ReplicaChain> chains = rack.get_stored_map().chains;
  rack.isolated_devices = {0, 1, 2};
  rack.run_for(10s);
  EXPECT_EQ(rack.get_stored_map().chains, chains);
}

TEST_F(ControllerTest, RedundancyIsNotConfirmedWhileAProposalCanTakeEffect) {
  ASSERT_TRUE(rack.confirm_redundancy());
  rack.store.holds_changes = true;
  rack.cut_device(3);
  rack.run_for(600ms);
  rack.heal_links();
  rack.run_for(2s);
  ASSERT_TRUE(rack.is_redundant());
  EXPECT_FALSE(rack.confirm_redundancy());
  // Without the lost proposals, only their cancellation changes the version.
  rack.store.holds_changes = false;
  rack.store.delayed_changes.clear();
  const std::vector<ReplicaChain> chains = rack.get_stored_map().chains;
  EXPECT_NE(wait_for_confirmation(rack), kNever);
  EXPECT_EQ(rack.get_stored_map().chains, chains);
}

TEST_F(ControllerTest, RedundancyIsNotConfirmedAtTheStartOfASilence) {
  rack.cut_links.emplace(1, 2);
  EXPECT_FALSE(rack.confirm_redundancy());
  EXPECT_NE(wait_for_confirmation(rack), kNever);
}

TEST_F(ControllerTest, NoExclusionFollowsAConfirmation) {
  rack.store.loses_responses = true;
  for (Duration duration = 300ms; duration < 900ms; duration += VirtualRack::kStep) {
    for (const bool cuts_all_links : {false, true}) {
      const ReplicaChain root = rack.get_stored_map().get_chain(kRootShard);
      if (cuts_all_links) rack.cut_device(to_integer(root.head.device));
      rack.cut_links.emplace(to_integer(root.head.device), to_integer(root.tail.device));
      rack.run_for(duration);
      rack.heal_links();
      ASSERT_NE(wait_for_confirmation(rack), kNever);
      ASSERT_NO_FATAL_FAILURE(assert_redundant_and_available(rack, 1s));
    }
  }
}

TEST_F(ControllerTest, PauseOfAllDevicesCountsAgainstNone) {
  const std::uint64_t version = rack.get_stored_map().version;
  for (const auto& process : rack.processes) process->is_paused = true;
  rack.run_for(5s);
  for (const auto& process : rack.processes) {
    process->is_paused = false;
    rack.run_for(50ms);
  }
  rack.run_for(2s);
  EXPECT_EQ(rack.get_stored_map().version, version);
}

TEST_F(ControllerTest, PoolServesWithoutTheStoreAndFailsOverOnceItReturns) {
  rack.store.is_up = false;
  rack.run_for(10s);
  EXPECT_TRUE(rack.is_available());
  rack.kill_device(0);
  rack.run_for(5s);
  EXPECT_FALSE(rack.is_available());
  rack.store.is_up = true;
  EXPECT_LE(wait_for_availability(rack), 200ms);
}

TEST_F(ControllerTest, RestartOfAllDevicesIgnoresOneOldOrEmptyMemory) {
  for (std::uint32_t id = 0; id < 4; ++id) {
    VirtualMemory old_memory = id < 3 ? rack.memories[id].copy_memory() : VirtualMemory();
    rack.run_for(100ms);
    rack.replace_memory(id, std::move(old_memory));
    restart_all_devices();
    ASSERT_NE(wait_for_redundancy(rack), kNever);
  }
}

TEST_F(ControllerTest, EmptyStoreWaitsForTheDeviceThatMayHaveTheNewestMap) {
  restart_all_devices();
  rack.kill_device(2);
  rack.run_for(10s);
  EXPECT_EQ(rack.store.value.bytes, "");
  rack.restart_device(2);
  EXPECT_NE(wait_for_redundancy(rack), kNever);
}

TEST_F(ControllerTest, StoreThatIsRestoredFromABackupGetsTheNewestMap) {
  const StoredValue backup = rack.store.value;
  rack.restart_device(1);
  ASSERT_NE(wait_for_redundancy(rack), kNever);
  const ShardMap map = rack.get_stored_map();
  rack.store.value = backup;
  EXPECT_LE(rack.run_until([&] { return rack.get_stored_map().version == map.version + 1; }), 2s);
  EXPECT_EQ(rack.get_stored_map().chains, map.chains);
}

TEST_F(ControllerTest, MemoryOfAnEarlierPoolReplacesNoPool) {
  VirtualRack earlier_rack(4);
  for (int round = 0; round < 3; ++round) {
    ASSERT_NE(wait_for_redundancy(earlier_rack), kNever);
    earlier_rack.restart_device(1);
  }
  ASSERT_GT(earlier_rack.memories[0].map->version, rack.get_stored_map().version);
  const std::uint64_t pool_id = rack.get_stored_map().geometry.pool_id;
  // Replicas that are still current are given up only by the operator.
  rack.replace_memory(0, earlier_rack.memories[0].copy_memory());
  restart_all_devices();
  rack.run_for(5s);
  EXPECT_EQ(rack.store.value.bytes, "");
  EXPECT_EQ(rack.memories[0].map, earlier_rack.memories[0].map);
  // The machine's records reveal old memory, which leaves only its map.
  rack.replace_memory(0, {earlier_rack.memories[0].map});
  restart_all_devices();
  ASSERT_NE(wait_for_redundancy(rack), kNever);
  EXPECT_EQ(rack.get_stored_map().geometry.pool_id, pool_id);
}

TEST_F(ControllerTest, SilenceOfBothMembersLosesNoShard) {
  rack.replace_memory(0);
  rack.kill_device(1);
  rack.run_for(1s);
  rack.restart_device(0);
  rack.run_for(10s);
  EXPECT_EQ(count_lost_shards(rack), 0);
  rack.restart_device(1);
  EXPECT_NE(wait_for_redundancy(rack), kNever);
}

TEST_F(ControllerTest, OnlyTheShardsOfTwoErasedDevicesAreLost) {
  const std::size_t expected_count =
      std::ranges::count_if(rack.get_stored_map().chains, [](const ReplicaChain& chain) {
        return std::max(chain.head.device, chain.tail.device) == DeviceId{1};
      });
  for (const std::uint32_t id : {0, 1}) rack.replace_memory(id);
  for (const std::uint32_t id : {0, 1}) rack.restart_device(id);
  rack.run_for(10s);
  EXPECT_GT(expected_count, 0);
  EXPECT_EQ(count_lost_shards(rack), expected_count);
}

TEST_F(ControllerTest, PoolWithoutAnyMemoryIsReplaced) {
  const std::uint64_t pool_id = rack.get_stored_map().geometry.pool_id;
  for (std::uint32_t id = 0; id < 4; ++id) {
    rack.replace_memory(id);
    rack.restart_device(id);
  }
  ASSERT_NE(wait_for_redundancy(rack), kNever);
  EXPECT_NE(rack.get_stored_map().geometry.pool_id, pool_id);
}

TEST_F(ControllerTest, FullDeviceLeavesTheRepairToTheOthers) {
  const std::size_t member_count = count_members(rack.get_stored_map())[1];
  rack.processes[1]->has_space = false;
  rack.kill_device(0);
  ASSERT_NE(wait_for_redundancy(rack), kNever);
  EXPECT_EQ(count_members(rack.get_stored_map())[1], member_count);
}

TEST(TwoDevicesTest, RestartedDeviceRestoresItsOnlyCopies) {
  VirtualRack rack(2);
  ASSERT_NE(wait_for_availability(rack), kNever);
  rack.restart_device(1);
  rack.store.replace_with_empty_store();
  EXPECT_NE(wait_for_availability(rack), kNever);
  EXPECT_FALSE(rack.get_stored_map().is_redundant());
}

// Only the first fault of a round may discard memory. The others also hit failovers and repairs.
TEST(RandomFaultsTest, NoAcknowledgedWriteIsLost) {
  for (unsigned seed = 0; seed < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    const std::uint32_t device_count = 3 + seed % 3;
    VirtualRack rack(device_count, seed);
    rack.store.loses_responses = true;
    ASSERT_NE(wait_for_redundancy(rack), kNever);
    for (int round = 0; round < 3; ++round) {
      ASSERT_NE(wait_for_confirmation(rack), kNever);
      const std::uint32_t victim = rack.random() % device_count;
      VirtualMemory old_memory = rack.memories[victim].copy_memory();
      rack.run_for(100ms);
      rack.replace_memory(victim, rack.random() % 2 == 0 ? std::move(old_memory) : VirtualMemory());
      for (int step = 0; step < 10; ++step) {
        const std::uint32_t id = rack.random() % device_count;
        const std::array<std::function<void()>, 7> faults{
            [&] { rack.kill_device(id); },
            [&] { rack.restart_device(id); },
            [&] { rack.restart_device(victim); },
            [&] { rack.cut_device(id); },
            [&] { rack.cut_links.emplace(id, victim); },
            [&] { rack.heal_links(); },
            [&] { rack.store.replace_with_empty_store(); }};
        faults[rack.random() % faults.size()]();
        rack.run_for(rack.random() % 800 * 1ms);
      }
      rack.heal_links();
      for (std::uint32_t id = 0; id < device_count; ++id) {
        if (!rack.processes[id]) rack.restart_device(id);
      }
      ASSERT_NE(wait_for_redundancy(rack), kNever) << rack.describe_state();
    }
  }
}

}  // namespace
}  // namespace rackpool::device
