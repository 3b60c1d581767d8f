// A device's stop and start, with a kill or an I/O error at each file system call, and a reboot.
#include "services/device/device_snapshot.h"

#include <gtest/gtest.h>

#include "core/fabric/pool_file/session_record.h"
#include "core/pool/creation/shard_plan.h"
#include "services/device/replica_files.h"
#include "support/system_call_faults.h"
#include "support/temporary_directory.h"

namespace rackpool::device {
namespace {

namespace fs = std::filesystem;

class DeviceSnapshotTest : public testing::TestWithParam<SystemCallFault> {
 protected:
  void SetUp() override {
    setenv("RACKPOOL_STATE_DIRECTORY", directory_.get_path().c_str(), 1);
    ASSERT_TRUE(consume_snapshot(memory_, snapshot_));
    ASSERT_TRUE(files_.save_map(map_));
    ASSERT_TRUE(files_.create_replica(map_, kRootShard, id_, /*omits_segments=*/true)
                    .value()
                    ->record_progress(1, 7));
  }

  void TearDown() override {
    simulate_reboot();
    unsetenv("RACKPOOL_STATE_DIRECTORY");
  }

  void simulate_reboot() const {
    SessionRecord::remove_if_unused(geteuid(), to_integer(id_));
    fs::remove_all(memory_);
  }

  // A start reads every record, so the number of its calls would grow with each iteration.
  void remove_generation_records() const {
    fs::remove_all(directory_.get_path() / concatenate("rackpool-generations-", geteuid()));
  }

  [[nodiscard]] bool save() const { return save_snapshot(memory_, snapshot_).has_value(); }
  [[nodiscard]] bool consume() const { return consume_snapshot(memory_, snapshot_).has_value(); }

  void expect_replica_after_reboot() const {
    simulate_reboot();
    ASSERT_TRUE(consume());
    const std::vector<ReplicaReport> replicas = files_.list_replicas(map_);
    ASSERT_EQ(replicas.size(), 1);
    EXPECT_EQ(replicas[0].record_number, 7);
    EXPECT_TRUE(files_.load_map());
  }

  const TemporaryDirectory directory_{"/dev/shm"};
  const fs::path memory_ = directory_.get_path() / "memory";
  const fs::path snapshot_ = directory_.get_path() / "snapshot";
  const ReplicaFiles files_{memory_};
  const ShardMap map_ = create_shard_map({.pool_bytes = 64 << 20, .is_remote = true}, 3).value();
  const ReplicaId id_{get_system_runtime().get_random() | 1};
};

TEST_P(DeviceSnapshotTest, StopThatSucceedsOrIsRepeatedSurvivesAReboot) {
  int call_index = 0;
  for (FaultedRun run{.is_injected = true}; run.is_injected && !HasFailure(); ++call_index) {
    SCOPED_TRACE(call_index);
    remove_generation_records();
    run = run_with_fault(GetParam(), call_index, [&] { return save(); });
    ASSERT_TRUE(run.has_succeeded || save());
    expect_replica_after_reboot();
  }
  EXPECT_GT(call_index, 20);
}

TEST_P(DeviceSnapshotTest, StopAfterAnInterruptedStartSurvivesAReboot) {
  int call_index = 0;
  for (FaultedRun run{.is_injected = true}; run.is_injected && !HasFailure(); ++call_index) {
    SCOPED_TRACE(call_index);
    remove_generation_records();
    ASSERT_TRUE(save());
    simulate_reboot();
    run = run_with_fault(GetParam(), call_index, [&] { return consume(); });
    if (run.has_succeeded) {
      EXPECT_EQ(has_unused_snapshot(snapshot_), false);
    }
    ASSERT_TRUE(save());
    expect_replica_after_reboot();
  }
  EXPECT_GT(call_index, 20);
}

TEST_P(DeviceSnapshotTest, InterruptedStartIsRepeatable) {
  int call_index = 0;
  for (FaultedRun run{.is_injected = true}; run.is_injected && !HasFailure(); ++call_index) {
    SCOPED_TRACE(call_index);
    remove_generation_records();
    ASSERT_TRUE(save());
    simulate_reboot();
    run = run_with_fault(GetParam(), call_index, [&] { return consume(); });
    ASSERT_TRUE(consume());
    EXPECT_EQ(files_.list_replicas(map_).size(), 1);
    EXPECT_FALSE(fs::exists(snapshot_));
  }
  EXPECT_GT(call_index, 20);
}

INSTANTIATE_TEST_SUITE_P(, DeviceSnapshotTest,
                         testing::Values(SystemCallFault::kill, SystemCallFault::io_error),
                         [](const auto& test) {
                           return test.param == SystemCallFault::kill ? "kill" : "io_error";
                         });

}  // namespace
}  // namespace rackpool::device
