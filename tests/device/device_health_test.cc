// Devices that respond, but cannot write to their disks, or that only commands reach.

#include <spdlog/spdlog.h>

#include "device/virtual_rack.h"

namespace rackpool::device {
namespace {

using namespace std::chrono_literals;

constexpr Duration kNever = Duration::max();

class DeviceHealthTest : public testing::TestWithParam<std::uint32_t> {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    ASSERT_LT(rack.run_until([&] { return rack.is_redundant(); }), 2s);
  }

  [[nodiscard]] std::size_t count_replicas(std::uint32_t id) const {
    return count_members(rack.get_stored_map())[id];
  }
  Duration wait_for_exclusion(std::uint32_t id) {
    return rack.run_until([&] { return count_replicas(id) == 0 && rack.is_redundant(); });
  }
  void set_all_disks_hung(bool is_hung) {
    for (const auto& process : rack.processes) process->is_disk_hung = is_hung;
  }

  VirtualRack rack{GetParam()};
};

INSTANTIATE_TEST_SUITE_P(DeviceCounts, DeviceHealthTest, testing::Values(3, 4));

TEST_P(DeviceHealthTest, DeviceWithAFailedDiskIsExcludedAndKeepsTheMajority) {
  rack.processes[1]->is_disk_hung = true;
  ASSERT_LT(wait_for_exclusion(1), 6s) << rack.describe_state();
  rack.kill_device(0);
  EXPECT_LT(rack.run_until([&] { return rack.is_available(); }), 1s);
  rack.processes[1]->is_disk_hung = false;
  EXPECT_LT(rack.run_until([&] { return count_replicas(1) != 0 && rack.is_redundant(); }), 6s);
}

TEST_P(DeviceHealthTest, FailureOfASharedDiskChangesNoMap) {
  const std::uint64_t version = rack.get_stored_map().version;
  for (Duration duration = 1500ms; duration < 3s; duration += VirtualRack::kStep) {
    set_all_disks_hung(true);
    ASSERT_EQ(rack.run_until([&] { return !rack.is_available(); }, duration), kNever);
    set_all_disks_hung(false);
    rack.run_for(2s);
  }
  EXPECT_EQ(rack.get_stored_map().version, version);
}

TEST_P(DeviceHealthTest, PausedDeviceResumesBesideFailedDisks) {
  set_all_disks_hung(true);
  rack.run_for(3s);
  rack.processes[0]->is_paused = true;
  rack.run_for(1s);
  rack.processes[0]->is_paused = false;
  EXPECT_LT(rack.run_until([&] { return rack.is_redundant(); }), 1s);
}

TEST_P(DeviceHealthTest, AdditionWaitsForAFailedSharedDisk) {
  rack.start_new_device();
  set_all_disks_hung(true);
  rack.run_for(3s);
  const auto has_changed = [&] { return rack.request_change(GetParam(), DeviceState::serving); };
  ASSERT_LT(rack.run_until(has_changed), 2s);
  EXPECT_EQ(rack.run_until([&] { return !rack.is_redundant(); }, 10s), kNever);
  set_all_disks_hung(false);
  EXPECT_LT(rack.run_until([&] { return count_replicas(GetParam()) != 0; }), 3s);
}

TEST_P(DeviceHealthTest, CommandNeitherHidesNorEndsAnIsolation) {
  rack.has_polling_command = true;
  rack.isolated_devices = {2};
  rack.run_for(VirtualRack::kStep);
  EXPECT_LT(rack.run_until([&] { return rack.is_available(); }), 1500ms);
  EXPECT_EQ(rack.run_until([&] { return count_replicas(2) != 0; }, 10s), kNever);
  rack.isolated_devices.clear();
  EXPECT_LT(rack.run_until([&] { return count_replicas(2) != 0; }), 4s);
}

TEST_P(DeviceHealthTest, EmptyStoreIsSeededWithoutAnExcludedDevice) {
  rack.kill_device(0);
  ASSERT_LT(wait_for_exclusion(0), 6s);
  rack.run_for(4s);
  rack.restart_device(1);
  rack.restart_device(2);
  rack.store.replace_with_empty_store();
  EXPECT_LT(rack.run_until([&] { return rack.is_redundant(); }), 6s) << rack.describe_state();
  rack.restart_device(0);
  EXPECT_LT(rack.run_until([&] { return count_replicas(0) != 0 && rack.is_redundant(); }), 6s);
}

TEST_P(DeviceHealthTest, ExcludedDeviceDoesNotVoteUntilItsLinkIsRepaired) {
  const auto list_voters = [&] {
    return list_voting_devices(rack.query_devices(), rack.get_stored_map());
  };
  ASSERT_EQ(list_voters().size(), GetParam());
  rack.cut_links.emplace(1, 2);
  ASSERT_LT(rack.run_until(
                [&] { return count_replicas(1) * count_replicas(2) == 0 && rack.is_redundant(); }),
            6s);
  const std::uint32_t excluded_id = count_replicas(1) == 0 ? 1 : 2;
  EXPECT_EQ(rack.run_until([&] { return list_voters().contains(excluded_id); }, 10s), kNever);
  EXPECT_EQ(list_voters().size(), GetParam() - 1);
  rack.heal_links();
  EXPECT_LT(rack.run_until([&] { return list_voters().size() == GetParam(); }), 1s);
}

TEST(FailedLinkTest, ShardServesWithoutTheLinkToItsIncompleteTail) {
  spdlog::set_level(spdlog::level::off);
  for (unsigned seed = 0; seed < 40; ++seed) {
    VirtualRack rack(4, seed);
    rack.run_for(2s);
    rack.replace_memory(seed % 4);
    rack.restart_device(seed % 4);
    const auto cut_copy = [&] {
      const ShardMap map = rack.get_stored_map();
      for (const ReplicaChain& chain : map.chains) {
        if (!chain.tail.exists() || chain.is_tail_complete || rack.random() % 4 != 0) continue;
        rack.cut_links.emplace(to_integer(chain.head.device), to_integer(chain.tail.device));
        return true;
      }
      return false;
    };
    rack.run_until(cut_copy, 5s);
    rack.run_for(2s);
    ASSERT_TRUE(rack.is_available()) << seed << rack.describe_state();
  }
}

// Device 1 has the map in which device 2 is unused. Only devices 0 and 2 know its successors.
TEST(StoreSeedTest, ErasedMemberDoesNotVouchForAnOldMap) {
  spdlog::set_level(spdlog::level::off);
  VirtualRack rack(3);
  const auto wait_for_copies_without = [&](std::uint32_t id) {
    return rack.run_until(
        [&] { return rack.is_redundant() && count_members(rack.get_stored_map())[id] == 0; });
  };
  rack.run_for(2s);
  rack.kill_device(2);
  ASSERT_LT(wait_for_copies_without(2), 6s);
  rack.run_for(4s);
  rack.kill_device(1);
  rack.restart_device(2);
  ASSERT_LT(wait_for_copies_without(1), 6s);

  rack.kill_device(2);
  rack.replace_memory(0);
  rack.restart_device(0);
  rack.restart_device(1);
  rack.store.replace_with_empty_store();
  rack.run_for(10s);
  EXPECT_EQ(rack.store.value.bytes, "");
  rack.restart_device(2);
  EXPECT_LT(rack.run_until([&] { return rack.is_redundant(); }), 6s) << rack.describe_state();
}

TEST(DiskMonitorTest, FailedWriteIsReportedAtOnceAndFailsTheDiskLater) {
  DiskMonitor monitor;
  const auto run_write = [&](Duration duration, const Status& status) {
    monitor.begin_write();
    monitor.count_elapsed_time(duration);
    monitor.end_write(status);
    DeviceReport report;
    monitor.add_to_report(report);
    return report;
  };
  const Status error = make_error(ErrorCode::io_error, "read-only");
  EXPECT_EQ(run_write({}, error).disk_problem, "read-only");
  EXPECT_EQ(run_write({}, error).disk_state, DiskState::suspect);
  EXPECT_EQ(run_write(kDiskFailureTimeout, error).disk_state, DiskState::failed);
  EXPECT_EQ(run_write(2 * kMaxHealthyDiskAge, {}).disk_state, DiskState::suspect);
  EXPECT_EQ(run_write(kDiskRecoveryDelay / 2, {}).disk_state, DiskState::suspect);
  EXPECT_EQ(run_write(kDiskRecoveryDelay / 2, {}).disk_state, DiskState::healthy);
}

}  // namespace
}  // namespace rackpool::device
