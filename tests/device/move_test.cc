// Rebalancing, and the addition and drain of devices. VirtualRack also fails a test if a head ever
// lacks an acknowledged write.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "device/virtual_rack.h"

namespace rackpool::device {
namespace {

using namespace std::chrono_literals;
using testing::AnyOf;
using testing::Each;

constexpr Duration kNever = Duration::max();

void wait_for_redundancy(VirtualRack& rack) {
  spdlog::set_level(spdlog::level::off);
  ASSERT_NE(rack.run_until([&] { return rack.is_redundant(); }), kNever) << rack.describe_state();
}

void commit_change(VirtualRack& rack, std::uint32_t id, DeviceState state) {
  ASSERT_NE(rack.run_until([&] { return rack.request_change(id, state); }), kNever);
}

// Returns the final number of replicas on each device, apart from the root's.
std::vector<std::size_t> run_moves_with_redundancy(VirtualRack& rack) {
  EXPECT_EQ(rack.run_until([&] { return !rack.get_stored_map().is_redundant(); }, 10s), kNever);
  const ShardMap map = rack.get_stored_map();
  rack.run_for(5s);
  EXPECT_EQ(rack.get_stored_map().version, map.version);
  EXPECT_TRUE(rack.is_available());
  std::vector<std::size_t> head_counts(map.device_count);
  std::vector<std::size_t> tail_counts(map.device_count);
  std::vector<std::size_t> counts = count_members(map);
  for (const ChainMember& member : {map.chains[0].head, map.chains[0].tail})
    --counts[to_integer(member.device)];
  for (const ReplicaChain& chain : std::span(map.chains).subspan(1)) {
    ++head_counts[to_integer(chain.head.device)];
    ++tail_counts[to_integer(chain.tail.device)];
  }
  // A head executes its shard's changes, and a tail holds the only copy of its pages.
  const std::size_t used_count = map.device_count - std::ranges::count(counts, 0);
  const std::size_t shard_count = map.get_shard_count() - 1;
  const std::size_t max_role_count = (shard_count + used_count - 1) / used_count;
  EXPECT_LE(std::ranges::max(head_counts), max_role_count) << rack.describe_state();
  EXPECT_LE(std::ranges::max(tail_counts), max_role_count) << rack.describe_state();
  return counts;
}

// As after a conversion. Either device may restart at any step of the moves.
TEST(TwoDeviceTest, ShardsOfOneDeviceMoveToTheirPreferredDevices) {
  spdlog::set_level(spdlog::level::off);
  for (unsigned seed = 0; seed < 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    VirtualRack rack(2, seed);
    ShardMap map = rack.processes[0]->create_map().value();
    VirtualMemory memory;
    for (std::uint32_t index = 0; index < map.get_shard_count(); ++index) {
      const ReplicaId replica{kAllOnes - index};
      ASSERT_TRUE(map.place_head(ShardId{index}, {DeviceId{seed % 2}, replica}));
      memory.replicas[replica] = {ShardId{index}, std::make_shared<std::uint64_t>()};
    }
    memory.map = std::make_shared<const ShardMap>(map);
    rack.replace_memory(seed % 2, memory);
    rack.restart_device(seed % 2);
    ASSERT_NE(rack.run_until([&] { return rack.is_available(); }), kNever);
    rack.run_for(seed / 4 * VirtualRack::kStep * 2);
    rack.restart_device(seed / 2 % 2);
    rack.run_for(5s);
    EXPECT_TRUE(rack.is_available());
    map = rack.get_stored_map();
    for (std::uint32_t index = 0; index < map.get_shard_count(); ++index) {
      EXPECT_EQ(map.chains[index].head.device, DeviceId{index % 2}) << rack.describe_state();
      EXPECT_FALSE(map.chains[index].tail.exists());
    }
  }
}

class MoveTest : public testing::Test {
 protected:
  void SetUp() override { wait_for_redundancy(rack); }

  DeviceState get_state(std::uint32_t id) { return rack.get_stored_map().devices.at(id).state; }
  void drain_device(std::uint32_t id) {
    commit_change(rack, id, DeviceState::draining);
    EXPECT_EQ(run_moves_with_redundancy(rack)[id], 0);
    EXPECT_EQ(get_state(id), DeviceState::drained);
  }

  // Nodes send a device nothing until a change of a chain makes them load a map in which it serves.
  void expect_share_after_failover_without_polls(std::uint32_t id) {
    rack.isolated_devices = {id};
    rack.kill_device(0);
    rack.store.is_up = false;
    rack.run_for(2s);
    rack.store.is_up = true;
    rack.restart_device(0);
    wait_for_redundancy(rack);
    rack.run_for(10s);
    commit_change(rack, id, DeviceState::serving);
    ASSERT_NE(rack.run_until([&] { return count_members(rack.get_stored_map())[id] != 0; }), kNever)
        << rack.describe_state();
    rack.isolated_devices.clear();
    EXPECT_GE(run_moves_with_redundancy(rack)[id], 2);
  }

  VirtualRack rack{4};
};

TEST_F(MoveTest, DeviceThatReturnsLateGetsItsShareBack) {
  rack.replace_memory(1);
  rack.run_for(10s);
  rack.restart_device(1);
  EXPECT_THAT(run_moves_with_redundancy(rack), Each(4));
}

TEST_F(MoveTest, NewDeviceGetsItsShareOnlyOnceItIsAdded) {
  rack.start_new_device();
  EXPECT_EQ(run_moves_with_redundancy(rack).size(), 4);
  commit_change(rack, 4, DeviceState::serving);
  EXPECT_THAT(run_moves_with_redundancy(rack),
              testing::AllOf(testing::SizeIs(5), Each(AnyOf(2, 3, 4))));
}

TEST_F(MoveTest, NewDeviceIsAddedAfterAFailover) {
  rack.start_new_device();
  expect_share_after_failover_without_polls(4);
}

TEST_F(MoveTest, DrainedDeviceIsAddedAfterAFailover) {
  drain_device(2);
  expect_share_after_failover_without_polls(2);
}

TEST_F(MoveTest, DeviceThatWasIsolatedBeforeItsDrainIsAdded) {
  rack.isolated_devices = {2};
  rack.run_for(10s);
  ASSERT_TRUE(rack.processes[2]->make_report().is_isolated);
  drain_device(2);
  expect_share_after_failover_without_polls(2);
}

TEST_F(MoveTest, DrainedDeviceStaysEmptyUntilItRestarts) {
  drain_device(0);
  EXPECT_THAT(count_members(rack.get_stored_map()), testing::ElementsAre(0, 6, 6, 6));
  rack.replace_memory(0);
  rack.restart_device(0);
  EXPECT_THAT(run_moves_with_redundancy(rack), Each(4));
}

TEST_F(MoveTest, DrainedDeviceRemovesAReplicaThatNoMapHasNamed) {
  rack.replace_memory(3);
  rack.run_for(10s);
  rack.restart_device(3);
  rack.run_for(Controller::kRepairDelay / 2);
  // Device 3 allocates a joiner, but its proposal never reaches the store.
  rack.store.cut_devices.insert(DeviceId{3});
  VirtualProcess& process = *rack.processes[3];
  ASSERT_NE(rack.run_until([&] { return !process.running.empty(); }), kNever);
  process.is_paused = true;
  drain_device(3);
  process.is_paused = false;
  rack.heal_links();
  rack.run_for(1s);
  EXPECT_THAT(process.make_report().replicas, testing::IsEmpty());
}

TEST_F(MoveTest, FailoverProceedsAndCancelsTheAllocationOfAJoiner) {
  for (const auto& process : rack.processes) process->is_allocation_blocked = true;
  commit_change(rack, 3, DeviceState::draining);
  const auto has_joiner_allocation = [&] {
    return std::ranges::any_of(std::span(rack.processes).first(3), [](const auto& process) {
      return process->prepared_plan && process->prepared_plan->role == ReplicaPlan::Role::joiner;
    });
  };
  ASSERT_NE(rack.run_until(has_joiner_allocation), kNever);
  rack.kill_device(3);
  EXPECT_LT(rack.run_until([&] { return rack.is_available(); }), 1s);
  rack.run_for(1s);
  EXPECT_FALSE(has_joiner_allocation());
  for (const std::uint32_t id : {0, 1, 2}) rack.processes[id]->is_allocation_blocked = false;
  wait_for_redundancy(rack);
}

TEST_F(MoveTest, RestartOfAllDevicesDoesNotWaitForADrainedOne) {
  drain_device(0);
  rack.replace_memory(0);
  rack.replace_memory(1);
  for (const std::uint32_t id : {1, 2, 3}) rack.restart_device(id);
  rack.store.replace_with_empty_store();
  wait_for_redundancy(rack);
}

TEST_F(MoveTest, DrainWaitsForSpaceAndKeepsBothCopies) {
  for (const auto& process : rack.processes) process->has_space = false;
  commit_change(rack, 2, DeviceState::draining);
  EXPECT_GE(run_moves_with_redundancy(rack)[2], 4);
  EXPECT_EQ(get_state(2), DeviceState::draining);
  for (const auto& process : rack.processes) process->has_space = true;
  rack.run_for(5s);
  EXPECT_EQ(run_moves_with_redundancy(rack)[2], 0);
}

TEST(RandomMoveTest, AnyDeviceMayLoseItsMemoryAtAnyStep) {
  for (unsigned seed = 0; seed < 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    VirtualRack rack(3, seed);
    rack.store.loses_responses = true;
    wait_for_redundancy(rack);
    rack.start_new_device();
    commit_change(rack, 3, DeviceState::serving);
    const std::uint32_t drained_id = rack.random() % 3;
    commit_change(rack, drained_id, DeviceState::draining);
    rack.run_until([&] { return rack.get_stored_map().chains[rack.random() % 7].joiner.exists(); });
    rack.run_for(rack.random() % 300 * 1ms);
    const std::uint32_t victim = rack.random() % 4;
    rack.replace_memory(victim);
    rack.run_for(rack.random() % 3000 * 1ms);
    rack.restart_device(victim);
    rack.run_for(3s);
    commit_change(rack, drained_id, DeviceState::draining);
    wait_for_redundancy(rack);
    ASSERT_NE(rack.run_until([&] {
      return rack.get_stored_map().devices[drained_id].state == DeviceState::drained;
    }),
              kNever);
  }
}

}  // namespace
}  // namespace rackpool::device
