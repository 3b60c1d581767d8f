#include "services/device/replica_files.h"

#include <gtest/gtest.h>

#include "core/fabric/pool_file/session_record.h"
#include "core/pool/creation/shard_plan.h"
#include "services/device/device_snapshot.h"
#include "support/temporary_directory.h"

namespace rackpool::device {
namespace {

namespace fs = std::filesystem;

class ReplicaFilesTest : public testing::Test {
 protected:
  void SetUp() override {
    setenv("RACKPOOL_STATE_DIRECTORY", directory_.get_path().c_str(), 1);
    ASSERT_TRUE(consume_snapshot(memory_, snapshot_));
    ASSERT_TRUE(files_.save_map(map_));
    replica_ = files_.create_replica(map_, kRootShard, id_).value();
    ASSERT_TRUE(replica_->record_progress(1, 1));
  }

  void TearDown() override {
    replica_.reset();
    remove_session_record();
    unsetenv("RACKPOOL_STATE_DIRECTORY");
  }

  void remove_session_record() const {
    SessionRecord::remove_if_unused(geteuid(), to_integer(id_));
  }

  void simulate_reboot() {
    replica_.reset();
    remove_session_record();
    fs::remove_all(memory_);
  }

  void restore_old_memory() const {
    fs::remove_all(memory_);
    fs::rename(copy_, memory_);
  }

  [[nodiscard]] std::size_t count_replicas() const { return files_.list_replicas(map_).size(); }

  const TemporaryDirectory directory_{fs::temp_directory_path()};
  const fs::path memory_ = directory_.get_path() / "memory";
  const fs::path snapshot_ = directory_.get_path() / "snapshot";
  const fs::path copy_ = directory_.get_path() / "copy";
  const ReplicaFiles files_{memory_};
  const ShardMap map_ = create_shard_map({.pool_bytes = 64 << 20, .is_remote = true}, 3).value();
  const ReplicaId id_{get_system_runtime().get_random() | 1};
  std::unique_ptr<shard::ReplicaMemory> replica_;
};

TEST_F(ReplicaFilesTest, MemoryThatLacksOneChangeIsStaleEvenThroughASnapshot) {
  fs::copy(memory_, copy_);
  ASSERT_TRUE(replica_->record_progress(1, 2));
  replica_.reset();
  EXPECT_EQ(count_replicas(), 1);
  restore_old_memory();
  EXPECT_EQ(count_replicas(), 0);
  EXPECT_EQ(files_.list_stale_paths().size(), 1);
  ASSERT_TRUE(save_snapshot(memory_, snapshot_));
  simulate_reboot();
  ASSERT_TRUE(consume_snapshot(memory_, snapshot_));
  EXPECT_EQ(count_replicas(), 0);
}

TEST_F(ReplicaFilesTest, CopyFromAnEarlierBootIsStale) {
  fs::copy(memory_, copy_);
  simulate_reboot();
  restore_old_memory();
  EXPECT_EQ(count_replicas(), 0);
}

TEST_F(ReplicaFilesTest, SnapshotSurvivesOneRebootButNotASecondUse) {
  replica_.reset();
  ASSERT_TRUE(save_snapshot(memory_, snapshot_));
  fs::copy(snapshot_, copy_);
  simulate_reboot();
  ASSERT_TRUE(consume_snapshot(memory_, snapshot_));
  EXPECT_EQ(count_replicas(), 1);
  simulate_reboot();
  ASSERT_TRUE(consume_snapshot(memory_, copy_));
  EXPECT_EQ(count_replicas(), 0);
}

TEST_F(ReplicaFilesTest, StopRecreatesADeletedSessionRecord) {
  ASSERT_TRUE(fs::remove(fs::path("/dev/shm/.rackpool-sessions-" + std::to_string(geteuid())) /
                         std::to_string(to_integer(id_))));
  replica_.reset();
  EXPECT_EQ(count_replicas(), 1);
}

TEST_F(ReplicaFilesTest, RunningReplicaRecreatesADeletedSessionRecord) {
  ASSERT_TRUE(fs::remove(fs::path("/dev/shm/.rackpool-sessions-" + std::to_string(geteuid())) /
                         std::to_string(to_integer(id_))));
  replica_->handle_tick();
  EXPECT_EQ(count_replicas(), 1);
  fs::copy(memory_, copy_);
  ASSERT_TRUE(replica_->record_progress(1, 2));
  restore_old_memory();
  EXPECT_EQ(count_replicas(), 0);
}

TEST_F(ReplicaFilesTest, SessionRecordIsRemovedWithTheLastLink) {
  replica_.reset();
  const ReplicaId restored_id{to_integer(id_) - 1};
  ASSERT_TRUE(files_.restore_replica(map_, kRootShard, id_, restored_id));
  files_.remove_replicas_except({{.shard = kRootShard, .replica = restored_id}});
  EXPECT_EQ(count_replicas(), 1);
  files_.remove_replicas_except({});
  EXPECT_EQ(SessionRecord::load_state(geteuid(), to_integer(id_))->generation, 0);
}

}  // namespace
}  // namespace rackpool::device
